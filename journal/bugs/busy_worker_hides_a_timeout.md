# A busy worker reported a real timeout as `OutcomeUnknown`

Fixed for a stall that held nothing up. Open for a stall at the deadline itself.

**Found by:** three hostile tests that expect a timeout, on a busy machine.

**Showed:** We timed out a handler that prints a line and sleeps 120 times, with `--stalls`. There were two causes.

| Answer | Cause | Before | After |
|---|---|---|---|
| "while its worker was held up" | Any 200 ms of the worker's stalls excused a run, even one that was not waiting for it | 24 | 1 |
| "had not answered by the deadline" | The worker's verdict has 45 ms to reach the front-end, less the time that the invoke took the other way | 4 | 1, by chance |

**Fix:** A stall counts only up to the last time that the worker had to send the run's event or read its output. All stalls still count if the run has begun a reply, has opened its first file in `/tmp`, if its sandbox has ever
called the platform or asked the worker about an address, or if the guard stalled too. The last tells a pause of the whole machine, so the guard now leaves a pulse in its table.

**Test:** `test_a_stall_of_the_worker_that_held_nothing_up_does_not_hide_a_timeout`, and `test_a_stall_that_may_have_held_the_run_up_excuses_its_timeout` for the other side.

**Cost:** The guard wakes twenty times a second.

## A handler that stalls its own worker

**Found by:** CI, in `test_a_sandbox_that_is_slow_to_die_takes_no_other_with_it`.

**Cause:** That handler forks with 60,000 mappings. On a kernel with `preempt=none`, each such fork kept its core for 60 to 135 ms, and even a real-time thread on that core waited for it. So the handler stalls any thread that is
queued there, which on a busy machine may be its worker's loop. It prints after each fork, and every stall before a run's last line counted against the platform. CI's own logs were not kept, so this is a reproduction, and not a trace of that run.

**Fix:** Output holds a handler up only once init's socket to the worker is full. So stalls count up to the last read that found 2 KiB, or bytes that over 40 writes may have made. A frame is one write, and any other byte may be one.

| Runs that overran, at a load near 60 | "Held up", before | After |
|---|---|---|
| That attack, with the worker's loop pinned to its core | 4 of 4 | 0 of 4 |
| A line every 0.1 s for 3 s, with `--stalls` | 13 of 80 | 5 of 80 |

**Test:** the case "a few lines" of `test_a_stall_of_the_worker_that_held_nothing_up_does_not_hide_a_timeout`. The other side has the case "small writes", and `a_socket_that_has_refused_a_write_is_known_to_have_been_full`.

**Not built:** judging a run on its having been idle since a stall. A handler that works and then sleeps for a fixed time ends later by the stall's length, however long before the deadline that was. Only giving the time back would tell, and P7 forbids that.

**Still open:** a handler that stalls its worker while it prints much or calls the platform, or that stalls the guard too, gets `OutcomeUnknown` for its own timeout. With a whole cluster on the attack's core, that happened to
a default clone 10 times of 10 before the fix, which does not touch the guard's part. The worker can't tell whose system call kept its core, and no cgroup limits mappings. The tenant gains only that its own event is tried again.

## A stall at the deadline

The front-end must answer by the deadline. A worker that is silent then may hold a timeout or a result, and nothing that the front-end has seen differs. `test_a_timeout_is_reported_though_the_worker_stalls_at_that_moment`
is expected to fail, and `test_a_caller_whose_worker_is_stopped_is_not_told_of_a_timeout` is its twin. A wider margin would only make it rarer, and would time out handlers that now finish. The log has the worker's own verdict.

**Tried:** A warning ahead. 200 ms before a run's deadline the worker told its caller that the run was still going, and had not been held up. A front-end that heard no more then answered `Sandbox.Timedout`.
We built that, and stopped the worker near the end of a timeout of 2 s, eight times for each row.

| The handler | The worker stops | As it is | With the warning |
|---|---|---|---|
| Hangs | 150 ms before the deadline | `OutcomeUnknown` | `Sandbox.Timedout` |
| Hangs | 400 ms before | `OutcomeUnknown` | `OutcomeUnknown` |
| Finishes in time, during the stall | 150 ms before | `OutcomeUnknown` | **`Sandbox.Timedout`,** while its log says that it finished |

That trades a vague answer for a false one (P11), so it was not kept. Whether a run finished during the stall is known only on its machine, and only the worker has a link to the front-end.
Waiting for it past the deadline would break P7. The guard could speak in its place, but would need a port, credentials and a view of each run's reply. That was not built.

**The front-end's own stall** had the same effect if it was under 200 ms: the verdict could lie unread in its socket as it gave up. It now always reads first (`an_answer_that_arrived_during_a_brief_stall_is_taken`).

With cgroup v1, any failure of a run whose tenant has been at its grant of memory is `OutcomeUnknown` too. The kernel counts a refused allocation only in the cgroup whose limit it met, which is the tenant's, so nothing says which run got the `ENOMEM`.
