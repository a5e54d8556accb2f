# Deleting one log group hid another's lines

**Found by:** Models testing the clients and the bucket.

**Showed:** A function was pointed at a trial group, which was deleted. All that it had ever printed was gone
(`deleting_one_log_group_hides_anothers_lines` too). A published version's group could not be read.

**Cause:** All of a function's lines were given to the group that `$LATEST` named at the time of the read.

**Fix:** A stream's ID ends in a hash of the group that its version named, so no stored format changes. A read carries each
group's limit, and the holder applies it by stream. Streams of earlier releases belong to the earliest group that the function is
known to have had. `/aws/lambda/NAME` always reads the function of that name, so another function can't block it
(`deploy_key_blocks_others_log`).

**Test:** `tests/test_log_groups.py`.

**Cost:** A stream's ID has 66 random bits in place of 122. The old rule holds until `upgrade finish`, and what 0.3 had hidden for
good stays hidden.
