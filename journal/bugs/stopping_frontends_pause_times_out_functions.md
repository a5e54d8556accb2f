# A front-end that is paused as it stops still times functions out

**Found by:** A model testing the fixes to invokes.

**Showed:** A front-end got SIGTERM with functions' calls under way, and SIGSTOP 1.5 s later. Their callers got `Sandbox.Timedout`.

**Cause:** A stopping front-end closes its links of heartbeats and refuses new ones, and workers take neither for silence.

**Fix:** A front-end keeps each such link until the last of that worker's relayed connections has closed, and never evicts one as idle. A worker relays nothing before
the link is up, so no connection that comes just before the stop is left without one.

**Test:** `test_a_functions_call_is_reset_if_its_frontend_is_paused_as_it_stops`.

**Cost:** A worker's first connection to a front-end waits for one more round trip.
