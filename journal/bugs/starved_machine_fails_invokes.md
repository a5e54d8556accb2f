# On a starved machine, invokes fail and answers come late

Open.

**Showed:** The audit broke `answered_in_time`, `stores_and_routine_fail_nothing` and `lost_hosts_are_retried` with seed 70233 at bc9a960, and with seed 7 at e65098b.
Both times other work had taken the load average over 200, on 32 cores. Three audits at once did the same at 734fd3b, after the fix below. So did seeds 58313 and 77141 at 61bd15d, on 20 cores at a load of up to 321. In those, five alias moves took 4 to 4.8 s,
three events were tried again early, probably after timeouts that the recorder caused, and twice a store's logs were not repaired within a minute. That repair grew slower through its run, so the logs' size may have had a part in it.
Nothing was lost, and no result was wrong.

**Cause:** The recorder itself was 6 s behind, so those records can't tell the system's share from the machine's. We therefore starved one core at a time, under steady load, for eight seconds.

- The overload could outlast its cause, for good. [That is fixed](starved_inits_keep_a_worker_overloaded.md).
- With only the worker starved, each of about 120 invokes was answered within 2.1 s of a timeout of 2, by its result or an explicit error. All succeeded again within 4 s.
- When the front-end and the client could run on that core too, answers came up to 3 s late.
- Each placement node, etcd member and NATS server was starved in turn for ten seconds, under 30 invokes and 15 events a second: once so that it got 30 to 73 ms of CPU, and once 1 to 12 ms.
  None of about 14,000 calls failed or got a wrong answer, the slowest took 0.61 s, and each of the 4,692 events ran once.

**Fix:** A run needs CPU to succeed, and [a front-end needs it to answer](stopped_frontend_answers_late.md), so those have none. No other cause was found, but only one node was starved at a time, and no fault or change of configuration was going on.

**On a worker that is also out of memory,** a model that checked clients' records saw two more things, at loads of 65 and 100 and with a hog in a worker's cgroup of 800 MB.

- Six invokes whose inits take milliseconds got `Sandbox.Timedout`, and were billed for their whole wait. [That is fixed](neighbours_init_starves_for_memory.md).
- One handler finished 3.6 s after its deadline, where P13 allows 2 s. The guard shares that cgroup, and forks in order to kill, so it may have waited for memory. [That is fixed](handler_outlives_timeout_on_full_machine.md).

**Test:** `test_a_front_end_that_is_stopped_answers_within_the_timeout`, expected to fail. `tests/test_withheld_time.py` holds a starved worker to what it can do, which is to blame and bill nobody.
