# `partition hand-over` failed invokes while a worker was down

**Showed:** As in [the other report of this bug](hand_over_ignores_silent_host.md): 180 of 180 invokes got 503.

**Cause:** The same.

**Fix:** The same. The guide now says that restarting the owner's node has that effect too, and how to avoid it.

**Test:** The same.

**Cost:** The same.
