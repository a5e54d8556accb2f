# One flipped bit in one etcd member deleted a function's code

**Showed:** A bit flipped in a record's key on a running follower. A control node loaded its catalog from that member,
answered 404 for the function, and deleted its zip from all three stores.

**Cause:** Each member answers from its own database, which has no checksums, and a node believed whichever member it asked.
A key that it did not recognize was skipped.

**Fix:** The etcd client counts an answer only when two members give the same one: the whole catalog at one revision, each
watched transaction, the revision, and the outcome of each commit. Code is collected only from a catalog that two members
have just confirmed to be current. A key that fails its checksum is an error. Each member also has a companion process that
scrubs its database, log and snapshots, compares its records with the others', and restarts it through the gate once the
other two are sound.

**Test:** `tests/test_etcd_damage.py`: `test_a_flipped_key_hides_no_function_from_a_node_or_a_backup`,
`test_a_running_leader_that_is_damaged_is_repaired`, and `test_random_damage_to_one_disk_after_another_loses_nothing`
(`DAMAGE_SEEDS=20` runs more seeds).
It passed with seeds 0 to 19. At 7454c13, with a 5 s wait in place of the scrub's sign, 8 of the first 12 seeds failed.

**Cost:** Each node has three watches and not one, reads the catalog twice as it starts, and asks two members for the
revision. A commit takes one more read. A node must reach two members, where one used to do, and with one member damaged and
another down nothing can be changed. Each etcd node has one more process, which reads 2 MiB a second at most and needs room
for a copy of the database. On a busy machine, alternating with 7454c13, the median change took 11 to 14 ms against 13 to 14.

**Tried:** etcd's `HashKV` remembers its answers, so an idle member never reads its disk again. Its own corruption checks
compare each member with the leader alone, and their alarm stops all writes though two members are sound. Both stay unused.
