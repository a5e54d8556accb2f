# A worker's brief stall gave a cold start beside provisioned sandboxes, and a 503 in place of a 429

Fixed for stalls of up to 1 s and 3 s, if the timeout is 30 s or more.

**Found by:** two tests that [failed with `--stalls`](../flaky-tests.md): a burst on provisioned sandboxes, and "exactly the limit runs".

**Showed:** A worker that was silent for 80 ms was passed over, so its share of a burst got cold starts while the status was `READY`. And if one was silent for a second, the excess over a limit got 503.

**Cause:** We had taken it that waiting would break P19. But that only says that a silent host gets no leases, and that other invokes succeed. An invoke can wait without a lease.

**Fix:** An invoke that is within its provisioned concurrency is told to ask again while one of those sandboxes is idle on a host that has just gone quiet. That ends after a second, when the sandboxes
are replaced and stop counting as ready, or after a thirtieth of its timeout. The caller says whether it still has the time, so a worker that keeps stalling can't use up its timeout.

An invoke that finds its limit filled by silent hosts asks again for a tenth of its timeout, between 1 and 3 s. That also [saves buyers when a zone is lost](lost_zone_refuses_buyers.md).

**The first fix waited too long,** for a tenth and a third of the timeout. A model testing invokes found that handlers which need most of theirs were then killed: one of 4.55 s in 5, and one of 7.5 s in 9, which had got a safe 503 before.
Nothing knows how long a run will take, so the waits were cut. Two more stories show those cases.

**Test:** `a_burst_waits_for_provisioned_sandboxes_whose_worker_stalls`, `but_not_for_long` and `the_excess_gets_429_though_a_worker_stalls_for_seconds`, in `crates/proof/src/stories/usable_hosts.rs`.
`a_stopped_worker_keeps_a_slot_until_the_kernel_must_have_killed_the_run` had counted refusals as seconds, five to twenty. It now reads the clock, demands six, and demands that the last invoke succeeds.

**Cost:** When a worker is lost, invokes that its provisioned sandboxes would have served begin their cold starts up to a second later. A 503 for a vanished host's slots comes after up to 3 s.
Both waits come out of the handler's time. One that needs over 97% of its timeout, or over 90% after a wait for slots, can end as `OutcomeUnknown`.
`an_invoke_is_never_begun_too_late_for_its_handler`, in `known_issues.rs`, is expected to fail.

**Tried: no run after a second's wait.** An invoke that had waited that long for silent hosts' slots, as long as 0.3.0 allowed, went on asking only to learn whether its answer was 429. It gave back any lease that it got, and answered 503.
The story above then passed, and so did the one of the 429. But `a_sale_that_loses_a_worker_and_its_owner_refuses_nobody` refused 12 of its 1,500 buyers, as it had before the wait, so this was not kept.

No rule passes both. Each story has an invoke with a timeout of 30 s that is offered a slot after one to three seconds. They differ only in whether its handler will take 1 s or 28, which is not known until it has run, and
earlier runs don't tell: the function's only earlier run there took half a second. The deadline can't move (P7). The wait is no longer than the one for a seat or a start, which 0.3.0 had too.

**The rest.** A longer silence can't be told from a lost worker, whose slots may or may not be in use. So some stall always gets the 503 that P5 allows.
