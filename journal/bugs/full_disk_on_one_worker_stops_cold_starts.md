# One full disk failed nearly every cold start

**Showed:** With one worker of three out of disk for code, 28 of 30 cold starts got 503, and the worker went on looking well.

**Cause:** The owner prefers the emptiest host, and a worker that can start nothing always is. A call that was refused asked again without
saying by whom, and gave up after three tries.

**Fix:** An acquire names the workers that have refused this invoke, and they are chosen last. It tries up to eight, since a machine's
workers share a disk. A worker whose fetch or start has failed by its own fault says so in its heartbeats for 10 s, or until a start
succeeds, and is chosen last for new starts and templates. It is never banned, its warm sandboxes are still leased, and it still gets clones
of its templates. A full disk makes the cache drop all code that no sandbox has. `lanternfish_worker_failing` and an alert tell the
operator. The worker stays `ready`, because `node start` waits for that and the stores may well start later.

**Test:** `test_cold_starts_go_round_a_full_disk` in `tests/test_sick_workers.py`.

**Cost:** A change to the protocol. A search for a seat that finds none looks at the hosts a second time. An invoke whose code is missing
everywhere is refused up to eight times, not three.
