# With the bucket down, code that a worker had got 503

**Found by:** A model testing the bucket.

**Showed:** On eight workers, 12 of 20 starts failed. A function whose runtime was changed and changed back also stopped
(`runtime_change_in_outage_stops_function`).

**Cause:** Starts went to workers that lacked the code, and those asked only the bucket and their parents in the relay. A change
of runtime dropped the zip with bytecode, which was the only one that workers had.

**Fix:** While the bucket is out of reach, a worker asks every other for the zip, twelve at a time. A version keeps another
runtime's compiled zip until it has its own.

**Test:** `tests/test_bucket_losses.py`. The one for a changed runtime at first passed without the fix, because its zip was under the 2 KiB from which code gets bytecode.

**Cost:** In an outage, a fetch can open a connection to each worker.
