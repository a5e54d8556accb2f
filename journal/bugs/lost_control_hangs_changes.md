# One lost control machine hung changes for 45 s

**Found by:** a model checking a record of clients' calls under faults.

**Showed:** Changes that were under way hung, and kept the tenant's turns, so later ones got 429.

**Cause:** A front-end probed a control node only before a call.

**Fix:** While any call waits, it probes a node that has been silent for 2 s, and gives the calls up at 6.5 s. A refused connection counts as an answer, since a
node that is stopping still finishes its calls.

**Test:** `tests/test_silent_control.py`.

**Cost:** A control node that is paused for over 6 s fails its calls with 500, where they used to wait.
