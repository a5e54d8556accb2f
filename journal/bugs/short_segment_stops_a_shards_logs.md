# One short object stopped a shard's logs, and nothing named it

**Found by:** A model testing the bucket.

**Showed:** After a segment was cut to half, a 32nd of the tenants could neither store nor read a line, and `status` said `ok`.

**Cause:** A read that began past the object's end failed as if the bucket were down, so no node could load the ledger.

**Fix:** Such a read gives no bytes, and is then damage like any other. `bucket::Damage` names the object. Nodes log it and share
it through the bucket, so `status` lists it. A read that needs it names the time from which reads succeed.

**Test:** `tests/test_bucket_losses.py`.

**Cost:** A failed read by range makes one more call, and each control node one more listing every 5 s.
