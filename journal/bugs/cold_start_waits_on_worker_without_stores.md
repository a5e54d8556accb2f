# A cold start waited on a worker without stores until its time was up

**Showed:** In the long audit with seed 41927, two invokes got 503 after their whole timeouts. One worker was cut off from the stores, and the healthy ones were slow for 100 ms.
With the healthy worker paused for 250 ms, a handler of 1 s with a timeout of 4 got `Sandbox.Timedout`, 3 times of 3.

**Cause:** A worker without stores is [chosen last](worker_without_stores_stops_cold_starts.md), but chosen. It then kept an invoke whose code it lacked until 200 ms before the deadline.

**Fix:** It refuses after as long as a start may queue: a third of the time left, and from 1 to 3 s. The caller then tries another worker, or the same one again, eight times in all.

**Tried:** At first the fourth refusal was the last. An outage of all stores for 8 or 13 s then failed cold starts that had lived.

**Test:** `test_a_cold_start_that_is_sent_to_a_worker_without_stores_leaves_it_in_time` and `test_a_cold_start_outlasts_an_outage_of_all_stores` in `tests/test_sick_workers.py`.

**Cost:** While all stores are down, a cold start gets its 503 after 24 s at the latest, which with several workers is sooner than before. The wait that is left still counts toward the invoke's timeout, as any queue does.
