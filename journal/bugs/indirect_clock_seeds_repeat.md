# A seed from something that follows the clock repeated in clones

**Showed:** A seed that the import took from a new file's time, `time.strftime`, CPU time, `performance.timeOrigin` or a `vm` context's `Date` was the same in all clones, with no reason given.

**Cause:** Only the usual functions for the time were watched.

**Fix:** These are now readings too. In Python: `strftime`, `localtime`, `gmtime`, `ctime` and `asctime` when they are given no time, CPU time, and the C library's clocks through `ctypes`. In Node: CPU time, `os.uptime`,
`performance.timeOrigin`, the time of a mark or an event, `Intl.DateTimeFormat` when it is given no date, and a `vm` context's `Date`. In both: the times of a file in `/tmp` or `/proc`, and native code's `clock` and `timespec_get`. `cffi` and WASI count as code that can draw unseen.

A pid needs no watching. It is 2 at import in a template and in an ordinary start alike, so that seed repeats without `SnapStart` too.

**Test:** `test_a_reading_of_the_clock_at_import_prevents_cloning_until_it_is_accepted` and those after it in `test_snapstart.py`.

**Cost:** A function that does any of this during init falls back until it accepts the name. Of 73 imports and setups of popular packages, the only one that this changed was `dateutil`, and so boto3, pandas and Pendulum.
It reads the year, and is now recognized by that line. So is OpenTelemetry's use of `timeOrigin`, for a span that is made during init. A review then found that `regex` falls back too (`clock:_regex`),
since it calls `clock` for its timeouts.

**Bugs in the fix:** Replacing a context's `Date` went through a `Proxy`'s traps, which failed versions or changed what they saw, and kept every context alive. Now only a plain object's context is watched, and none is kept. A dictionary
whose key was a clock function lost that key in a clone, because restoring the function changed its hash. The wrappers now stay, and do nothing.

[Some seeds](fetched_seed_repeats_in_clones.md) are still not seen.
