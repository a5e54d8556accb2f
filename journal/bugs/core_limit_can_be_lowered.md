# A function could lower its limit on core dumps

**Showed:** It changed `RLIMIT_CORE` from 1 to 0, with which a piped `core_pattern` would be run for its crashes.

**Cause:** The filter allowed `setrlimit` and `prlimit64` for any resource.

**Fix:** For that resource they succeed and do nothing. `doctor` warns of a `core_pattern` that names a socket.

**Test:** `test_the_limit_that_stops_core_dumps_cannot_be_changed`.

**Cost:** None.
