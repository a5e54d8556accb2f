# A Python handler that had closed its output lost its exception

**Showed:** After `os.close(1)`, `raise KeyError` was answered as `Runtime.ExitError`.

**Cause:** The error is logged before it is answered, and that write raised.

**Fix:** A record that can't be written is dropped.

**Test:** `test_a_closed_output_costs_no_error` in `tests/test_runtimes.py`.

**Cost:** None.
