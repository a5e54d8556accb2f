# Damage in the bucket was found only by the read that needed it

**Found by:** It was on record in `docs/bucket.md`.

**Showed:** A zip with a flipped bit went unnoticed until a start failed.

**Fix:** Control nodes read all code that is in use at 1 MB a second, and `status` names what does not open. It can then be mended from a backup, or by uploading it again.

**Test:** `test_damaged_code_is_named_before_anything_needs_it`.

**Cost:** Those reads, with a day between passes.

**Not done:** Logs and history are not read for damage. A cluster of one machine has one disk, on which a second copy would be lost with the first.
