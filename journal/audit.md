# The audit: real machines, and an hour

[audit-runs](audit-runs.md) has the results. This is how `audit/` came to run on real machines and for long
enough to see a leak, and where it was wrong.

## Failing machines that take no orders

On one machine the audit strikes, waits for the node to recover, and strikes again. Across twenty, that needs a way to
run commands on all of them that survives their loss of power. Instead every machine works out the same timetable from
the seed, and carries out its own part. The price is a gap after each fault in place of a wait: 110 faults in eight
minutes, where one machine manages about 210. And nobody knows ahead which placement node is an owner, so they are
struck in turn.

What comes from outside is recorded as the machine felt it, not as it was planned. A loss of power begins at the last
touch of a file that is synced ten times a second. A cut lasts while a peer's closed port doesn't even refuse.

Twenty machines could not be had at first, so the timetable also works for as few as three. That turned out to be a
test of its own, since every cut and loss of power then takes a store, a front-end and more at once.

## Leaks hide in nodes that are killed

Every node used to die every two minutes or so, and "nothing leaks" held. With one node of each role left alive, twelve
minutes showed NATS growing by 17 MB a minute and a dispatcher by 7. Those nodes are spared only after 15 minutes, so
that the seeds of earlier findings still deal the same faults; the runs that found this set `SPARED_AFTER_S` lower.

A run that ended just after a sale also left hundreds of descriptors in the workers. The first guess was sandboxes that
a new owner had forgotten. Sampling for another 40 s showed a straight line instead: two stopped a second on each host.

**The dispatcher's growth** was its cache of payloads, 32 MB for each shard, which kept finished events until it was full. They
now leave after 30 s. **NATS's** was its cache of 8 MB blocks, which goes only when Go collects garbage. It took three tries:

| | In the audit | What was wrong with it |
|---|---|---|
| `GOGC=15` (`de1fad1`) | 21 MB at most, in three minutes | We read 160% CPU in `ps` and dropped it. That was most likely the average of a server just restarted, so the next commit's "ten times the CPU" is unfounded |
| `GOMEMLIMIT=120MiB` (`80d0dcd`) | 98 MB at most, in twelve | With 40,000 zips a server needs more, and [collected without end](region.md) |
| `GOGC=30` (`0433764`) | See [the results](audit-runs.md) | Under `async`, side by side with Go's default: 53 MB against 98, for about a tenth more CPU |

### Sandboxes that lingered

After that was fixed, 23 sandboxes of 5,378 on real machines were still seen 19 to 41 s after their last run, where 18 was the most
we expected. We guessed at leases that faults had left unused, since each begins a keep-alive again. But several had no fault near.

The whole audit on six busy cores, with a line logged for each seat's every change, was too overloaded to tell anything, and was stopped.
Three of its light streams, with no faults, gave one case in two minutes. No lease had gone unused, and no *seat* had been idle
too long. Two seats of one worker were leased by turns, and one process did every run of both: a run [takes the sandbox that ran
last](warm-path.md), and leaves its own in that one's seat. The other process sat in whichever seat was free, and went when one of them expired.

In 21 of the 23, the same worker had run the same version within the keep-alive. The other two fit the first guess: each went a
keep-alive after a cut, of a front-end or of its worker.

We left both as they are. The number of sandboxes is right: each stands for a seat that was asked for within a keep-alive.
Stopping the one that was spared the work would give the next pair of invokes a cold start.

### Templates that outlasted the keep-alive

The first run with templates (seed 1, 120 s) found up to 95 descriptors and 78 cgroups more on an idle worker than it began with.
Idle templates were kept for a fixed minute, and the audit's keep-alive is 15 s. An operator who shortens the keep-alive wants the
memory back, so a template now goes after the shorter of the two. In the next run, every worker ended with less than it began with.

## Where the check was wrong

| It said | Because | Now |
|---|---|---|
| A worker's descriptors crept from 128 to 271 | It compared the floor under load early and late, and the worker's share of the load had grown. Idle, it had no sandbox left | Under load only memory and disk are judged. The same process's descriptors and cgroups are judged when it is idle, with the same limits |
| A live front-end dropped six connections | They closed 0.2 to 3.3 ms before its own clock said that it was killed | Each machine measures its offset from the witness's clock. No slack was added |
| And two more, 1 and 18 s after it had come back | A loss of power closes nothing, so the client found out only when it next used that connection | Excused if the handler never ran, and it was that client's first call there since the loss |

### A second reading

