# The audit's results up to 7454c13

These stood in [docs/promises.md](../docs/promises.md), and are as they were then.

## Results

**In the latest run all 46 checks held.** It was of `c979726`, with `--seed 7 --seconds 720`, and had 322,678 calls, 2,181 changes and 319 faults. Other tests shared its 32 cores, at load averages of about 20.

**The run before it, with the same seed, broke five.** It was of `f95eff1`, with `--seed 7 --seconds 720`, and had 305,100 calls, 1,905 changes and 291 faults. Other work shared its 32 cores, at load averages of up to 163,
and the recorder fell 7.8 s behind.

| Broken | Cause |
|---|---|
| 240 of 263,049 answers were late, 1,199 of 30,942 invokes failed with no fault to excuse them, and 51 of 728 were not saved by a second run | All were sent within the 135 s in which the machine was most starved, as in [finding 14](#what-was-found). Not fixed |
| One worker's floor of cgroups rose by 56, where 32 are allowed | It was still removing about 1,000 from those minutes, which is rate limited. They were gone at the end. Not fixed |
| 16 of 1,344 second runs were in their first run's sandbox | They were sent to the same worker, once it answered again. [Fixed](second-runs.md#not-on-the-same-worker) |

An earlier run is of `c216af1`, and was made once, with a seed drawn for it: `sudo make audit ARGS="--seed 22707 --seconds 720"`.
It had 319,063 calls, 2,090 changes and 337 faults in 12 minutes. **All 46 checks held.** It ran in namespaces on a 32-core AMD EPYC
virtual machine, beside other tests, at load averages from 9 to 66. [Two short trials](#what-was-found) on a busier machine each broke one check.

Whoever added the newer checks also made this run, and wrote one fix in the system, to the guard's timers. Nobody else has reviewed those checks.

| Promise | How it is checked | Counted | `c216af1` |
|---|---|---|---|
| 1. An event with a 202 runs at least once, and keeps its ID | The witness saw it finish, or fail three times and it is a dead letter. Each attempt saw the 202's ID | 38,117 events; 42,663 attempts | Held |
| 2. A sandbox never runs two invokes at once, nor another version's or tenant's code | Runs that share a `/tmp` don't overlap. A name packed in each zip matches the invoke, and the sandbox's first run | 245,217 pairs; 258,423 runs | Held |
| 3. No limit is exceeded, and the excess gets 429 | Runs under way at each start, second runs included, against the limit of the moment. After the faults, a rush of twice a limit fills it exactly | 251,946 runs; 4 rushes | Held |
| 4. An alias change holds within 5 s | The code that ran, against the acknowledged changes of five aliases. It also held with no grace at all | 56,102 runs | Held |
| 5. One answer within the timeout, and success only for a run that finished | With 1 s for the client's own delays. The result is that of a run that the witness saw finish | 276,853 invokes; 208,160 successes | Held, [while the caller's front-end runs](#what-was-excused) |
| 6. No synchronous invoke runs twice, unless its function asked | The witness heard of it once at most, or twice with `retry-on-host-loss` | 279,775 invokes | Held |
| 7. No memory is shared between tenants | A hostile handler searches the processes and files that it can read, and finds its own tenant's mark and no other. What a process made at import is seen by one version only | 131 searches; 31,639 runs | Held, [as far as that shows](#still-unproven) |
| 8. Nothing confirmed as saved is lost | Stores came back with old, empty and damaged disks. No function was ever missing, each ran at the end, and no event was lost | 311,207 calls | Held |
| 9. Invokes go on without the control plane | No invoke fails for a store's or a control node's fault, or while all of etcd is paused. That pause was made once, for 5 s, with control nodes up | 24,868 invokes | Held |
| 10. No tenant makes another's invokes, events or changes fail | Every check ran beside the two hostile tenants, whose ten acts were all carried out. Others' calls succeed unless a fault excuses them, and within their limits never get 429 | 24,868 invokes; 29,829 events; 123 changes; 165,755 calls for 429s | Held at this load. **[A much larger flood breaks it](performance-before-0.2.0.md#overload)** |

What the documents promise of the newer features:

| Promise | How it is checked | Counted | `c216af1` |
|---|---|---|---|
| Clones don't repeat random values | Each run reports a value from three generators that were used at import. None appears twice | 31,639 runs, in 653 Python and 730 Node sandboxes with SnapStart, and others | Held |
| A clone inherits an import, and nothing of another sandbox's runs | The previous run that a process remembers was in its own sandbox | 31,639 runs | Held |
| Only SnapStart shares an import | An ID made at import appears in several sandboxes with the setting, and in one without | 7 functions | Held |
| A second run has the same version and request ID | What the two runs told the witness | 72 pairs | Held |
| With room for a second run, a lost host fails no invoke | Invokes in flight during one worker's fault. Excused around a fault on their front-end or on placement | 750 invokes | Held |
| A stream that dies never looks complete | One that ends well has every piece of one finished run, in order. Handlers that throw or exit send their whole response first | 5,724 streams, of which 730 died | Held |
| Provisioned sandboxes return, and don't age out | After the faults the status is `READY`. After 20 s of idleness, four invokes at once all run in sandboxes older than the keep-alive | 4 invokes | Held |
| An alias waits at most 3 s for its sandboxes | With 1 s of slack, when nothing that a change needs has failed in the last 10 s | 26 changes | Held |

Every check in the tables below held in this run too.

### Longer runs, of an earlier commit

Both runs are of `280e490`, before SnapStart, second runs, streaming and the present scheduler. Each was made once, by a checker who had
written neither the system nor the audit. **No check was broken in either.** Neither has been repeated since.

| Run | Commit | Seed | Length | Calls | Changes | Faults | Broken |
|---|---|---|---|---|---|---|---|
| The hour | `280e490` | 3 | 60 min | 1,451,861 | 8,309 | 1,668 | None |
| 20 machines | `280e490` | 1 | 8 min | 188,580 | 1,206 | 110, of which 35 were losses of power | None |

The hour ran in namespaces on one 32-core Xeon, itself a virtual machine, that did little else. The 20 were virtual
machines (AMD EPYC, Linux 7.3) of two cores, or four for a worker.

A count below includes most of the cases that its check excuses; [what was excused](#what-was-excused) follows the tables.

The five promises that the platform was built for:

| Promise | How it is checked | Counted | 20 machines, `280e490` | The hour, `280e490` |
|---|---|---|---|---|
| An event with a 202 runs at least once | The witness saw it finish, or fail three times and it is a dead letter | Events | Held, 25,374 | Held, 191,468 |
| Every retry carries the event's ID | The ID that each attempt saw is the 202's | Attempts | Held, 28,303 | Held, 214,134 |
| A sandbox never runs two invokes at once | Runs that share a `/tmp` don't overlap | Pairs | Held, 143,042 | Held, 1,109,264 |
| Nor another version's or tenant's code | A name packed in each zip matches the invoke, and the sandbox's first run | Runs | Held, 149,682 | Held, 1,158,840 |
| No limit is exceeded | Runs under way at each start, against the function's or tenant's limit of the moment | Runs | Held, 145,390 | Held, 1,127,751 |
| The excess gets 429, not a queue | After the faults, twice a limit at once: half run, and half are refused before those end | Rushes | Held, 3 | Held, 3 |
| An alias change holds within 5 s | The code that ran, against the acknowledged changes | Runs | Held, 23,993 | Held, 178,099 |
| One answer, within the timeout | With 1 s for the client's own delays. Excused if its front-end was dead, paused or restarting | Invokes | Held, 162,172 | Held, 1,254,849 |
| Success means that the run finished | The result is that of a run that the witness saw finish | Invokes | Held, 119,884 | Held, 930,723 |

What the documents add:

| Promise | How it is checked | Counted | 20 machines, `280e490` | The hour, `280e490` |
|---|---|---|---|---|
| An acknowledged change is seen at once | As for aliases above, with no grace | Runs | Held, 23,993 | Held, 178,099 |
| New code, a deletion and a reused name take effect at once | The code that ran, or the 404, against the acknowledged changes | Answers | Held, 1,531 | Held, 10,929 |
| No 429 within the limit | Four serial clients, limit four. Excused around a fault on their front-end or on placement, or after an unknown outcome | Invokes | Held, 25,064 | Held, 228,514 |
| 429 and 5xx mean that it never began | The witness never heard of it | Refusals | Held, 38,160 | Held, 299,808 |
| No synchronous invoke runs twice | The witness heard of it once at most | Invokes | Held, 162,174 | Held, 1,254,853 |
| Errors are true | A throw or an exit, against what the witness heard; a timeout, no more than 0.1 s early | Errors | Held, 1,359 | Held, 13,133 |
| Request IDs can be traced | None is given twice, and the handler sees its caller's | Invokes | Held, 146,617 | Held, 1,135,324 |
| A change that "changed nothing" did not | Its value is never allowed in the checks of aliases, code and limits | As those | Held | Held |
| Changes are served | Unless their front-end, control, placement or etcd had a fault in the last 10 s | Changes | Held, 255 | Held, 146 |
| Retries wait | At least `event_retry_ms` after a failure. Excused around a fault on a dispatcher, placement or a worker | Retries | Held, 744 | Held, 753 |
| Every lease ends | No handler is alive 2 s past its timeout | Runs | Held, 149,682 | Held, 1,158,840 |
| Payloads arrive whole | Digests at the handler, and of what it sends back | Digests | Held, 2,443 | Held, 17,770 |
| Our failures use up no attempt | The witness saw each dead letter's handler fail three times | Events | Held, 243 | Held, 1,810 |
| Bad keys run nothing | Forged, revoked, and another tenant's | Invokes | Held, 2,357 | Held, 18,310 |
| A revoked key stops at once | Invokes and events on every front-end, even one cut off, straight after the answer | Calls | Held, 882 | Held, 6,198 |
| A new key works at once | The same, on front-ends with no fault in the last 10 s | Calls | Held, 803 | Held, 5,199 |
| Saved functions outlast bad disks | Never a 403 or 404, and each runs at the end | Calls | Held, 182,893 | Held, 1,410,043 |
| Logs are kept | FilterLogEvents has what was printed after the faults | Lines | Held, 4 | Held, 4 |
| Logs outlast a store | A line is read back after 2 s. Excused around a worker's fault | Lines | Held, 144 | Held, 547 |
| Store faults and routine work fail no invoke | Invokes succeed unless a front-end, placement node or worker failed in the last 6 s | Invokes | Held, 23,499 | Held, 68,251 |
| One store's failure refuses no event | 202 from every front-end with no fault in the last 10 s | Events | Held, 22,619 | Held, 154,102 |
| The cluster survives any node's loss | No tenant goes 10 s without a success | Gaps | Held, 40,701 | Held, 304,754 |
| A node recovers, on any disk | It is ready, and NATS is refilled, within a minute; the operator's commands succeed | Faults | Held, 110 | Held, 1,668 |
| No node panics | Its log, unless its disk was damaged | Logs | Held, 18 | Held, 15 |
| Nothing leaks | Idle again, a node has grown by at most 128 MB, 64 descriptors, 32 cgroups and 256 MB of disk | Figures | Held, 80 | Held, 80 |
| Nothing creeps | The same limits, late against early in a process that lives ten minutes, beside its clients' connections and its sandboxes in use | Figures | Too short | Held, 60 |
| `down` leaves nothing | No process, mount or sandbox cgroup | Times | Held, 20 | Held, 1 |

### What was excused

| | 20 machines | The hour | 12 minutes, `c216af1` |
|---|---|---|---|
| Invokes that could not connect to a front-end that was down or restarting | 2,527 | 9,966 | 1,269 |
| **Invokes that got no answer,** because their front-end was killed, lost power or [was paused](audit.md#the-hour-that-held) | 244 | 1,223 | 216 |
| **Invokes answered late,** because their front-end was paused | 3, in up to 6.8 s | 780, in up to 10.3 s | 513, in up to 9.8 s |
| The slowest of all other answers, against a timeout of 4 s | 4.02 s | 4.05 s | 4.21 s |
| 429s within the limit | 0 | 0 | 0 |
| Invokes answered `OutcomeUnknown`, which is always allowed | 44 | 2,004 | 554 |
| Events that finished more than once, which is allowed too | 48 | 390 | 200 |

So **"one answer within its timeout" holds only while the caller's own front-end is running.**

## What was found

These came from earlier runs, which [the journal](audit.md#every-earlier-run) lists one by one, with three that
were stopped and three rehearsals. In the runs of `280e490` only finding 3 recurred, and what is left of 6.

| Earlier runs | Commit | Calls | Faults | Broken |
|---|---|---|---|---|
| The first, 200 s | `0de98d0` | 71,587 | 49 | Six checks; see 4 and 5 |
| Three, of up to 15 min | `8f0b191` | 499,821 | 639 | 6 invokes failed and 4 events were refused; see 1 and 2 |
| Two short ones | `a432081` | 80,992 | 85 | A worker's leak, and 2 calls with a revoked key ran; see 6 and 7 |
| 12 min, and 20 machines | `ec483d9` | 475,428 | 429 | Memory, and 8 invokes with no answer; see 8 and 9 |
| Two, of up to 17 min | `b9c450c` | 435,832 | 491 | 93 late answers; see 10 |
| An hour | `0433764` | 1,438,871 | 1,657 | 12 late answers and a refused drain; see 10 and 11 |
| 40 min | `0fc2a4d` | 960,253 | 1,100 | 5 invokes timed out; see 12 |
| An hour | `8bef1fb` | 1,444,557 | 1,633 | 322 late answers, 232 long runs, 21 failed invokes and 6 gaps; see 13 |
| Two trials of the newer checks, 70 s each | `fe4d581`, `22f1323` | 60,125 | 58 | 2 invokes timed out, and 3 answers were late; see 14 |
| Eleven others | Eight commits | 1,737,414 | 1,823 | None |

1. **Slow starts could shut one function out.** At a load average over 130, the function whose alias moves every second
   got no new sandbox for 20 s. [Fixed](slow-starts.md): the queue threw away starts that were under way and
   kept ones that nobody wanted.
2. **A store was not used for about two seconds after a cut healed.** Another was killed in that time, and four events
   got 503. None was lost. [Fixed](replication.md#what-went-wrong-on-the-way): a write now outlives its
   connection, and a store is dialled every 100 ms.
3. **An answer in time needs a live front-end.** Not fixed: see [above](#what-was-excused), and
   [protocol.md](../docs/protocol.md#what-remains-possible).
4. **The machine ran out of memory** for eleven minutes, from other work. Answers came up to 57 s late and service
   stopped. The cluster recovered by itself.
5. **One check was wrong.** A call with a revoked key lost its connection, as [security.md](../docs/security.md) allows after
   20 s without a good signature. Such a loss is no longer judged for forged and revoked keys.
6. **Idle sandboxes outlived `keep_alive_s`.** Each host stopped only two a second. Fixed in `49c6260`, though
   [a few still linger](#still-unproven).
7. **A front-end that was cut off from etcd honoured a revoked key.** The documents then allowed it; they no longer do. Fixed.
8. **Memory crept in processes that were left alive.** In 12 minutes a NATS server grew from 12 to 219 MB, and a
   dispatcher from 19 to 100 MB. Fixed in `de1fad1`, `80d0dcd` and `0433764`: in the last hour no process's floor rose
   by more than 16 MB.
9. **Three more checks were wrong.** A busy worker's descriptors were taken for a leak, two machines' clocks disagreed,
   and two calls went down connections that a loss of power had left open. [A second reader](audit.md#a-second-reading)
   found two of the replacements looser. They were replaced again, and [a third](audit.md#a-third-reading)
   found them as strict.
10. **Answers came up to 2.7 s late on a busy machine.** For the 12 in the first hour,
    [the clients were behind](audit.md#who-held-three-late-answers) in reading their sockets, and the recorder
    now asks the kernel when an answer came. The others, at a load average over 100, may have been a starved front-end's.
11. **Control could not reach etcd for five seconds after a 7 s cut had healed,** once in 37 such cuts. A drain and three
    changes got 503, which said that nothing was changed. Fixed in `7e4f662`, which dials etcd afresh.
12. **Five invokes timed out while nothing that they needed was failing.** The audit's witness was starved of CPU, and
    handlers wait for it. The recorder now has [cores of its own](audit.md#the-recorder-was-part-of-the-experiment).
13. **An hour's machine was frozen by its host,** for 14, 6 and 69 s, clients and all. Every violation spans a freeze, or was
    sent within 3.2 s of the last one's end. [Less the frozen time](audit.md#the-hour-that-was-frozen), 11 late
    answers and the 21 failures remain. Nothing was changed for it, in the system or the checks.
14. **A starved machine still costs invokes.** Two trials were held to 16 cores for much of their time, at load averages of 60 to 100. In one,
    two cold starts in the first two seconds ran out of time, with no fault under way. In the other, three answers took up to 5.3 s while
    the recorder itself was 5 s behind, so we can't say whose delay that was. In those same ten seconds the function whose alias moves
    every second got 121 `OutOfCapacityException`s, which a paused front-end happened to excuse. No check was changed for any of this.

Four more were found and fixed after the hour of 13, outside the audit, whose load reaches none of them: a
[collapse in overload](overload.md), a [storm of NATS handshakes](sandbox-processes.md#a-run-that-fell-silent)
on a starved machine, a URL that stayed open after it left `lanternfish.toml` (`dd6f575`), and a Node handler's answer by
callback being replaced (`372023d`).

## Still unproven

No check here covers the following. Where the [lab](../crates/lab/README.md) or `tests/` does, it was written by those who wrote the system.

- **Scale and speed.** The sale is 200 runs, not 20,000, on 8 hosts, not 3,000. Nothing here times a cold start, a lease,
  a takeover, how soon a dead host gets no more leases, or what a sale costs its neighbours short of a timeout.
  [performance.md](../docs/performance.md) has those, and the misses.
- **Overload, and shedding.** 450 calls a second is far from any node's capacity, and the hostile tenants have eight runs each and flood at
  200 calls a second. In the lab, a flood whose cold starts fill a host [does fail other tenants' invokes](performance-before-0.2.0.md#overload), which
  breaks promise 10. Far over capacity, answers [can still come late](../docs/protocol.md#what-remains-possible). See also 14.
- **That tenants never share memory,** and the rest of [security.md](../docs/security.md) but for keys. The audit sees only whose code
  runs with which `/tmp`, and what an ordinary search from a sandbox finds. It tries no exploit, side channel or cheating template, has no TLS
  from clients, and does not look for secrets on disks.
- **Two invokes at once in one process.** Python's runtime takes one event at a time, so a double booking would show
  only as a second process, a wrong result or a late one. Only three of the functions are Node's. And up to half a second of a run that is killed goes unseen.
- **That the excess gets 429 at once during a fault.** Then only the limit is judged. A false 429 around a fault on
  placement or the caller's front-end would be excused; the lab, not this audit, found the one that `0fc2a4d` fixes.
- **Changes during faults.** One need not succeed within 10 s of a fault on what it uses, which in the hour is nine tenths
  of the time. So 11 could come back unseen. No tenant's limit or function's timeout changes, and no reservation is removed.
- **When a sandbox expires.** No check times it. Of those sampled, 355 of 40,692 in the hour, and 21 of 5,378 on the 20 machines,
  were seen more than a second past a keep-alive, the worst 43 s after its last run. All were gone at the end.
  [A keep-alive is a seat's](audit.md#sandboxes-that-lingered), which explained an earlier run's; these were not traced.
- **Other faults:** any that lasts over 7 s, a machine that never returns, lost or delayed packets short of a cut, full
  disks, drifting clocks, and one machine frozen while the rest run. Power was lost only as virtual machines mimic it:
  programs were killed and unsynced writes dropped, but no block was torn.
- **Any run longer than an hour,** or than eight minutes on real machines. A NATS server's disk grew by over 2 MB a minute,
  to 140 MB, and had not levelled off; logs were far from `log_store_mb` and their retention.
- **The rest of the newer features:** that a handler's own error gets no second run, that an alias's move spares invokes a cold start,
  that provisioned sandboxes are never evicted, SnapStart's hooks, and streams over HTTP/2 or to a slow reader.
- **What was built after the audit's workload.** No function has a priming event, or holds a connection or a thread when it is cloned. No check counts standby
  templates, looks at a CPU quota, or times a second run. No fault starves a node of CPU, so a [planned hand-over](../docs/operations.md) happens only by chance.
- **Other features:** Java and custom runtimes, extensions, calls from functions, weighted aliases, layers, the console, metrics and
  alerts; URLs that don't stream, and that `deploy` closes an undeclared one; most commands and Lambda operations; events sent to an alias,
  their ages, destinations, redrive and backlog; quotas; upgrades, backups, moving a host, and adding,
  retiring or replacing a machine.
