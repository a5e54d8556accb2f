# Every run of the audits since 7454c13

[audit-results](audit-results.md) has the earlier ones. All were made by models, on one machine whose 32 cores nearly always had builds, tests or other audits too.

## After 59dc27b6

### On the final code

These ran at 67f42dad, up to four at once on 20 cores, with no raised weight.

| Run | Result |
|---|---|
| long, seed 80521 | All 43 held |
| region, seed 80522, `zones` | 27 held, and 3 belong to other scenes |
| tenants, seed 80523 | All 35 held |
| calm, without `check_network.py` | 19 passed |
| short, seed 80524, 100 s, beside three others | **2 broken:** 1,284 invokes failed and 10 answers were late. The load average reached 166, and the recorder was 5.7 s behind. No result was wrong |
| short, seed 80525, 90 s, beside only the long one | 45 held, and one needs a longer run. It does not replace the failed run |

Meanwhile `make test-audit`'s command ran six times on the other 12 cores, the first time with the build before the last two changes of code. **Three broke.**
In two, one and five invokes failed, and those that we read were cold starts in the load's first second. The third left empty cgroups, as below.

### The short audit is still not in `make test`

It was for half an hour. **9 of 18 runs of 60 s broke,** each beside builds and tests, and most beside a soak. They took 128 to 178 s.

| Seeds | Load average at the end | Result |
|---|---|---|
| 7101, 7103, 7104, 7108, 172, 7121 to 7123, 7141 | 66–176 | None broke |
| 7105 to 7107, 7109, 7124, 7125, 7142 | 94–645 | `nothing_leaks`: idle workers still had hundreds of empty cgroups, and in 7107 their descriptors |
| 7102, and 7125 too | 155, 645 | Three invokes timed out. The one that we traced had waited 2.8 s for its sandbox |
| 7143 | 498 | Four events got 503. Two stores were cut in turn, while the machine waited for its disk 60 to 80% of the time |

Seeds 7141 to 7143 had the janitor's change below, and the others were of 59dc27b6. No result was wrong, and the recorder was at most 0.4 s behind.

**Our mistake.** To stand in for an idle machine, these runs had 64 times the usual CPU weight, and the second soak 16 times. That does not work: a worker sets quotas by the machine's idle time,
and the disk and the kernel's locks are still shared. It probably also crowded all other work onto a few cores, and so made much of that load.

**The cgroups were not leaked.** The audit's last starts come 22 s before it counts. The janitor keeps its slow pace for 10 s after a start, which leaves 12 s to remove about 400.
A removal took 1 ms, but up to 43 ms when it waited for the lock, and the pause after it was twelve times that. A quiet worker's pause now follows the CPU time of the removal.
One of three runs still broke with that, in one worker, and we don't know why. In the run that we watched, the backlog went 11 s before the count.

**A second reading** of "Time an audited answer from when its request left the client" found nothing eased. The stamp comes before the connection and the first byte, so only the client's own signing is left out, and the slack is unchanged.

### Two soaks, neither of an hour

