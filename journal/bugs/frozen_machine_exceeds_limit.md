# A machine that is frozen with its clock can take a function over its limit

Open.

**Showed:** The documents admitted it. If a whole virtual machine is frozen past the end of a lease, the slot is given away, and the run
goes on after the thaw.

**Cause:** The guard's timer is frozen too.

**Fix:** None is possible that keeps the other promises. An owner can't tell this machine from one that has lost power, and the run resumes
before anything on the machine can learn how long it was away. The only cure is never to free a vanished host's slots without an operator,
which would turn every lost machine into an outage.

**Test:** `a_machine_that_is_frozen_with_its_clock_takes_no_function_over_its_limit` in `crates/proof/src/stories/known_issues.rs`, expected
to fail.
