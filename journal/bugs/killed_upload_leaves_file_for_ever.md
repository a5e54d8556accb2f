# A killed upload left its file for ever

**Found by:** A model testing the bucket.

**Showed:** A folder bucket kept 60 MB in `code/NAME#1`.

**Cause:** Listings don't show the drafts of writes.

**Fix:** Before each listing of code, the collector removes drafts anywhere in the folder that have been idle for a minute.

**Test:** `tests/test_bucket_losses.py`.

**Cost:** A walk of the folder every 15 minutes.
