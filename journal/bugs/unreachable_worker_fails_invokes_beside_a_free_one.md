# A worker that the front-end could not reach kept getting leases

**Found by:** A model testing the core of a synchronous invoke.

**Showed:** Packets to one of two workers were dropped, and its owner still heard it. Of 24 invokes, 15 ran on the other, and 9 timed out, in every round.

**Cause:** When the best seat needed a higher demand level, the owner took the best within the present one if that was as warm. It was on the unreachable host, so the level never rose.

**Fix:** The second choice must also be as trusted, must not have refused the invoke, and must be no likelier to fail its start. Shunned hosts do not count as serving when a level is worked out.

**Test:** `a_worker_that_callers_cannot_reach_caps_no_function` in `crates/proof`.

**Cost:** Levels rise sooner while a worker is shunned. Allowances add up to twice the limit at most, so a caller that reaches under half of the hosts still gets less than the limit.
