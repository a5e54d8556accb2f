# Tests that depend on luck

**The problem.** One end-to-end test of some four hundred failed on a busy machine, and passed everywhere else.
Running the suite again and again on a quiet machine says nothing about which will be next.

**What we did.** We read every test for what it assumes about time. Then we made the machine worse than any real one:
two cores for several clusters, on a machine whose load average reached 130, with each front-end, placement node and
worker paused for 150 to 300 ms about 4% of the time. The pauses are now an option:

```sh
make test-cluster ARGS="--stalls tests/test_outages.py"
```

Three such runs, of 129, 141 and 64 tests, had six failures.

| Test | Assumed | Now |
|---|---|---|
| A dead front-end leaks no sandbox | That the same eight sandboxes serve before and after. But a worker that stalls for 80 ms is passed over, by design, and the sandbox that is started instead stays | Every sandbox must serve again, however many there are. Two more tests in `test_outages.py` assumed the same |
| A flood of refused requests | That 8,000 streams open quickly. The client's library counted all streams to open each, so the test took 7 to 11 s of the 20 that a stranger's connection has | The client doesn't count, and the test takes under 2 s |
| Provisioned sandboxes | That no worker stalls in the moment of a burst | **Unchanged.** A second try would find the sandboxes that the first had started, and so prove less |
| Exactly the limit runs | That no host is silent for a second, after which a full pool gets 503 and not 429 | **Unchanged** |
| Hosts move | That some host is serving at the moment when `partition take` looks | **Unchanged** |
| Provisioned sandboxes, another run | A worker had died without a word | Most likely our own doing: see below |

The three that are unchanged need a stall to hit a moment of a few milliseconds, or to last a second. Those that we
changed failed at a stall anywhere in several seconds.

Reading found more that no run had shown. Runs that had to overlap slept for 6 or 15 s; they are now held until the
test lets go (`harness/hold.py`). A contest for a core gave its contenders half a second to arrive; it now counts only
if all did. Three waits for a revoked key, and one for a deleted URL, gave up after 5 s, which nothing promises. And
`wire`'s tests let go of a port before they listened on it.

**Wrong guesses.**

- We expected short deadlines to fail first. None did. What failed was the belief that a healthy cluster always uses the
  same sandbox again.
- The silent death looked like a crash, but there was no panic and nothing in the kernel's log, and it came as
  `lanternfish up` returned. The kernel sends `SIGHUP` to a process group that is orphaned while a member is stopped.
  `--stalls` now leaves a node alone until the command that started it has gone, and it did not happen again.

## A second reading

A model that had written none of these changes asked of each whether it is as strict.

| Test | As strict? | Since then |
|---|---|---|
| Invokes with the control plane down | No. A cold start for every invoke would have passed | Five times in the outage, 20 invokes in a row must start no sandbox |
| A dead front-end; every placement node lost | No. Owners could have lost track of warm sandboxes for a minute | They must count as many at the first moment that all hosts are serving and idle |
| A revoked key | No: 5 s had become 60 | Invokes must be refused at once, at every front-end. Listing keys keeps the 60 s |
| A closed URL | Stricter in that both URLs are refused at once. Looser in that a 403 may take 60 s to become a 404 | |
| Exactly the limit runs | Stricter in that the runs surely overlap. Looser in that a 429 may take 30 s, not 6 | |
| A run left behind, the stuck write, the contest for a core, the flood | Yes. Only a setup that failed is tried again, never a verdict | |
| Shedding (`overload.rs`) | No. Nothing said any more that two long laps start it. Its slower end is by design | The old flood is back, with its old figures |

One thing can't be had back without luck: the three outage tests pass if a few sandboxes are started needlessly, since from
outside that looks just like a worker's stall.

## A third reading

The changes under "Since then" (`48526ba`) were read by a model that wrote neither them nor the tests. Each is at least as strict as
what it replaced, and none adds a dependence on time. `test_keys.py` and the three outage tests
passed at the first try with `--stalls`, at a load average near 100.

