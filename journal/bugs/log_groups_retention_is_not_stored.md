# A log group's retention and deletion didn't change what was stored

**Found by:** It was on record in `docs/moving-from-lambda.md`.

**Showed:** A group with a retention of 30 days lost its lines after the cluster's seven. A deletion or a shorter retention only
hid lines.

**Cause:** A segment holds the lines of a 32nd of the tenants, and expired whole.

**Fix:** A shard's segments expire at its longest retention, and its holder erases whatever ends sooner.

- **Erasing is a merge of one segment.** Every merge leaves out the lines that have ended. The result has the same range and a higher level, and so
  supersedes its input. An erased entry leaves a blank, so the others keep their IDs and tokens stay valid. A segment that is past the cluster's retention is
  *thinned* once, to the lines of groups that have a longer one, and its name says so.
- **Rules have a date.** Every 3 s a control node reads the clock, has etcd show that its catalog is current, and works out each shard's limits as of that time.
  No later change brings a line back, so rules of any age are safe to act on, and a node that is cut off simply expires nothing more.
- **Reads and erasure use one function** for a line's group, so nothing is erased that a read could give.
- **An etcd that replaces a lost one** is current, and knows no retention. The bucket records which incarnations had any, and a new one then expires nothing for three days.
- **`DeleteRetentionPolicy`** means "keep for ever" on AWS. Falling back to seven days would have erased lines, so the removed retention still holds.

**Test:** `crates/function_logs/src/tests/groups.rs`, of which one fails, delays or repeats each call to the bucket in turn, and two in `tests/test_log_groups.py`.
The test of deletion had allowed 5 s while it was expected to fail. It now allows for the 45 s and two sweeps for which any replaced object stays.

**Cost:** In a shard with a long retention, every segment is read and rewritten once more. After a takeover, a change to a group, and twice a day, a holder reads the index of each of its segments.
No line expires while etcd is down. An S3 bucket that refuses every write can't thin such a shard. A tenant's logs are bounded by its daily quota times its retention, no longer the cluster's.
It takes effect at `upgrade finish`.

**Not done, or tried in vain:** Keeping each shard whole for its longest retention would let one tenant have all of its neighbours' lines kept for ten years.
A separate archive for each tenant would need its own chain, gaps and merges. A group that was created without a retention has the cluster's. The lines of a damaged segment are not erased until it expires.

**Three faults in that fix,** found by a model testing stored data:

- The group of a line that has no tag is inferred from its function's present state, so such lines could be erased with another group. They are now only hidden, and kept for the account's longest retention.
  A deleted version's [keep their group](upgraded_sandbox_writes_to_wrong_log_group.md).
- A deletion was dated by one node's clock, and so could erase later lines. It now goes by the stores' clocks (`test_a_control_node_whose_clock_is_ahead_deletes_no_later_line`).
  A worker's clock did the same, so a line counts from no earlier than 0.5 s before it was stored. One that was held up past a deletion therefore stays.
- The record that a function had left a group could be forgotten while a published version still wrote there. It now stays until that version is gone. This has no test. A function that left
  under 0.3.0 has no such record, so once that version is deleted its lines are read as `/aws/lambda/NAME`.
