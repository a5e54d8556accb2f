# A log group lacked a former writer's lines once another function wrote to it

**Found by:** A model testing the fixes to stored data.

**Showed:** A function was deleted, and another was made with its group. The group then gave only the new one's lines.

**Cause:** A read was of one function's log, and a present writer was preferred.

**Fix:** A read names the present writer and all former ones that the key may see. They are in one shard, so one scan and one token serve them all.

**Test:** `test_a_group_keeps_a_former_writers_lines`.

**Cost:** None. It takes effect at `upgrade finish`.
