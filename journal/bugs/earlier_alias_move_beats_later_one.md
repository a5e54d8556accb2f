# Of two overlapping alias moves, the earlier stands

**Found by:** A model checking a record of the whole cluster.

**Showed:** An alias with traffic was moved to 2, and a second later to 3. The first call got 200, and the second a true 409. The guide says that the later change stands.

**Cause:** A move that has waited for sandboxes is refused if the alias changed meanwhile, whichever call began first.

**Fix:** Open, and nothing was built. Ordering the calls by control nodes' clocks could let a move undo a rollback, which is worse. Each move would have to record its beginning in etcd.

**Test:** `test_of_two_alias_moves_that_wait_for_sandboxes_the_later_stands`, expected to fail.

**Cost:** None.