| Commit | Seed | Ended | Calls | Faults |
|---|---|---|---|---|
| 59dc27b6, with the heap profiler | 70117 | **Stopped** after 26 minutes, to try a fix | 624,588 | 550 |
| 65b10473, with [two trials](allocator.md#a-control-node) in control | 70309 | **Stopped** after 43 minutes, to free the machine. Its CPU weight went back to the usual after 38 | 1,132,592 | 1,045 |

The load average was 50 to 645. Garage's repairs took over 120 s four times in the second, and one `worker resume` could not reach etcd.
The first was not judged. In the second's record 30 checks held, 6 were not tried and **10 broke:**

| Broken | What the record shows |
|---|---|
| `events_run`, `only_its_own_code`, `success_is_true`, `nothing_leaks` | The missing end: calls of its last seconds, and no list of dead letters or idle sample |
| `answered_in_time`, `lost_hosts_are_retried`, `stores_and_routine_fail_nothing`, `nodes_recover` | 4 late answers, 6 and 218 failed invokes, and the five above |
| `errors_are_true` | One invoke timed out, though its handler had told the witness that it was finishing with 1 s left. The load was about 450, so it may never have got to return |
| `nothing_creeps` | A worker's descriptors and cgroups |

| The least in five minutes of the second | To 25 min | 30 | 35 | 40 | 43 |
|---|---|---|---|---|---|
| A control node's MB, with idle threads ended | 70 | 78 | 81 | 86 | 87 |
| A worker's MB | 42 | 50 | 53 | 64 | 79 |
| A front-end's MB | 88 | 86 | 89 | 91 | 96 |
| A dispatcher's MB | 26 | 29 | 29 | 30 | 34 |
| A control node's descriptors | 102 | 94 | 101 | 100 | 107 |
| A worker's descriptors | 790 | 388 | 852 | 1,339 | 1,285 |
| A worker's cgroups | 804 | 333 | 822 | 1,223 | 3,010 |
| A worker's disk, MB | 10 | 15 | 19 | 23 | 27 |

Placement, etcd and NATS were about level. **The worker was not.** It grew while the whole test suite ran beside it, and was never measured idle. So no soak has yet shown that everything levels off.

The trial on six control nodes (seed 70201, 330 s, a fifth of the calls, only pauses of control) broke three checks at a load of 112: four invokes failed, an alias move took 5.9 s, and two excess invokes got 503 for 429.

## After 0.3.0

### The five audits

These were started at fa9a1378, three at once. A run that is not in the table had not ended when this was written.

| Run | Result |
|---|---|
| long | 43 held |
| region | 27 held, 3 not tried |
| short | 45 held, 1 not tried |
| tenants | 35 held |
| calm | 19 passed |

They were long (seed 62219), region (63331, only `zones`), short (64403, 100 s), tenants (65519) and calm. Calm left out `check_network.py`, as it names the clouds' metadata addresses.

### Is the short audit steady enough for `make test`?

Not yet: **2 of 17 runs broke.** All were of c891359c, beside builds and tests. A run of 100 s takes 177 s in all, so the others had 60 s, and took 128 to 152 s. None is long enough for `nothing_creeps`.

| Seeds | Load average at the end | Result |
|---|---|---|
| 6101 (100 s), 6103 to 6111 | 12–39 | 45 held in each |
| 6102 | 44 | **1 broken:** one answer of 21,590 took 5.014 s, where 5 s are allowed |
| 6112, beside another audit | 70 | **2 broken,** with the witness 3.7 s behind: 2 answers were late, and 17 invokes failed. We did not trace them |
| 6102 again and 6113 to 6116, with the recorder below | 10–46 | 45 held in each |

The late answer of seed 6102 seems to be the recorder's fault. Its handler's deadline puts its arrival at the front-end 1.1 s after the client's stamp, and the recorder was 1.3 s behind in that second.
The stamp is taken before boto3 signs the request. The branch `check-departure` stamps it just before the first packet. That changes a fault test, so it waits for a second reader.

The recorder was over 1 s behind in at least six of the runs, once at a load of 16. So in `make test` the audit should run alone, after the other tests, and not as pytest's last.

### Earlier bugs' scripts

101 more ran at c891359c, and 92 held. One of those first had to be told that the steps of a restore had moved to another page.

| The others | Why |
|---|---|
| `long_calls_outlast_the_freeze` | **Still shows** |
| Five | Need code or logs to be in NATS |
| `faults_under_load` | The long audit's forerunner. No check broke, but `a_timeout_is_true` missed its planted violation |
| `machines_oom_kill_is_blamed_on_function` | Could not set its scene: no run was killed |
| `node_output_given_to_next_invoke` | Counts a phrase in a record of 500 kB, which is split into events of about 64 KiB. In 2 of 12 tries a split fell within the phrase. Nothing was late or misfiled |

### The guides, followed by a model that was new to the project

Six network namespaces stood in for machines, with Garage, HAProxy and about 130 calls a second. Systemd, SSH, `make up` and `authority replace` were not tried.

| Step | Result |
|---|---|
| Install 0.2.0, upgrade to 0.3.0, roll back, upgrade again and finish | No call failed |
| Add a machine, give the cluster zones, drain one and bring it back | No call failed |
| Switch a zone off | **Every client hung for its 60 s timeout,** as HAProxy kept their connections to the dead front-end. The guide now says to close them. With that, two calls failed and none hung |
| Replace that zone | **The new workers stayed retired.** The guide now says to resume them |
| Restore 0.2.0's backup into emptied machines | The function ran, with its tenant's old key |

### Second readings

| Change | Verdict |
|---|---|
| 5f423ab4, leaks and retries | Stricter than before it. NATS's 400 s remain looser than in 0.2.0 |
| 6d95afba, 77e5ee1c, the emulated machines | As strict. A resumed run keeps its failures. A disk that was made earlier keeps its 6 GB |
| a9a16dc1, the backup's test, and c8d389d7, the hostile runtime | As strict. No assertion changed |

## Release 0.3.0

These ran on the final code, 08aadf0f, three or four at once, at load averages of 16 to 109.

| Run | Result |
|---|---|
| long, seed 71933 | All 43 held |
| region, seed 45821, all scenes | All 30 held |
| tenants, seed 26459 | All 35 held |
| short, seed 88397 | 45 held, and one needs a longer run |
| calm | 19 held. `check_network.py` was left out, as it names the clouds' metadata addresses |

Of the 186 scripts that reproduce earlier bugs, 76 held, at 7330e2e8 or f93983df. Two more broke as we deleted their program.
`node_output_given_to_next_invoke` failed at f93983df, in its case for `console.log`. That is not explained, though it held twice on the final code. The rest were cut short or not run.

### A lighter soak

The full soak (3e718d95, seed 68143) was **stopped** after three minutes, as it took the load average to 150. The same seed then ran for an hour with **a fifth of the calls** and fewer hostile acts, but all its faults and deploys,
and with a raised CPU weight. The load average was 18 to 586. It had 346,649 calls and 1,592 faults, and the recorder was at most 0.11 s behind. It does not replace [the full one](#an-hours-soak).

**2 of 46 broke.** `nothing_leaks`: a control node had grown by 133 MB, where 128 are allowed. `nodes_recover`, six times: the four that we read were Garage's repairs of an emptied node, and the last did not finish in eight minutes.

| The least in five minutes | At 25 min | 35 | 45 | 60 | Idle again |
|---|---|---|---|---|---|
| A control node's MB | 90 | 103 | 120 | 136 | **150** |
| A worker's MB | 28 | 35 | 39 | 41 | 42 |
| A front-end's MB | 53 | 58 | 63 | 67 | 69 |
| A dispatcher's MB | 18 | 19 | 21 | 26 | 25 |
| A control node's descriptors | 87 | 84 | 99 | 82 | 92 |
| A worker's descriptors | 93 | 483 | 666 | 678 | 142 |
| A worker's cgroups | 203 | 143 | 223 | 193 | 42 |
| A worker's disk, MB | 9 | 15 | 21 | 29 | 38 |

Control grew by over 1 MB a minute to the end. Its caches may hold 160 MB, but we did not look whether they are the cause. Placement, etcd and NATS were level. The worker's disk follows the run's 1,500 new functions.

### Starved

| Commit | Run of the short audit | Load average | Result |
|---|---|---|---|
| 50562826 | Seed 51277, beside builds and tests | 54–318 | **5 of 46 broken** |
| 6fd8650c | Seed 1, 100 s, likewise | 38–362 | **5 of 46 broken** |
| 6fd8650c | The same again | 109–161 | **Stopped** after two minutes, to free the machine |
| 9349ecc2 | Seed 37409, 150 s, with a quota of three cores for the first 160 s | 54–333 | **7 of 46 broken,** and four not tried. We expected the quota to keep the load low, wrongly |
| 9349ecc2 | Seed 29581, only events, with the witness stopped for 5.5 s three times | 43–51 | `attempts_are_not_wasted` broke, as intended. So did two checks whose load was left out |

The three whole records have 172,296 calls. **Every break in them is slowness, and none a wrong answer.**

| Broken | Count | What the records show |
|---|---|---|
| `answered_in_time` | 4,093 | Answers up to 24 s late. The checks of their truth held |
| `stores_and_routine_fail_nothing`, `lost_hosts_are_retried` | 23,505 | Nearly all got 503 or `OutcomeUnknown`. No refused invoke had begun |
| `events_are_accepted` | 530 | 503. All 23,271 accepted events ran |
| `service_goes_on` | 21 | Gaps of over 10 s |
| `nodes_recover` | 3 | A slow repair of Garage, an etcd member that was not ready in its minute, and a move that was refused |
| `hostile_tenants_did_their_worst` | 4 | Acts that could not be carried out |

In each, every function afterwards ran and filled its limit.

**Why buyers get `OutOfCapacityException`.** Under the quota 4,325 calls did, 1,844 of them buyers. The workers counted 45,262 refusals for lack of room, and evicted nothing for memory. A worker refuses
a start that would queue for a third of its timeout, and a caller gives up at the third refusal. So our earlier guess, silent hosts, is not needed. The record of the 2,500 buyers [below](#while-it-was-being-built) is gone, so this is an inference for that run.

**Starvation feeds itself.** The guards killed all of a worker's sandboxes 66 times in that run, because a starved worker had not ended a run with its lease. Its templates die too, and are built again.

**Dead letters with fewer than three failures.** None of the three records' 216 was such, and the older record is gone. The stopped witness made 34. Handlers now report the time that they have left. Each of the 34 had two failures and
one run that began with 3.998 s or more. The witness held 32 of those past their deadlines, and released two with less time than their next sleep. So those were real timeouts, rightly counted.

**The short audit is not in `make test`.** Both runs that were meant to show that it is steady broke, on a full machine. Its place would be pytest's last test, since that spends its last two minutes on one test.

### Checks made strict again

| Check | Now |
|---|---|
| `nothing_leaks`, `nothing_creeps` | Every descriptor counts, and a sandbox in use is allowed three, as in 0.1.0 |
| `nothing_leaks` | Standby templates had loosened it unnoticed. A worker began with 238 cgroups and ended with 30, so it could have leaked 240. Each populated cgroup that has gone now counts against cgroups and descriptors |
| `nothing_leaks`, for NATS | Still 128 MB, but [after up to 400 s](bugs/idle_nats_holds_too_much_memory.md) |
| `retries_wait` | P33 counts the wait from the failure. A run that times out while the witness is behind fails before its stamp, so 0.1.0's check [was wrong](#a-retry-that-came-early) there. 0.2.0's excused any run of 3 s. Now the handler's own deadline must have passed, and the wait counts from it. The four records above pass 0.1.0's form too |
| `only_a_lapsed_run_is_destroyed` | Still weaker. A host can't both keep its runs without an owner and end them for P84 |

## Release 0.2.0

### On the final code

These ran at 43a5edb2, after the last fix, built without link-time optimization. The first four began together, and the calm one when the short one had ended.

| Run | Load average | Result |
|---|---|---|
| long, seed 77419 | 9–184 | All 43 held, and each noticed its plant |
| region, seed 64109, all scenes | 7–184 | All 30 held |
| tenants, seed 19853 | 9–184 | All 35 held |
| short, seed 41263 | 9–184 | **2 of 46 broken,** with the witness up to 3.3 s behind. Two of 70,576 answers came up to 1.1 s after their timeout, where 1 s is allowed. Garage took over 120 s to repair an emptied node. One check needs a longer run |
| calm | 35–72 | All 20 held. The clouds' metadata addresses were left out of this run's closed addresses |
| short, seed 90583, on five cores that each had a busy loop for the first 260 s | 6–395 | **8 of 46 broken,** and two not tried. See below |

In that starved run the recorder was up to 49 s behind, and under a quarter of the synchronous calls succeeded. 1,064 answers were late, 83 second runs failed, 15 events were refused, tenants went unserved
for over ten seconds 11 times, Garage repaired slowly, and one hostile act was not carried out. Six events that were meant to fail became dead letters with fewer than three failures heard. Their handlers probably timed out
while waiting for the witness, as [before](#a-retry-that-came-early). No result was wrong, no limit was passed and nothing was lost. Afterwards every function ran, and those that were rushed filled their limits.

Of the 193 scripts that reproduce earlier bugs, 185 held: 99 at 43a5edb2, 79 at 29da862d and 7 at 8221a4b4. [`long_calls_outlast_the_freeze`](bugs/long_calls_outlast_the_freeze.md) still shows.
Seven were not run. Five need code or logs to be in NATS, and `test_bucket.py` and `test_log_store.py` take their place. Two are the forerunners of the long and calm audits.

### While it was being built

The first four ran beside one or two of the others.

| Commit | Run | Load average | Result |
|---|---|---|---|
| e9c0801 | long, seed 48611, on a shared folder | 26–242 | All 43 held |
| e9c0801 | region, seed 70951, `bucket zones` | 27–236 | 29 held. Its witness hid the fence, as below |
| e9c0801 | short, seed 27093 | 48–94 | 45 held, and one needs a longer run |
| e9c0801 | calm | 10–46 | All 12 held |
| 75e5b9d, a branch near d5879ee | short, seed 81427 | 50–157 | **1 of 46 broken:** 18 invokes in 4 s got `OutcomeUnknown`, with the witness 4.3 s behind, as in [starvation](bugs/starved_machine_fails_invokes.md). One needs a longer run |
| 81d76f5, a branch | tenants, seed 5531 | 40–41 | Did not start, since that program had no schedules |
| The same | tenants, seed 5531, `clones usage` | 44–78 | 18 held. `imports_were_shared` rightly broke for all 12 functions: default clones were still off |
| 75aa5a1, a branch | tenants, seed 60913, all but `queues` | 38–305 | 27 held. `imports_were_shared` rightly broke for Node's five, whose default was still off |
| b9179fa, a branch | tenants, seed 17389 | 71–131 | 34 held. `imports_were_shared` broke for the same reason |
| The same | short, seed 39061 | 43–226 | **Cut short:** a starved Garage took over 120 s to refill an emptied node, so the checks of the end were not made. **2 others broken,** with the witness up to 3.8 s behind: 12 invokes got `OutcomeUnknown`, and 3 of 34 lines could not be read after 2 s. Such a repair still fails an audit, but no longer ends it |
| 6eafd0e | region, seed 92203 | 66–273 | All 30 held |
| 11b710c | tenants, seed 74419 | 76–436 | **1 of 35 broken:** four of Node's five imports were [not shared as reported](../README.md#known-issues). A clone took 586 ms of CPU for a loop that its template said was shared. Not fixed |
| 11b710c | region, seed 28871 | 178–303 | **Stopped** in its first scene, to free the machine. Without its end the record can't be judged |
| 11b710c | long, seed 56113 | 17–303 | All 43 held |
| 11b710c | short, seed 46817, beside that | 47–151 | **3 of 46 broken,** with the witness up to 3.6 s behind: 171 invokes and 6 second runs failed, and 2 answers came 1.2 s late. Nothing was lost or wrong. See below |

In that last run's first two sales, 1,607 buyers got `OutOfCapacityException` and 965 timed out. The short runs of 75e5b9d and b9179fa had no such refusal at higher loads,
though no other audit ran beside those. **Cold starts on a busy machine may have become worse,** and the cause is not known. A worker also twice logged `EINVAL` from
writing a sandbox's `cpu.cfs_quota_us`.

### On a quiet machine

Each ran alone on 32 cores, at 25d882e5, which lacks only the last change to grants.

| Run | Result |
|---|---|
| short, seed 46817, 200 s | **1 of 46 broken:** `logs_outlast_a_store`, in 1 of 37 reads. A line was not there 3 s after its run, and it is not known whether it came later. 192 calls timed out, deliberate overruns included. The tally did not tell refusals for capacity from other 503s |
| tenants, seed 73529 | **1 of 35 broken:** `imports_were_shared`, 4 of 12. The first is Node's known issue, and the others were not seen |
| region, seed 81463, `zones` | 27 held, and 3 belong to other scenes |

### Before the last fixes

| Commit | Run | Load average | Result |
|---|---|---|---|
| 29da862d | short, seed 30817 | 4–24 | 45 held, and one needs a longer run |
| 29da862d | region, seed 30818, `zones upgrades`, beside that | 4–24 | 28 held, and 2 belong to the other scene |
| 29da862d | short, seed 52207, for an hour, on 12 cores that the tests and builds shared | 34–831 | **Stopped** after 19 minutes, to free those cores. See below |
| 29da862d | short, seed 83561, for an hour | 38–377 | **7 of 46 broken.** Nothing was lost, and no result was wrong. See [below](#an-hours-soak) |

The stopped run has 455,646 calls and 345 faults, with the recorder up to 17 s behind. Without its end, events and leaks can't be judged, nor the 177 runs whose calls were
still open. No other result was wrong, and no limit was passed. **Eight other checks broke:** 2,259 answers were late, 7,193 invokes and 98 second runs failed, all service stopped once for 12 s,
two alias moves and a log line were late, a worker's cgroups crept, and two retries came up to 0.2 s early, after runs that had waited over 3 s for the witness.
When the other work paused, failures fell to their usual rate within a minute.

30,774 calls got `OutOfCapacityException`, with a median of 352 calls under way on 1,600 seats, and 70% of them while no worker had a fault. Our guess is that starved hosts count as silent.

### An hour's soak

It had 1,518,151 calls and 1,348 faults, with the recorder up to 15 s behind. Six checks broke as they do in starvation: 1,044 answers were late, 3,569 invokes and 42 second runs failed, two reads
lacked a new log line, one retry came 0.2 s early after a timeout, and Garage twice took over 120 s to repair. **The seventh was `nothing_leaks`,** for memory.

| The least in five minutes | At 25 min | 35 | 45 | 60 |
|---|---|---|---|---|
| A control node's MB | 105 | 149 | 175 | **210** |
| A worker's MB | 157 | 204 | 206 | **263** |
| A front-end's MB | 78 | 96 | 105 | 112 |
| A dispatcher's MB | 71 | 73 | 76 | 79 |
| A control node's descriptors | 87 | 85 | 93 | 80 |
| A worker's cgroups | 915 | 1,032 | 572 | 1,147 |
| A worker's disk, MB | 11 | 16 | 22 | 31 |

Placement, etcd and NATS were level. The worker's cgroups followed the machine's load, and went once it was idle. Its disk grows with the run's 1,300 new functions, within `code_cache_mb`.

**Control leaked.** We first blamed the cache of log indexes, but that is far too small. The heap held 6,700 S3 response headers, from all through the process's life. The cache of usage counted each
object's length, often 500 bytes, but kept the whole buffer that it had been read into. cc4f34b0 fixed that, but no soak has run since. The worker's growth
was [the allocator's](allocator.md).

Logs made about 15 objects a second. Garage's second emptied node had not refilled after 16 minutes, which ended the bucket's faults after 21. With eight resync workers and no
tranquility, its last 8,500 blocks took about a minute. That failure would have skipped the run's last steps, so a script made the same calls before the cluster was stopped. The audit now goes on by itself.

### Bugs planted in the program

| Plant | Seed | Broke |
|---|---|---|
| A failed write of code is taken for a success | 3307 | 16 of 60 deploys, and 15 of 235 functions at the end |
| Every tenant is given one tenant's networks | 3307 | 2,357 of 7,599 attempts reached a closed address, and 868 of 2,241 missed an open one |
| Leases never lapse on a host | 3307 | **Nothing.** The witness had a private address, and a worker kills sandboxes that are connected to one after 22 s without an owner |
| The same, with the witness at a public address | 3307 | 21 starts over a limit, and 13 runs past the fence |
| A failed write of a log segment is taken for a success | 3307 | Nothing, and no line was lost: the check of the claim that follows the write fails too |

The other two workloads still have a private witness, but no run of over 6 s. In a paused zone the guard kills every sandbox after about 4 s, when the first
short lease ends, so only a cut tries the 20 s fence.

The tenants' audit has its violations planted only in records. No bug was planted in the program for it.

Nothing from outside checked container images, sealing, backups or a tenant's reused name, so the calm audit got eight checks. Each of these, planted alone at 29da862d, failed its check:

| Plant | Showed as |
|---|---|
| Pulled images are shared between tenants by digest | A rival ran the vault's image, by serving a copy of its manifest |
| A stored image is reused from any repository | So did a limited key |
| A limited key may use the login for any repository | It deployed another function's image |
| A layer's digest is not checked | A forged layer ran |
| A tag is resolved only once | The second deploy ran the first image |
| A file is also written at its absolute path | It appeared on the machine |
| Records are logged before they are sealed | A node's log held a secret |
| A backup leaves out history | The restored counts differed |
| All tenants have one log ID | A new tenant read a deleted one's lines |

The check of backups at first missed a real bug, which was found by following the manual: a restore lost the grants of domains. It now asks for those too, and fails at 29da862d.

### A retry that came early

`retries_wait` once broke on a starved machine whose recorder was 57 s behind. That record was not kept. A run with only events, no faults, and a witness that
stood still for 5.5 s three times (e9c0801, seed 8121) broke it for 3 of 152 retries. In one, the handler began at 0 s and said "failed" at 0.3 s. It waited for the witness, and timed out
at 4 s. The witness stamped that line at 5.8 s, and the retry began at 6 s, after its full wait of 2 s. **The check was wrong.**

If a run may have timed out before the witness read its last line, the wait is now counted from when the kernel received that line. All other runs are judged as before, and
the same record then holds. A starved dispatcher that loses its shard can also repeat a run early, as documented. Without the first record that can't be ruled out.
The stalled run also broke `attempts_are_not_wasted`, since its handlers really timed out. That check is unchanged.

In 0.4.0 `retries_wait` has 0.1.0's form again, as has `nothing_leaks` for NATS. A witness that stalls for a whole timeout breaks the audit anyway, so the exception bought little.
The wait after a real timeout is tested by the handler's own clock, in `tests/test_event_repeats.py`.

### Checks that had been eased

| Change | Now |
|---|---|
| The long audit's cut from the stores no longer kept a worker from code | It runs on Garage, and the cut includes that |
| Its check of logs still excused lost NATS disks, which no longer hold logs | That excuse is gone |
| No calm check tried to open the link-local range, or showed that NATS answers a role that may ask | Both do again |
| The checks of descriptors allow four for each sandbox in use, not three, and one open copy of each live cgroup's figures | Kept. The worker holds those by design, and a second copy or a removed cgroup's still counts. No other check of e917dc1 is lost or eased, but those listed here and `retries_wait` |
| Control's port admits workers and control nodes | As documented. Only `tests/test_log_links.py` checks what they can do there |
| After two failed runs, the audit waits for Garage to heal, and shortens its timeouts | Kept in part: [see below](#two-checks-that-stay-eased) |
| `test_network.py` waits 5 s for a withdrawal that races a move | It gave 60 s more before it asked for the refusal, which is now due at the documented 5 s |
| `only_a_lapsed_run_is_destroyed` lets a run of 40 s die | Weaker than in 0.1.0, and as strict as P49. It requires that a run of 19.9 s and idle sandboxes survive |
| `a_stopped_worker_keeps_a_slot` pauses later, and `stay-in-the-spread` has another mutant | As strict. `a_paused_worker_is_fenced` has the early pause. These three were judged by reading |
| The simulation's judge excuses a sandbox that an owner stops as surplus | It was looser than P134, and [now counts for itself](booked-capacity.md#surplus-sandboxes) |

A paused Garage node once [broke `logs_outlast_a_store`](bucket.md#figures). Reads now [wait for late lines](logs-in-the-bucket.md#late-lines), and the check is unchanged.

### Two checks that stay eased

**Garage's healing.** P89 says that data is as safe as the bucket. Garage confirms a write once two nodes have it, and reads from any two. If one node has missed a write and another's disk is then emptied, those two
answer that the object does not exist, and no client can know better. So with no repair just before and after an emptied disk, the old audit demanded more than the bucket gives. No repair is needed between a kill and a pause,
and that wait has been taken out again.

**Garage's timeouts** are settings of the store, which [the manual](../docs/bucket.md) gives to operators. With its defaults, one hung node can stall calls to the two others for minutes, so that no endpoint answers. The old audit
then measured an outage of the whole bucket, in which P89 lets new lines wait. None of the audit's own limits was changed.

**A run of 40 s with no owner.** In that story a host hears no owner for 30 s. It sees exactly the same when it is cut off with its zone, and then P84 gives its slots away within 25 s, and P3 needs its runs to have ended by then.
So the old check contradicts P84, and restoring it would need lost zones to hold their slots for up to 15 minutes again. [Freeing them without ending the runs was tried](bugs/vanished_host_holds_its_slots.md), and ran two under a limit of one.
Asking the surviving placement nodes would not help: without etcd they can't know that no other has become the owner.

### Promises that are narrower than in 0.1.0

| Promise | Change |
|---|---|
| P79 | A line survived a machine's loss after a tenth of a second. Now it does once it can be read: after 0.5 to 2 s, or after an outage of the bucket or of all control nodes |
| P49 | A partition that has no owner for 20 s now loses its runs |
| P3, P21 | Were broken by machines whose clocks stop, and now assume that clocks run. Nothing was fixed. For P3, a stop of 20 s is now enough, whatever the timeout |
| P7, P75 | A stopped front-end, and a seed that a function fetches, are no longer counted as bugs |
| P25 | An alias with 200 runs under way now moves gradually, within 8 s. No audit has so many on an alias |
| P27 | The words stand, but a deploy can get 503 while one node of the bucket hangs. One paused NATS server failed none |
| P69 | A bare 502 became one that holds nothing of the function's |
| P60, P68 | The words stand. Once a sandbox has used `/tmp`, its memory limit is sampled. Workers may now connect to control |

## Up to release 0.1.0

| Commit | Run | Load average | Result |
|---|---|---|---|
| 977df16 | `audit`, seed 36342 | 25–110 | 45 checks held, and one needs a longer run |
| 977df16 | The long audit's forerunner, seed 33381 | 19–93 | **3 of 41 broken:** P4, P9 and P11, and P12. All were then fixed. One check missed its planted violation, [by a fault of the plant](long-audit.md) |
| 977df16 | The calm checks' forerunner, and probes | 48–105 | Those checks held. The probes found **three new bugs,** since fixed |
| db9b594 | `audit`, seed 58313, 600 s | 32–111 | **1 broken:** five events got 503, because [an etcd member was ready too early](bugs/rejoined_etcd_is_ready_too_early.md). Since fixed |
| db9b594 | `audit-long`, seed 1 | 19–111 | All 43 held. At 7454c13 the same seed breaks 7 |
| db9b594 | `audit-calm` | 62–100 | All 12 held |
| f62f16b | `audit-long`, seed 90417 | 9–163 | All 43 held |
| e9f0d96 | `audit`, seed 7, 720 s | 9–113 | **1 of 46 broken:** [two idle NATS servers had grown by 132 and 138 MB](bugs/idle_nats_holds_too_much_memory.md), where 128 are allowed. Since fixed |
| e9f0d96 | `audit`, seed 58313, 600 s | 13–113 | **1 broken:** the same, in one server. 44 held, and one needs a longer run |
| e9f0d96 | `audit-long`, seeds 2 and 3 | 13–113 | All 43 held in each |
| e9f0d96 | `audit-calm` | 13–113 | All 12 held |
| bc9a960 | `audit-long`, seed 1 | 6–269 | **1 of 43 broken:** two alias moves took 7.7 and 4.8 s, while both stores seemed to wait for the shared disk |
| bc9a960 | `audit-long`, seed 90417 | 31–240 | All 43 held |
| bc9a960 | `audit`, seed 70233, 600 s | 47–293 | **5 of 46 broken:** three by [starvation](bugs/starved_machine_fails_invokes.md). An emptied store took over 60 s to refill. NATS's memory and a worker's cgroups had grown, both since fixed |
| bc9a960 | `audit-calm`, and probes | 60–125 | All 12 held. The probes found **six new bugs** in clones, logs and commands, of which two are open |
| e65098b | `audit`, seed 7, 720 s | 15–277 | **3 of 46 broken,** all in one minute of [starvation](bugs/starved_machine_fails_invokes.md). Nothing leaked, and the stores were refilled in time |
| e65098b | `audit`, seed 58313, 600 s | 5–156 | 45 checks held, and one needs a longer run |
| e65098b | `audit-calm` | 3–5 | All 12 held |
| 6816c4d | `audit`, seed 7, 720 s | 3–13 | All 46 held |
| 6816c4d | `audit`, seed 70233, 600 s | 7–156 | **1 of 46 broken:** [a stream that a cut had held up was said to have timed out](bugs/stalled_link_times_out_stream.md). Since fixed. One check needs a longer run |
| 6816c4d | `audit-long`, seed 62477, and probes | 22–158 | All 43 held. The probes found that [small disks stayed full](bugs/finished_events_keep_disks_full.md), since fixed |
| 734fd3b | `audit`, seeds 7, 58313 and 70233, all at once and beside a long one | 31–276 | **4, 5 and 5 of 46 broken:** late answers and failed invokes, with the recorders up to 7 s behind, as in [starvation](bugs/starved_machine_fails_invokes.md). And [cgroups piled up, and restarts took over a minute](bugs/cgroup_backlog_delays_restart.md). Nothing was lost, and no result was wrong |
| 734fd3b | `audit-long`, seed 90417, beside those | 35–276 | All 43 held |
| 734fd3b | `audit-calm` | 19–107 | All 12 held |
| 734fd3b | `audit-long`, seeds 1, 2 and 3 | 13–132 | All 43 held in each |
| 734fd3b | `audit`, seed 70233, 600 s, beside those. Started by an author of the code | 13–132 | 45 checks held, and one needs a longer run. It does not replace the failed run |
| 61bd15d | `audit`, seed 7, 720 s | 5–22 | All 46 held |
| 61bd15d | `audit`, seeds 58313 and 77141, 600 s, each beside a long one and builds on 20 cores | 7–321 | **5 of 46 broken in each,** with the recorders up to 19 s behind, as in [starvation](bugs/starved_machine_fails_invokes.md). Nothing was lost, and no result was wrong |
| 61bd15d | `audit-long`, seed 41927, beside the first | 7–288 | **3 of 43 broken:** two since [a cold start waited on a worker without stores](bugs/cold_start_waits_on_worker_without_stores.md), which is fixed, and one by [a fault of the check](long-audit.md#a-check-that-was-wrong) |
| 61bd15d | `audit-long`, seed 26683, beside the second | 55–321 | All 43 held |
| 61bd15d | `audit-calm`, and probes | 51–101 | All 12 held. The probes found **four new bugs** in nodes that were cut off or restarted. Three are fixed, and one in part |
| 239db38 | `audit`, seed 58313, 600 s, and seed 7, 720 s, each beside three long ones | 5–65 | All 46 held in each |
| 239db38 | `audit-long`, seeds 1, 2, 3, 90417, 41927 and 26647 | 5–65 | All 43 held in each |
| 239db38 | `audit-calm` | 31–40 | All 12 held |

## A record of 2f9e8eed

A model that had written none of the product recorded 61,347 calls under 141 faults, with seeds 9101 to 9105: clocks that differ and step, slow links, two faults at once, and zones.
Its 64 checks reached 144 of the 334 listed promises, many only in part, and each caught a planted violation. No accepted event was lost, no limit was passed, and no sandbox was shared.

It is not a clean run. The machine's load reached 328, its harness failed to apply six faults, and it changed four checks after they failed: deadlines count from the end of the TLS handshake,
a slowed front-end's timing is not judged, nor is the time left under a skewed clock, and a signature for S3 must get 400. Two late streams, four late deadlines and one 503, all under that load, were not traced.
Six more clusters, each aimed at one lead, gave four bugs.

The project's own audit allows an answer 1 s past its timeout, for its Python clients' delays. It did so in 0.1.0 too, so that was never eased.

## A record at 29afbeca

A model that had written no product code made 11 runs, with seeds 901 to 911: 100,603 invokes and 209 faults. Its 70 checks and probes reached 188 of the 334 listed promises, many in one clause only, and each check caught a planted fault.
None found a lost event, change or readable log line, a passed limit, a stale version or a false success. Every run broke at least one check. The bugs were [a new domain](bugs/granted_domain_is_taken_for_the_api.md),
[a dead connection](bugs/change_waits_on_a_dead_connection.md), [large headers](bugs/large_headers_are_accepted.md), [a false notice](bugs/old_disk_logs_a_death.md) and [a hidden error](bugs/own_error_is_hidden_on_a_full_worker.md).
Two runs were starved, at a load over 170, and their 11 and 14 broken checks were not traced; in one, a function was billed 11 invokes for 10 witnessed runs. Between runs the checker was changed to excuse slow readers and refusals after a `GOAWAY`.
Queues, images, upgrades and backups were not part of it.

## A record at ebcccfbf

Another such model made 9 runs, with seeds 1001 to 1009: 98,472 invokes and 372 faults, among them 120 brief stalls of workers, 30 overlapping alias moves, and six cuts or pauses of over a minute.
Its 85 checks reached 211 of the 334 promises, many in one clause only, and each caught a planted fault. None found lost data, a passed limit, a stale version, a false success or a double count.
Six runs broke a check. The bugs were [a URL's 503](bugs/url_503_was_not_logged_or_counted.md), and two on [a worker that is starved and full](bugs/starved_machine_fails_invokes.md). Seed 1009, at a load of 100, broke 11 checks, of which four were not traced.
The rest were known issues, or faults of the checker, which its author mended between runs. A second model found three of those excuses too wide, and they were narrowed before the next record.

| Not reached | Why |
|---|---|
| Scale and speed | It had eight cores |
| Backups, upgrades, the operator's commands, real brokers, `deploy`, the console, images and Java | Other models tested those, with no such record |
| Full quotas and disks, and 14 others | No check was written |

## The scripts of earlier bugs

227 scripts ran once each, 39 on 29afbeca or soon after and the rest on ebcccfbf or 0db94077, and **220 held. None showed its bug.** Seven could not set their scenes:

| Script | Why |
|---|---|
| `down_kills_runs_and_stops_nothing`, `logs_follow_skips_late_lines`, `faults_under_load`, `lost_zone_caps_every_tenant` | They already could not at 0.3.0 |
| `repaired_log_is_cut_at_next_restart`, `running_store_drops_events_unnoticed` | They look for an event's text in the stores' files, where it is now sealed. The project's own tests of damage find it by what is not |
| `older_release_restores_newer_backup_wrongly` | It needs a build of 0.2.0. With 0.3.0 in its place it held |

`unchecked_promises` and the calm audit's `check_network.py` were left out, since they name the clouds' metadata addresses.

## The audits at ebcccfbf

| Run, seed 40101 | Load | Result |
|---|---|---|
| long | 53 to 65 | All 43 held |
| tenants | 45 to 56 | **1 of 35 broken:** `imports_were_shared`, for four Node functions |

Those four computed between a use of `process` and their first effect, which clones [now repeat](bugs/small_differences_of_clones.md). So the audit's other checks had met no shared computing there.
Its import now computes first. **That is an easier workload,** though no check changed. Two models that had not made the change agreed that no promise was broken, and that the cost should be [on record](costs-of-fixes.md#at-the-end).
One of them also agreed with the two checks that stay eased, above.

## After the last fix

These ran on a lightly optimized build of 5cd45507, beside each other, a build, an upgrade and the scripts. That starved the first of them. **None of the broken checks was traced.**

The record had seeds 1101 to 1105: 60,376 calls and 118 faults. Its 85 checks reached 214 of the 334 promises, and each caught a planted fault.
None found lost data, a passed limit, a stale version, a false success or a second run. 13 checks broke.

| Seed | Load, up to | Broken |
|---|---|---|
| 1101 | 95 | One late answer of 9,819 |
| 1102 | 191 | **173 of 6,980 runs began late (P12).** Late answers of a paused front-end, 14 slow changes, and 3 failures that were not logged |
| 1103 | 45 | One late change of owner, and two idle sandboxes that stayed |
| 1104, a worker at its memory limit | | Six checks: 8 neighbours' invokes failed, 12 events had extra attempts, 2 were short of time, 4 figures of usage differed, and 12 refusals were late |
| 1105, full seats | | None |

| Audit, seed 40102 | Result |
|---|---|
| tenants | All 35 held |
| short, as the load passed 100 | **5 broken:** answers up to 4 s late, 7,282 failed invokes, 35 missing second runs, and Garage's slow repair. 41 held |

Of 112 scripts of this release's bugs, 107 held. Four use plain HTTP to another machine, which is now refused, and one needs a build of 0.2.0.
