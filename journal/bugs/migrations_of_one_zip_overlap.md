# Two control nodes could migrate one zip at once

**Found by:** It was on record in `journal/bucket.md`.

**Showed:** Garage lost two confirmed objects that each had two overlapping writes, one of them cancelled.

**Cause:** The second pass waited for other nodes' markers, but wrote whatever it found missing with no marker of its own, and
nothing checked those writes.

**Fix:** The second pass only reads. If it finds a zip missing, the node starts again from the first, under its marker. So every
write is followed by a read that begins after all writers have ended, and only then is the old copy deleted.

**Test:** The existing `tests/test_code_migration.py`. No test makes Garage lose the object.

**Cost:** None.

**Not done, or tried in vain:** A node that is paused for over ten minutes in the middle of a write is not waited for.
