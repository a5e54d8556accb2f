# One huge run evicted a neighbour's template for a minute

**Showed:** A run outgrew the worker's budget for a second. 20 s later the neighbour's template had not been rebuilt, and its invokes, whose
import takes longer than their timeout, timed out.

**Cause:** Every eviction put off the next build by a minute, however much was free by then.

**Fix:** After a first eviction the template is built again within seconds of there being room. A second still waits for the minute, so that
templates that don't all fit do not thrash. The eviction itself stays, since a sale on a full host needs it, and invokes during that run
still start without the template.

**Test:** `test_a_template_that_one_huge_run_evicted_is_built_again_when_that_run_is_over` in `tests/test_worker_limits.py`.

**Cost:** One more build for each evicted template.