| Change | As strict? | Why it needs no luck |
|---|---|---|
| 20 invokes in a row start no sandbox | Only adds | A stall costs another 20; a failed invoke still fails the test |
| Owners count the sandboxes | Stricter: the wait for no runs was also met by an owner that didn't answer. A count could hide a swap, but each sandbox must still serve again | A host is serving only once it has reported its seats, and a stall can only add sandboxes |
| A revoked key | Stricter: every front-end and three tests, where it was one of each. The new key must list the tenant's function, not nothing | A revocation is answered only when the owner has it, and every invoke passes the owner |
| Two long laps | Only adds | It reads no clock |

That reader changed one test, in `lab/cpu.rs`, which had not failed. It took the difference of two readings of its own process while
other tests ran there. It now reads a process at rest, whose grandchild has spun until the kernel charged it the same 0.8 s.

## What was left

| Test | What became of it |
|---|---|
| Hosts move | Fixed in the system. `partition take` looked once for a host that serves. It now waits ten seconds for one (`test_a_move_waits_for_hosts_that_have_stalled`) |
| A closed URL; exactly the limit runs | Their limits of 5 and 6 s are back |
| Exactly the limit runs; provisioned sandboxes | Unchanged, and still in need of a worker that does not stall for a second, or for 80 ms in a burst. Passing a silent worker over is what keeps other promises |
| No small function depends on one worker | Failed once, by [a bug](bugs/waking_worker_deposes_owner.md) that is now fixed |
| The stuck write | 3cd1766 changed only how the hostile function gets ready: at `nice 19` beside 30 spinners on one core, each of its own steps took a slow machine up to a minute |
| `test_failover`, `test_stale_host` | Unchanged. See below |

Those two were run four times at load averages of 130 to 275, on 32 cores. `test_failover` failed once, with failed invokes. `test_stale_host` failed twice: its
front-ends, of one thread each, were so starved that they shed thousands of invokes, also before any fault, and 14 and 8 of 79,000 succeeded 1 to 2 s after
their timeouts. No other promise was broken. The late ones probably waited for an HTTP/2 window, and so had not yet arrived, but that was not traced. The lab sends at a fixed rate,
so these tests need the cores for it.

## A whole run on a starved machine

`make test` at 7eb4b53 had 20 cores at a lowered priority, which it shared with other clusters, at a load average of 30 to 90. Three tests failed.

| Test | What happened | Since then |
|---|---|---|
| `test_failover` | A front-end shed 142 invokes that had waited too long to be read | Unchanged, as above |
| `test_a_fork_bomb_dies_with_its_invoke` | `OutcomeUnknown` in place of a timeout. By reading, a worker that waits for a slow death has 20 ms left to get its verdict out | Unchanged. Waiting less would leave the seat taken for the next invoke. It is [starvation](bugs/starved_machine_fails_invokes.md) |
| `test_a_tenants_uploads_wait_behind_its_own` | The neighbour finished last. The whole flood took a second, so a pause of 0.3 s in the stores was enough; on a quiet machine it came as late as 23rd, where 29th is allowed | Each zip is several times slower to check, and the flood is signed once, so that a queue surely forms. The assertion is the same. With one queue for all it fails 3 times of 3, where the old test failed once |

## Changed tests that catch less in 0.2.0

