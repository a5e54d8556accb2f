# Of two overlapping alias moves, one could shift traffic after it was acknowledged

Fixed.

**Found by:** a model that checked clients' records against the promises, by reading. It was shown with the real owner in a test, and not on a cluster.

**Showed:** Two large moves to one version overlap, and control's link to the owner is held up for over half a second. The old version then got invokes for up to 4 s after the move's answer (P20, P21).

**Cause:** A question that comes late must begin no shift, since control may have stopped waiting. The owner measured that from the last question about the same *version*. So the other move's question made a late one look prompt.

**Fix:** It measures from the same move's last question. Control had also taken either move's answer for both, so one move could have two questions on their way. An answer now names its move.

**Test:** `nor_does_one_that_comes_late_just_behind_another_moves` in `crates/scheduler/tests/partition/alias_moves.rs`. The test of a promoted canary altered its question between two askings, which control never does. It now asks the altered one twice.
Control's half has `a_move_does_not_take_the_answer_to_another_move_to_its_version`, which fails if an answer names only the version.

**Cost:** Two large moves to one version that overlap to their end are sudden, and not gradual.
