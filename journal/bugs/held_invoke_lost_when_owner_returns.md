# A waiting invoke was lost when its partition left and came back

**Showed:** An invoke that waited for a recount had no answer until its timeout, after two quick hand-overs.

**Cause:** A deposed owner dropped its waiters, and a caller asks again only when the owner's node changes.

**Fix:** An owner that steps down answers `NotNow` to all its waiters. It also announces itself again whenever its proof has lapsed, even
between two ticks, for a caller that linked meanwhile.

**Test:** `a_waiting_invoke_is_answered_when_its_partition_leaves_and_comes_back` in `crates/proof/src/stories/routine.rs`. The script that first
showed it held twice, and once could not set its scene: a hand-over now waits while hosts are silent.

**Cost:** None.
