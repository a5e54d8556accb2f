# On a full cluster, `deploy` skipped its trial

**Found by** a model testing the clients.

**Showed:** With every seat holding a sandbox that was used in the last 10 s, broken code went live with a note about room.

**Cause:** The trial was a prewarm, which may not evict what an invoke may. When it found no seat, the alias moved anyway.

**Fix:** A trial evicts as an invoke does, and an account at its limit gets one at a time. If none can be made, `deploy` fails and names the `alias` command. That also settles a concurrency of 0, about which three documents disagreed.

**Not chosen:** Running the init at a concurrency of 0. That setting is an emergency stop, and an init can have effects.

**Test:** `test_deploy_trial.py::test_a_version_is_tried_though_every_seat_has_a_sandbox_that_was_just_used`.

**Cost:** A deploy may evict one warm sandbox. A deploy to a stopped function takes a second command.

**A model that tested the fix** found that `alias` leaves the old schedule and URL, so the advice now ends with a second deploy. It also found that a function's own line with `INIT_REPORT` failed the trial, which now goes by the whole form of that line.
