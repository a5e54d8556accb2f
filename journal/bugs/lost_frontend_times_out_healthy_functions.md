# One lost or paused front-end timed out functions that the others served

**Found by:** Two models, checking a record of faults and testing access.

**Showed:** Handlers kept a client from their import. Ten seconds after one of three front-ends lost power, 5 of 15 invokes through the others hung, and ended as `Sandbox.Timedout`. A pause did the same.

**Cause:** The worker's relay chose a live front-end only when it connected. TCP's keep-alive does not notice a paused process, nor a lost machine once a request is unacknowledged.

**Fix:** While a worker relays any connection to a front-end, it keeps a link of heartbeats to the same port. After 2 to 2.5 s of silence it resets those connections, so idle ones are gone before they are used.
A closed or refused link is no silence, since a front-end that is stopping still finishes its calls.

**Test:** `tests/test_silent_frontend.py`.

**Cost:** One connection and four heartbeats a second each way, for each such pair. A call that is under way when its front-end pauses for 2 s is reset, where it would have been answered late. A front-end of 0.3.0 is not watched.

**Tried:** Nothing else was built. The front-end's own links to the worker take another path, and beat only every 4 s. Probing by handshakes would take a flooded port for a dead one.