A model that had not written these changes found this by reading. The first and the last have since been restored, by a4518786 and 447b82d2.
The second now runs in `make test-vm`, where it [found a bug](emulated-runs.md#what-was-wrong). Since 40e44be7 the third has its idle neighbour again, and a unit test covers short
invokes. Equal shares stay with the controller's tests, since with a kernel that verdict depends on how much of its cores a busy machine leaves.

| Test | No longer catches |
|---|---|
| Exact counts in `test_history.py` | A `down` that strands the last counts, since the nodes are now stopped one by one first |
| A tenant that has used all of its pids | Anything on cgroup v2 or without root |
| `a_tenant_over_its_share_is_limited_while_another_is_active` | A neighbour with short invokes that is taken for idle, a quota that stays beside an idle neighbour, and no limit at equal shares |
| The simulator's rule for surplus sandboxes | Too many stops within a second of a real surplus. Only stories pin their number |
| `test_ticks` | A dispatcher that is killed during a write. `test_schedules.py` kills one at other moments |

A second model read those changes, and d17e494. It agrees with the table, with these additions.

| Test | As strict? |
|---|---|
| `a_tenant_over_its_share...` | No. The controller's own tests cover idle neighbours and equal shares, but with no kernel |
| The rule for surplus sandboxes | Stricter than before 57e5e69, when it took an owner's word. But one surplus excuses any number of stops |
| Cold starts go round a full disk | No. Its nine functions came to share one zip and had no templates, and no answer showed whose code ran. Nine Python functions follow them again, though by then a lease has met the fault |
| Idle sandboxes are evicted for memory | No. Its assertions stayed, but its workload was changed to avoid a real bug. It has its templates again since |

## Failures beside builds, before 0.2.0

These failed at loads of 120 to 300. None of them was changed.

| Test | Seen |
|---|---|
| `test_a_daemon_dies_with_a_failed_invoke`, `test_a_sandbox_that_is_slow_to_die_takes_no_other_with_it` | `OutcomeUnknown` in place of a timeout, once each |
| `test_an_old_disk_in_the_majority_loses_nothing` | Twice. The one message that was kept is an event's refusal, and not a loss |
| `test_overload` | Other tenants failed in `frontend_http1`, twice, at loads from 40 up |
| `test_long_lines_of_changes_and_revocations_get_their_errors_in_time`, `test_a_database_that_is_deleted_under_its_member_is_replaced`, `test_a_starved_owner_keeps_serving_while_etcd_is_down_and_then_hands_its_partition_over` | Once each, in a run that was ended before it printed why |

`test_a_sandbox_with_a_million_byte_range_locks_is_killed[default]` failed twice just after a whole suite had ended, and passed in that suite
and five minutes later. Locks are counted only when the machine's uncharged kernel memory grows by 48 MB. By reading, memory that the kernel
frees meanwhile hides that growth. They are [now counted by CPU time too](bugs/byte_range_locks_escape_memory_limit.md).

## The lifecycle test that failed CI

`a_killed_run_is_the_platforms_failure_unless_its_tenant_could_have_killed_it` could fail in two ways, both fixed by 585a9085. Which one hit CI is not known.

- **In the system.** If a killed init took over half a second to end, the worker said that the function had shut its channel down.
- **In the test.** `cgroup.kill` reaches a clone's runtime before its init, which could still report that death as the function's own.

That fix first counted any slow end without a report as a kill, which the reading below questioned. Two attempts to pass for killed in that way failed.
The worker now asks for a pending `SIGKILL` all the same. A wrong guess was that `PIDFD_GET_INFO` fails while a process is being reaped: it never did in 23,000 tries.
The old test's failure did not recur in 1,290 tries of its case.

## Three more runs of the suite beside other work

| Load | Result |
|---|---|
| 350 to 760, ended at 16% | Two timeouts became `OutcomeUnknown`, `test_only_what_succeeded_is_deleted` saw other runs than it expects, and two workers fetched most of one image each. None was changed |
| About 130, ended at 46% | 936 passed, and none failed |
| Up to 360, whole | `test_long_lines_of_changes_and_revocations_get_their_errors_in_time` took 12 s, where 11 are allowed |

The last was the system's fault. Each of 76 overdue deletions wrote to etcd in turn before it learned that no owner answers. They are now refused first.
On a busy machine that took the test from 9.5 s to 8.4, in one run of each.

## A reading of the last changes before 0.2.0

The reader was a model that had written none of them.

| Test | As strict? | Free of luck? |
|---|---|---|
| That lifecycle test kills init (585a9085) | The assertions are the same, and a slow death is added. A kill of the whole cgroup is no longer covered, and can be blamed on the function. By reading, a function that shuts its channel down and dies slowly could pass for killed, until 43a5edb2 | Yes |
| A slow death (43a5edb2) | Stricter: one that was not killed must be the function's failure | Yes |
| Idle sandboxes and the last files, new (ffcd5241) | | Unless it takes a minute, after which the small tenant's sandbox counts as unused. It took 8 to 14 s on a busy machine |
| A batching window of 5 s, not 2 (c35cdaec; it is 2 again) | Yes. It asserts the same single batch, and never timed the window | Unless the old poller takes 5 s to hand back its last poll's messages |
| Activity and quotas (40e44be7) | Stricter: the neighbour stays, idle | Yes |
| A clone's limit and tests of blame, without root (4d999ea9, 8e915393) | Unchanged with root. Without it, four tests are skipped | Yes |
| Lock hoarders, unchanged | | No. Since 65974095 the routine count could kill the large hoarder before memory had grown enough to have the small one counted. No run showed it. A routine kill now has all counted |
| Exact logs after a worker's restart, unchanged | | No. Since e6fd1857 a worker that stopped in order while its links were down was announced as lost, and a pause of 0.8 s breaks a link. Paused control nodes showed it. Fixed by 1c086751 |
| Kafka's unclean election, new | It does truncate: 20 records are sent, and the log ends at 15 | No. Its own producer could ask the paused broker for an ID, which seems to be why half of the runs took 30 s more. The broker is now killed and restarted, and the test waits for all 20 lines, not only the last |

**A wrong guess.** We first took those 30 s for a broker's wait for the paused controller, and made the producers early. In one run of eight a producer had no ID yet
when the broker was paused, and waited its whole minute.

## Failures that were seen at 0.3.0

| Test | Cause | Since then |
|---|---|---|
| `test_a_worker_that_dies_says_so_in_the_logs_of_the_functions_that_were_printing` | A worker listed functions that had only a standby template there | Fixed in the system |
| `test_a_neighbours_unpacked_files_leave_room_for_a_run` | [Three faults](neighbours.md) of the cache of code | Fixed in the system |
| `test_no_more_starts_are_begun_for_inits_that_wait_for_a_core` | The test made a file in a sandbox's `/tmp` as root. If the template was ready in time the sandbox was a clone, in whose `/tmp` root has no ID. A forced clone gave `EOVERFLOW`, and a fresh process did not | The file is made as the sandbox's user. No assertion changed |
| `test_failover`, `test_stale_host` | Seen only at a load of up to 220. The lab sends at a fixed rate, so this is probably [starvation](bugs/starved_machine_fails_invokes.md), but neither run was traced | [Traced since](#starved-on-purpose) |

## A reading of the tests that changed after 0.3.0

The reader was a model that had written none of them. It ran nothing.

| Test | As strict? |
|---|---|
| `test_damage_under_a_running_store_is_repaired`, for sealed events | No. The damage spared the marker, so finding that proved no repair. It damages the marker again, in the form that the reader gave |
| The rest of that file, and the lab's `disks` | Yes. They find the message by what is not sealed, and still flip one bit |
| Three tests of paused workers, in `test_zones.py` and `test_outages.py` | Yes. Any process of the run's sandbox counts. Templates are spared by design, and `--force` is only set-up |
| The simulator's judge of limits, and the planted bugs | Yes. It drops only a double count, which was a bug |
| `an_init_that_outlasts_its_invoke_serves_the_next` | **Its budget went from 0.5 s to 1 s.** The old case is refused by design, and has no test |
| `usage()` in `test_history.py` | **Slightly less.** Nothing tests the default range |
| Filters, secrets' old versions, deleting a log group, a Node clone's threads, a deploy at a concurrency of 0 | Yes. Each asserted the faulty behaviour, and asserts the new one as exactly |
| `test_so_is_the_one_error_that_7454c13_saved` | Yes, and [the cause](bugs/saved_folders_logs_expire.md) is confirmed. No result was found to depend on the date before 2095 |
| The others | Yes. Renames, set-up and added checks |

## A full disk

One CI run failed 1,313 tests with `ENOSPC`, from about 100 s into the clusters' tests. A run then took about 38 GB: 12 for debug builds, 5 for the rest of `target/`, 4 for package caches, 14 for clusters (half of that the shared one's code), and 3 for pytest's own folders.
No test ran away with the disk, so that machine most likely began with under 30 GB free. CI now builds without debug information or incremental state, and pytest keeps only failed tests' folders.
Each failure is also written at once to `failures.txt` beside the clusters' logs, as several messages had been lost with runs that were cut short.

## Starved on purpose

Each of these had failed on a busy machine. To find out why, a cluster was confined to one or two cores beside a few spinners of a higher priority.

| Test | Cause | Since then |
|---|---|---|
| `test_a_tenants_busy_sandboxes_do_not_starve_the_building_of_its_next` | It takes two things. With the sandboxes' weight cut, the init outlasts the invoke, which is a timeout (3 of 3). With a pause of the worker for 1.5 s as well, the init is not blamed, and the answer is a true 503 (3 of 3). The pause alone gave 200 | The test was wrong to demand 200. It takes a 503 only if the worker refused the run as expired, and now asserts that it refused none for a sandbox that was not built. A model that read it found it slightly weaker, since it does not check that the worker stalled |
| `test_a_timeout_with_a_large_heap_does_not_give_the_next_caller_a_429` | Its message was lost, and there are two ways. One is [a false 429](bugs/late_run_causes_429_after_its_timeout.md). In the other, a node stalls for the 45 ms between the worker's deadline and the front-end's, and the true answer is `OutcomeUnknown`. The test before it failed with that answer at a load of 200 | The first is fixed in the system. The second is open. Both tests were made to try up to three times, but a model that read this found that a system which is wrong half of the time would mostly pass, and it was undone |
| `test_stale_host`: "the host never had a lease" | By reading. The lab asks the present owner for the host's last lease, and a successor knows of none. On a starved machine an owner can be replaced with no fault | The lab leaves that figure out if the epoch has changed. No test asserts it. That is slightly weaker, since the host's fault may have caused the change |
| `test_stale_host`: successes after their timeouts | The lab's own starvation. It notes a request as sent when it has queued the bytes, and reads answers late too. With the cluster and the lab starved, 2,714 of 79,000 were late. With the cluster starved as before and the lab on other cores, none of 79,000 was. Each is one run | Unchanged |
| `test_failover`, `test_stale_host`: failed invokes | A front-end that gets less CPU than the lab's fixed rate needs refuses the excess with a GOAWAY, as it must. All 744 failures of `test_failover` were those, on a small share of one core. On two cores beside six ordinary spinners it failed none | Unchanged. No system serves a rate that it lacks the CPU for, and a lower rate would be an easier test |
| `test_failover`: warm sandboxes lost | By reading. The roll call took every sandbox beyond a function's limit for a replacement, also one that was started because a worker seemed silent for 80 ms | It names each sandbox of the first roll call, and counts those that never serve again. Nothing is subtracted |
| Exactly the limit runs; provisioned sandboxes | They assume that no worker is silent, for a second and for 80 ms. If one is, P5 allows the 503, and P19 demands that it is passed over | Unchanged, and open. Waiting for the worker would break P19, and a second try would let a system that is wrong now and then pass |

## Eased checks, restored

| Check | Now |
|---|---|
| The roll call's subtraction | Gone, as above |
| One surplus excused any number of stops | The judge counts the orders. Each stop must leave the function its reservation. All seeds pass, and `crates/sabotage` shows that an owner which does not count its stops is caught |
| Equal CPU shares had no kernel | `test_tenants_with_equal_limits_get_equal_cpu_whatever_their_runs_and_memory` compares CPU times, which does not depend on how much of a core the machine leaves |
| `test_ticks` killed no dispatcher | It has since 447b82d2 |

## Timeouts that became `OutcomeUnknown`

| Test | Cause | Since then |
|---|---|---|
| `test_a_fork_bomb_dies_with_its_invoke`, `test_a_daemon_dies_with_a_failed_invoke`, `test_a_sandbox_that_is_slow_to_die_takes_no_other_with_it` | [Two causes](bugs/busy_worker_hides_a_timeout.md) showed with `--stalls`, and neither needs an attack. Load alone, at 140, gave none in 150 timeouts. Which of them hit those runs is not known | The commoner is fixed in the system. A stall of 45 ms at the deadline still fails them, and they are unchanged |
| `test_pythons_unfinished_line_is_logged_when_its_run_times_out` | Its message was lost. An answer that the front-end makes by itself has no tail, as 4 of 120 had not with `--stalls`. Its cold start also had to fit in the 3 s | It warms its sandbox, demands the tail with every `Sandbox.Timedout`, and always looks in the stored log. `an_unfinished_line_is_in_the_tail_of_a_run_that_times_out` checks the tail, with no front-end |

The lifecycle test of kills covers a whole cgroup again. Five of the six tests of blame that were skipped without root now find init by its child. They are no longer skipped, but have yet to be run without root. One of those is [expected to fail](bugs/limits_that_are_only_sampled.md) there.
The sixth reads init's sockets, which only root can.

## Old disks and starved owners, again

The three tests whose messages had been lost ran eight more times each, with `--stalls`. Those of an old disk in the majority and of a deleted database passed every time, so no loss has shown.
The starved owner's failed once: no bid for a hand-over came within 60 s. That is traced below.

## The last of them

| Test | Cause | Since then |
|---|---|---|
| The starved owner's | The test paused etcd, and then demanded a bid. But a node that has noticed an outage of etcd rightly makes none. It notices after 3 to 4 s, and finding the owner starved and passing a trial take 2.3 s. One stall lost that race for good | If the nodes notice before any bid, the outage ends and another begins, three at most. A bid must still be made in an outage, and no invoke may fail in any |
| Exactly the limit runs; provisioned sandboxes | [A stalled worker was given up too soon](bugs/brief_stall_gives_cold_start_or_503.md) | Fixed in the system, for stalls of up to 3 s and 1 s. The tests are unchanged |
| `test_a_tenants_busy_sandboxes_do_not_starve_the_building_of_its_next` | Its spinners went on to starve the function's init, which is not what it is about | They stop once the sandbox is built, within the same timeout, and it demands 200 again |
| The lab's `stale-host` | | A missing lease is an error again, whoever is owner |

## What readers made of the later changes to tests

Three models that had written none of them read each change. Most were as strict or stricter. These were not:

| Test | How it is weaker | Now |
|---|---|---|
| Two in `test_slow_functions.py` | They took the best of three | Undone |
| Python's unfinished line; system calls that outlast a freeze | A looser check; no bound on CPU | Tightened |
| `test_a_tenant_that_has_used_its_share_of_controls_cpu_waits_alone` | It no longer showed that cheap calls are charged | Its flood is of listings again |
| `test_a_tenants_busy_sandboxes_do_not_starve_the_building_of_its_next` | It takes a 503 for an expired lease, and does not check that the worker stalled | Restored |
| The lab's `stale-host` | A missing lease is no error after a change of owner | Restored |
| Two of Kafka's `LATEST` | A mapping with no stored ends is no longer tested after an upgrade has been finished | Tested on both sides of the finish, also in a group with some offsets. There a partition without one is read from its oldest record, where the old test skipped it: 0.3.0's commits look like any tool's, so it can't be told from a partition that was added |
| The machine's own kill for memory | Unlike its old script, it does not check that an event runs again | `test_an_event_runs_again_after_the_kernel_has_killed_it_for_another_programs_memory` does |
| Two of log groups' retention and deletion | They allow 30 and 180 s, not the 5 that they had while expected to fail | Kept |

## Tests that demand a timeout

CI failed one of them with "its worker was held up". [Its own attack stalls the worker](bugs/busy_worker_hides_a_timeout.md#a-handler-that-stalls-its-own-worker), and that no longer hides the timeout.
But a stall of 45 ms at the deadline, or of 200 ms at a time when the run needed the worker, makes `OutcomeUnknown` the true answer, and that attack can do it to any test that runs beside it.

Taking the best of three was rejected before, since a system that is wrong half of the time would pass. These tests now make their call through `harness.scenes`. Another process samples the nodes' threads in `/proc` every 2 ms,
and asks the nodes nothing. A scene is set again only if the answer is one of those below, and that process saw the stall which explains it. The assertions are as they were, and ten spoiled scenes fail the test.

| The answer | The stall that must have been seen |
|---|---|
| "had not answered by the deadline" | 20 ms of a worker's loop or a front-end's thread as the run was sent, or of a worker's loop as it ended. At the end, time that the loop spent computing or blocked does not count |
| "while its worker was held up" | 200 ms of a worker's loop, in stalls of 40 ms or more, if one of them was as the run was sent or just before its end, or a guard stalled too. Or 200 ms of the thread that thaws |
| The same, for a stream or an event | 200 ms of either of those or of a front-end's thread, at any time |
| "its start was held up", or a 503 for want of time | 200 ms of one thread on its way |

We timed out a handler that prints, on a machine with a load near 60.

| | Runs | `OutcomeUnknown` | Of those, with no stall seen | Timeouts in which a wrong answer would have been excused |
|---|---|---|---|---|
| Before the fix, with `--stalls` | 80 | 15 | 0 | |
| After it, with `--stalls` | 80 | 9 | 0 | Most |
| After it, without | 80 | 0 | | 5 as unanswered, and none as held up |

So the old tests would have failed about one time in five with `--stalls`, and a system that is wrong is still caught in over nine runs of ten on a busy machine. Those figures are of a first version, which added up the stalls of all threads.

A model that read it disagreed in three points, and the rules above are the result: a loop that killed a sandbox slowly excused itself, a stall of a thread that can't cause the answer excused it, and so did one at a time when the run needed nothing.
With them and `--stalls`, 2 of 48 answers were `OutcomeUnknown`, and both were explained. Two things are still weaker than the old tests were. The watcher does not know which of several workers had the run. And
`test_a_handler_cannot_pass_its_failure_off_as_the_platforms` excuses a stall at any time, also one that its handler has caused.

The watcher can't tell its own stall from a pause of the machine, so as root it has real-time priority.

`test_a_reader_that_outlasts_the_timeout_gets_a_broken_response` now also demands that the timeout is the only verdict in the log, and `test_a_sandbox_that_timed_out_is_replaced_before_the_next_invoke_asks` counts inits only once its own sandbox's is in the log.
`test_a_read_waits_for_a_change_that_is_slow` now waits for the reads that it starts.

## The newest tests, with `--stalls`

The 138 cases that were added or changed last ran once with `--stalls`, at a load of 40 to 70. None that is expected to fail passed, and one failed.

| Test | Cause | Since then |
|---|---|---|
| `test_an_event_does_not_start_again_beside_a_run_that_its_dispatcher_has_lost_sight_of` | The worker never dropped the link of a dispatcher that the test had paused, and no log shows a pause. Probably `--stalls` woke it: it signalled the pids of clusters that had ended, and one of those was in the range of the dispatcher's threads. That is not proven | The test is unchanged. `--stalls` checks that a pid is still that node's |
| The starved owner's | A reader found that it counted bids since the start, so one between two outages passed for one in the second | It demands a bid within the outage. It still sets its scene up to three times, on the nodes' word that they noticed the outage first, and with no stall seen |
