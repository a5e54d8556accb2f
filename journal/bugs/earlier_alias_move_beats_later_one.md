# Of two overlapping alias moves, the earlier stands

**Found by:** A model checking a record of the whole cluster.

**Showed:** An alias with traffic was moved to 2, and a second later to 3. The first call got 200, and the second a true 409. The guide says that the later change stands.

**Cause:** A move that has waited for sandboxes is refused if the alias changed meanwhile, whichever call began first.

**Fix:** A move that has waited puts the catalog's revision at its beginning into the alias's new revision ID, which is a UUID of version 8. Another move that finds such an ID
goes on if it began at a higher revision. A move that starts to wait saves the account unchanged, so that the next one does read a higher revision. Any other change, such as a rollback, has a
random ID, and still wins. No stored format changes, and an older control node answers 409 as before.

The later move then gives up its gradual shift, which would have sent traffic back to the version that the earlier one had replaced.

**Rejected:** Ordering the calls by control nodes' clocks could let a move undo a rollback. Cancelling the earlier move as the later begins would cancel it for nothing if that then failed.

**Test:** `tests/test_overlapping_moves.py`.

**Cost:** One more write for a move that waits. Of two that begin within that write's time, either may get 409.
