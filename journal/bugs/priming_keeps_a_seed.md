# A seed that a priming call kept repeated in clones

**Showed:** A handler that took the time in every call, and kept the first as its seed (`seed ??= now`), had one seed in all clones, with no reason given. So did one that kept its first request's ID.

**Cause:** A line that read the clock in several priming calls was taken for a timestamp. The request's ID was not watched.

**Fix:** Priming has the import's rule. A reading of the clock that is neither recognized nor accepted, or any reading of the request's ID, has the template built again without priming. The version keeps its clones.
The count of calls for each line is gone, and so is the second call that a slow handler got for its sake.

**Test:** `test_a_seed_that_priming_kept_from_one_calls_timestamp_differs_in_clones`, `test_priming_that_reads_the_clock_is_left_out` and `test_priming_may_read_the_clock_or_its_requests_id_once_that_is_accepted`.

**Cost:** A handler that takes the time, or logs its request's ID by itself or through Powertools, is not primed until it accepts the name that the reason gives. Its template is built twice, and each clone's
first invoke is [as slow as without priming](../priming.md), by some 5 ms in Python and 15 in Node for the lab's checkouts. Those time each call, so the lab now sets `clock:*` with `--prime`. Their code is unchanged, and without the setting they are cloned unprimed.
Priming is also left out for a handler that uses aiohttp, morgan, Fastify's `inject` with its logger, the AWS SDK's presigner or Powertools' metrics for Node. All of them are still cloned.

**Tried:** Two ways to excuse a reading that is not kept were weighed, and not built. Looking for the value in the heap misses `now % 2147483647`, which is how a seed is usually made. Priming twice under different clocks and comparing the heaps
refuses the checkouts all the same, since they keep their last signed request, with its time and its ID.