A model that had written neither the system nor the audit read those three changes. Each old check was indeed wrong, but
only one of the new ones is fully as strict.

- **Clocks: as strict.** A fault's window grows by no more than the best of ten round trips to the witness. On twenty
  machines the corrections ran from -17 to +23 ms.
- **Open connections: a little looser than it says.** It takes each function for a client, though a tenant's functions
  share connections, and has no time limit: a planted drop seven minutes after the loss was excused. It still needs a
  loss of power on that front-end, a closed connection and a handler that never ran. So what it excuses was read by hand:
  two calls in each run on real machines, all dropped within 5 ms and at most 22 s after the loss.
- **Creep: not as strict.** The idle check was there already, so nothing took the place of what was dropped. A leak of
  descriptors that ends when the load does, or in a process that is killed before the end, would pass. So the hour was
  judged by the old rule too, from the figures that the report still prints. Three of 16 processes failed it: two
  front-ends that lived for ten to twelve minutes (+121 and +262 descriptors), and a worker (+65). None looks like a leak.
  That worker's floor wandered between 60 and 182, and it had 59 when idle. The front-end that lived longest fell from 575 to 356.

### Making those two strict again

**Creep** judges descriptors and cgroups under load again, by the old limits. Each sample now also says what the node's
work is: the connections that clients hold open, and the name in each sandbox's `/tmp`. A connection is allowed one
descriptor. A sandbox is allowed three and a cgroup, but only if the witness saw it run within its keep-alive, so leaked
sandboxes still count. What is left hardly moves with the load: 51 to 58 descriptors in a front-end. And since the work is
taken from the early figure too, a leak can no longer hide behind a fall in the load, as it could under the first rule.

**Open connections** are no longer guessed at. Each call records when its connection was opened. It is excused only if
that was before the loss of power, the handler never ran, and the reset came within the timeout and a minute of the loss.

## Who held three late answers

Three answers came 5.1 s after they were asked for, though their front-end had logged them at 4.0 s. Its cut had just
healed, and it was answering all that it had held. The suspects were the client, and a hold on one tenant in the front-end.

The record points to the client. The sale's process stamps a call before it touches the network, and had threads to
spare, yet it began 8 calls in 0.4 s where 52 were due, and then caught up. No front-end can cause that. Meanwhile the
same tenant's events, from another process, were answered by that front-end in 10 to 190 ms. It is not proof: against a
stub that released 130 answers at once, on a quieter machine, boto3 fell behind by only 0.2 s.

So during the hour `ss` counted, twice a second, the clients' sockets that held unread bytes. It happened twice more, to
12 calls, each time just after a front-end's cut had healed. A second before those answers were stamped, 53 and 94 sockets
to that front-end held unread bytes, and the stream had again fallen behind in sending. The check was left as it is.

Now the kernel is asked. `TCP_INFO` says how long ago a socket's last byte came, and each call records that as `arrived`.
The limit is the same, and still runs from before boto3 is called.

## The recorder was part of the experiment

