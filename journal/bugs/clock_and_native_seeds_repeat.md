# A generator that was seeded from the clock, or by native code, repeated in clones

**Showed:** npm's `mersenne-twister` gave the same numbers in every clone, with `SnapStart` `On` and no reason. So did a native library that took its seed from the runtime's OpenSSL or the processor.

**Cause:** The template watched neither. We had assumed that nearly every program reads the clock as it loads. Few do: of 35 setups with real packages, 7 did, in 9 libraries.
During priming many do, but every one of those lines read it in each call.

**Fix:** A reading of the clock prevents cloning, unless it is the standard library's, is recognized by its source, or is made afresh in several priming calls. So priming now makes two calls at least.
Python's clocks are watched in their method tables, Node's by proxies, and native code's in the preloaded library. Each native library of the function's is also read for imports from the runtime's OpenSSL, and
for `RDRAND`, `RDSEED`, `RDTSC` and a `getrandom` of its own. A copy of OpenSSL that the function has brought now draws when it seeds itself, and so does a lookup of OpenSSL through `ctypes`.
`LANTERNFISH_ACCEPTED_DRAWS` takes `clock:NAME` and `unseen:NAME`, so that accepting a timestamp accepts no draw.

**Test:** In `test_snapstart.py`, from `test_a_generator_of_the_functions_own_that_is_seeded_from_the_clock_differs_in_clones` on. `test_repeated_ids.py` has the real libraries.

**Cost:** A function that takes a timestamp of its own at import falls back until it accepts that. Among the 35 setups, two libraries lost their clones needlessly: `structlog`, when it logs at import, and `lxml`, which reads the clock as it loads (some of its releases fell back before, for a draw). So would a release of a recognized
library whose line has changed, if it is used at import. A wider sweep added `sharp`, `debug` when it is on, hapi, whose server's ID holds the time, and `request` and restify, whose `jsbn` does seed itself from it.
A reading at import takes about 7 µs in Node and 2 µs in Python, unless `clock:*` is accepted. `Function.prototype.toString.call(Date)` has no name in a Node clone. A slow handler is primed twice. `Date.now()` takes 85 ns for 48 in a Node clone with `SnapStart`, since `Date` stays a proxy. In every sandbox the clock is read
through one more function.

**Tried:** Refusing every native library that is not on a list would have needed a list of names, which says nothing of the next release. Refusing those that import a clock would have refused pydantic and numpy. The bare
bytes of `RDRAND` occur in the offsets of 10 innocent libraries of 200, among them pydantic's, so offsets are told apart.

**Bugs in the fix:** A review found that version 2 of the AWS SDK, Fastify with nested plugins, `httpx`'s asynchronous client, `lambda-api` and `loguru` had lost their clones, that `String(Date)` had lost its name, and that a function which took the time in
each call excused a caller that took a seed from it once. These are repaired.

The excuse for a reading that several priming calls make, and with it the second call, [was later removed](priming_keeps_a_seed.md). [Some seeds](fetched_seed_repeats_in_clones.md) are still not seen.
