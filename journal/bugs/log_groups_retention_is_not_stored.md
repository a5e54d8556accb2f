# Open: a log group's retention and deletion don't change what is stored

**Found by:** It was on record in `docs/moving-from-lambda.md`.

**Showed:** A group with a retention of 30 days loses its lines after the cluster's seven. A deletion or a shorter retention only
hides lines.

**Cause:** A segment holds the lines of a 32nd of the tenants, and expires whole.

**Fix:** None yet, and no code has been tried. Streams carry their group's tag, which is the first part. A holder must also
rewrite segments without the lines that have expired, by a catalog that is known to be current. That needs a segment to supersede
one of the same range and epoch, a horizon for each shard, notices of expiry by group, and a bound on what a tenant may keep.

**Test:** Two in `tests/test_log_groups.py`, expected to fail.

**Not done, or tried in vain:** Keeping each shard for its longest retention was rejected: one tenant could then have all of its
neighbours' lines kept for ten years.