Five invokes timed out while nothing that they needed was failing. Their handlers had little to do, but a handler
waits for the witness at every step. A run's last two reports have nothing between them, and are usually 1 ms apart. For
four seconds they were at least 0.56 s apart, for every run on every worker, while the witness got through 570 lines a second
(about 4% of a core's worth). All five were a sandbox's first run, with a connection to make as well, and the witness stamped their
last reports at about the deadline. In the same seconds the load average rose as it does with 230 runnable tasks, and another
audit on that machine fell behind too.

Confining an audit to eight cores brought it back at once, and far worse. The first cut of a front-end healed 47 s in. The witness
went silent for 1.6 s and the clients fell behind, as several hundred sandboxes were started. Runs timed out, which kills their
sandboxes, so about 150 more were started each second, and the witness stayed a second or two behind. Five in six of the invokes
that should have succeeded failed, until we stopped the run two minutes later. The scheduler gives each worker's sandboxes a share, and one
more to all the rest: twenty nodes, the clients and the witness.

| Tried | Result |
|---|---|
| A leaner witness, which leaves the disk to another thread | It can't wait for the disk now, but it is no cheaper: about 65 µs a line, before and after |
| A quarter of the cores for the recorder alone | With both, on the same eight cores and seed, that cut passed unnoticed, and every check held for 30 minutes |

Would the platform have stayed down by itself? We paused the witness for 4 s at the height of a sale. About 800 sandboxes were
started, and ten seconds later all was as before. One answer took 4.75 s meanwhile: in namespaces, front-ends still share their cores with
workers' sandboxes, which is the likely cause. A client that we paused for 2.5 s was recorded as reading 2.49 s late.

No check excuses a slow recorder. The report says how far behind it was, and each run says how long it `waited`.

### A third reading

A model that had written none of it read these changes (`5e25162`, `54954cb`), and found each as strict. No limit, fault,
seed or part of the workload changed, and the clients still make about 400 calls a second.

- **Creep** has the first rule's four figures and limits. It passes what that rule failed only where the growth is open
  connections or sandboxes seen at work. A connection whose client has vanished would pass for work, but is still counted
  when the node is idle.
- **Open connections:** the excuse is narrower than before, and now has a time limit.
- **Arrival** errs late, by up to a tick, and falls back on the time of reading. The platform has the same 5 s.
- **The recorder's cores** are taken from the nodes, and no check excuses its lag. But the audit no longer shows what
  happens when handlers wait on a service that shares their cores: the collapse above is the only record of that.

## The hour that was frozen

The hour on `8bef1fb` broke four checks, and all in four minutes. In those the record has three holes, of 14, 6 and
69 s, in which no client sent and the witness heard next to nothing. The audit deals no such fault. The host had stopped the whole
virtual machine: its uptime fell over a minute behind the time of day, and at the end of the third hole its kernel logged
`crng reseeded due to virtual machine fork`. The nodes' deadlines are on the clock that stopped, and the record is on the one that jumped.

| Broken | Span a freeze | Sent within 3.2 s of the last thaw | Still broken, less the frozen time |
|---|---|---|---|
| 322 late answers | 319 | 3 | 11, which took up to 5.5 s; all came 5 to 6 s after the last thaw |
| 232 runs past their lease | 232 | 0 | None; the longest took 3.9 s |
| 6 gaps in service | 6 | 0 | None; the longest was 1.7 s |
| 21 failed invokes | 0 | 21 | All |

In the five seconds after that thaw there were also 240 answers of `OutOfCapacityException`, the only ones of the hour. All but two
were for the function whose alias moves, which needs new sandboxes all the time. No check forbids them. From four seconds after
the thaw the bystanders' invokes succeeded again.

The subtraction explains the verdict and does not replace it. No excuse was added to the checks, and that commit's hour was not run again.

## The hour that held

The program then changed, for [overload](overload.md) among other things, so the audit was owed again. The freezes had come when
other virtual machines were being started, so this time none was started until the record was closed. With the same checks, seed and load, `280e490` broke nothing.

Reading what the checks had excused turned up one thing. 42 invokes lost their connection to a front-end that was only paused,
and none of them ran. Four had bad keys, and one was an upload that the client gave up after 2 s. The other 37 were all dropped as one
3 s pause ended, 352 s after an earlier one had. So those connections were probably last needed for that earlier backlog, and
reached their [350 s of idleness](../docs/overload.md#floods-and-slow-clients) during this pause, with a request waiting unread. That is
inferred from the times. It was later reproduced: when a stopped process resumes, its overdue timers fire before it has polled
its sockets. Now each such timer gives the thread 100 ms to read first (`frontend/src/admission/timers.rs`, `tests/test_floods.py`).

## Checking the newer features

The audit's earlier load, faults, limits and seeds are unchanged. The newer features have streams of load of their own, in the same
tenants, so that every earlier check judges them too. The hostile tenants are not among those that the faults move, since that would change
what a seed deals. One check had to allow more: a function with `retry-on-host-loss` may run an invoke twice.

Three checks could have passed by seeing nothing, so each has a control. The search for other tenants' data must find its own tenant's mark in
memory. The SnapStart functions must really share an import among sandboxes. And every hostile act must have been carried out.

We left out a check that a handler's own error is never retried. From outside, that looks the same as a worker that was silent for 100 ms
just as the run ended, which is allowed, and which a busy machine brings about with no fault at all.

### Tests that had changed

Every test, judge, model and sabotage clause that changed between `39ceaa9` and `c216af1` was read by a model that had not changed it. No limit,
timing or seed of a fault test had been loosened. Rewritten tests had lost these checks, which `f48aa67` restores:

- The front-end's read queue was no longer checked for its bound, or for giving its memory back. The test of "a backlog larger than the queue" filled only 6 of its 64 MiB.
- The bound on requests in one iteration was tried with 33 connections only, and no longer with one and four.
- Once a missing URL became a 403, its test could not tell a front-end that had forgotten the URL from an owner that refused it.

## Every earlier run

The numbers in the last column are those of [the findings](audit-results.md#what-was-found). The first hour shared its machine
with builds and up to two other audits, at load averages from 8 to 268.

| Commit | Seed | Length | Calls | Faults | Broken |
|---|---|---|---|---|---|
| `0de98d0` | 1 | 200 s | 71,587 | 49 | Six checks; see 4 and 5 |
| `8f0b191` | 1 | 200 s | 74,071 | 89 | None, but see 1 |
| `8f0b191` | 2 | 200 s | 74,949 | 92 | 6 invokes failed with only stores and control down; see 1 |
| `8f0b191` | 3 | 15 min | 350,801 | 458 | 4 events were refused; see 2 |
| `e1789ed` | 1, 2, 3, 7758 | 200 s each | 306,798 | 404 | None |
| `a432081` | 1 | 60 s | 22,907 | 24 | A worker's leak; see 6 |
| `a432081` | 1 | 150 s | 58,085 | 61 | The same, and 2 calls with a revoked key ran; see 6 and 7 |
| `ec483d9` | 2 | 12 min | 288,139 | 319 | NATS's memory, and a worker's creep; see 8 and 9 |
| `ec483d9`, 20 real machines | 1 | 8 min | 187,289 | 110 | 8 invokes were not answered; see 9 |
| `b9c450c`, 3 namespaces | 1 | 100 s | 34,533 | 12 | 20 late answers; see 10 |
| `b9c450c` | 4 | 17 min | 401,299 | 479 | 73 late answers; see 10 |
| `82c6ccd` | 1 | 60 s | 24,352 | 25 | None |
| `da2fbbc` | 3 | 11 min | 254,484 | 306 | Stopped when the code changed. None of the checks that need no ending |
| `0433764` | 3 | 60 min | 1,438,871 | 1,657 | 12 late answers and a refused drain; see 10 and 11 |
| `7e4f662`, 20 real machines | 1 | 8 min | 189,896 | 110 | None |
| `7e4f662` | 3 | An hour begun | | | No verdict: other work used up the machine's process IDs, and a client died. Three late answers by then |
| `0fc2a4d` | 3 | 40 min | 960,253 | 1,100 | 5 invokes timed out; see 12 |
| `8c5ea26`, on eight cores | 3 | 3 min | | | Stopped, with most invokes failing; see 12 |
| `8c5ea26`, on eight cores, two of them the recorder's | 3 | 30 min | 713,601 | 820 | None |
| `89629c2`, 3 namespaces | 1 | 100 s | 38,625 | 12 | None |
| `2ab33ec`, on eight cores | 3 | 390 s | 154,487 | 194 | None |
| `8bef1fb`, 20 real machines | 1 | 8 min | 189,685 | 110 | None |
| `8bef1fb` | 3 | 60 min | 1,444,557 | 1,633 | Four checks, all where the machine was frozen; see 13 |
| `7407950` | 3 | 5 min | 119,970 | 148 | None |
| `fe4d581`, with the newer checks | 101 | 70 s | 30,381 | 31 | 2 invokes timed out; see 14 |
| `22f1323` | 102 | 70 s | 29,744 | 27 | 3 late answers; see 14 |

Three rehearsals are not in that table, all on a busy machine. Twenty namespaces on a timetable (`a432081`, 170 s)
found only the revoked key. Seed 3 for 300 s, soon after that was fixed, found only the lingering sandboxes. Three
namespaces (190 s) found nothing.

Judging compared every call with every fault and every change, which an hour would have made a matter of billions.
Faults are now indexed by minute and changes bisected. A record repeated to 1.45 million calls took 138 s and 3.4 GB,
at a load average of 120.

## The second of slack

`answered_in_time` allows each answer a second, since the clients are Python threads. A front-end that always answered half a second late would have passed.
The kernel knows when a socket last sent and last received, so each call now records the difference, which no delay of the client's enters. `deadlines_are_not_stretched` allows that 50 ms.

In one run of seed 172, at a load of 50 to 60, 133 answers came at their deadline, in 38 different seconds. The latest took 4.016 s, for a timeout of 4.

It lets a few seconds have later answers, because [one tenant's fork can keep a core for 135 ms](bugs/busy_worker_hides_a_timeout.md#a-handler-that-stalls-its-own-worker), and P7 assumes that the front-end runs.
So a single answer can still be up to a second late unnoticed. The long audit and the region's have only the old check.
