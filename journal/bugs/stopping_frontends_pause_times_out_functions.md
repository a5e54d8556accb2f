# A front-end that is paused as it stops still times functions out

**Found by:** A model testing the fixes to invokes.

**Showed:** A front-end got SIGTERM with functions' calls under way, and SIGSTOP 1.5 s later. Their callers got `Sandbox.Timedout`.

**Cause:** A stopping front-end closes its links of heartbeats and refuses new ones, and workers take neither for silence.

**Fix:** Open. It was found too late for a fix to be tested. The front-end could keep those links until its last other connection has closed.

**Test:** `test_a_functions_call_is_reset_if_its_frontend_is_paused_as_it_stops`, expected to fail.

**Cost:** None.
