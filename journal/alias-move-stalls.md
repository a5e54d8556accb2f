# Why an alias move's worst five seconds vary so much

**The decision.** A move's spares get half of the start permits, and the shift's leases order those that are still missing. A worker [offers only the seats that its files hold](open-files.md), and evicts nothing for files.
[The move now meets its 75 ms](#with-both-fixes). **Two sales at once no longer always fit under 20,000 open files.**

The first figures are from `onsale --checkout python --snapstart --seed 1` with tracing (the branch `sales-probe5`), on a quiet 32-core virtual machine with 20,000 open files.
Times are in ms, and **each is one run.** To save time there were no idle checkouts, and runs lasted at most 4 s, not 20. No run had a violation.

## The move

Its worst p99 had been 28, 445 and 1,169. We blamed the pacing of prewarms, and **that guess explains only the smaller part.**
With `--variant alias-move --stretch 0.8`, the move begins at second 0, traffic shifts from 3 to 7, and the alias is rolled back at 8. No buyer failed.

| Option | Sandboxes started in the first 4 s; later in the shift | p99 from second 0; 5; 10 | Bystanders' p99 | Most open files |
|---|---|---|---|---|
| As it is | 1,168; 956 | 24; 95; **641** | 341, and **two failed** | 20,000 |
| The checkout has no mailboxes | 1,214; 1,197 | 23; 56; **220** | 56 | 17,368 |
| A move's spares get half of the permits, and the shift's leases order the rest | 1,905; 171 | 27; 28; **266** | 85 | 20,000 |
| Both | 2,246; 0 | 24; 27; **212** | 33 | 18,995 |
| No mailboxes, the shift's leases order the rest, and the owner queues as many starts as there are idle sandboxes | 2,138; 88 | 20; 28; **431** | 259 | 18,162 |

1. **Pacing slows the prewarm.** A worker gives spares permits in proportion to those that are missing, but for a move the owner orders only 60 at a time, so they look like a ramp's last few.
   Control stops asking after 3 s, and nobody orders the rest. The third option cures that.
2. **The worst window comes after the rollback, and bystanders share it.** The slowest buyers wait 60 to 350 for a lease and 105 to 215 in the runtime, and under 1 for a start. So the whole machine stalls.
   Most likely `evict_beyond` is the cause. It allows about 3,900 sandboxes under this limit, and spares a version that has a run. When the left version's last run ends, at about second 12 here, it kills hundreds at once.
   With runs of up to 20 s, that moment may fall before or after the sale's end, which would explain the spread. **This is from reading:** the kills were not traced. The branch `sales-alias-move` paces them. That was never timed, and `evict_beyond` is gone.
3. **Both versions together use up the open files,** and the worker then fails thousands of readings of cgroups. Two sales at once did too.

**The roofline.** A quarter of the shift's buyers are a sandbox's first, so the p99 can't be far below a first invoke's. The 27 of the fourth option is about twice the same run's ramp.

With the third option, a primed sale had a p99 of 9.5 in its ramp and 10 in its hold, and its bystanders 6.4 against a quiet 4.4. The hostile sale had 43 and 44, and two sales 42 and 28. Nobody failed.
The option should hardly touch those sales, so the primed one's gain over earlier runs is probably pacing's.

## With both fixes

These runs have the lab's whole workload and no tracing: `onsale --checkout python --snapstart --variant alias-move --stretch 0.8`. The machine was of the same kind, with its memory touched beforehand.
They ran in this order, from the branch `sales-probe7`. None had a violation, failed a bystander or ran out of files.

| Build | Seed | The worst five seconds | p99 from second 0; 5; 10 | In the ramp | Bystanders' p99: quiet, in the sale | Buyers who failed | Stolen, s |
|---|---|---|---|---|---|---|---|
| Both fixes | 1 | **29** | 24; 29; 17 | 17 | 4.3, 11 | 0 | 6 |
| Only the seats | 1 | 60 | 25; 60; 17 | 16 | 4.6, 13 | 0 | 5 |
| Both | 2 | **47** | 26; 28; 12 | 42 | 3.9, 19 | 0 | 0 |
| Only the seats | 2 | 47 | 23; 47; 10 | 12 | 3.9, 9.5 | 0 | 0 |
| Both | 3 | **29** | 29; 29; 14 | 13 | 3.8, 14 | 0 | 6 |
| e917dc1 | 1 | Infinite | | 27 | 5.0, 8.5 | 37% | 5 |

- **The seats alone** end the stall after the rollback, which had been 212 to 641. That fits the guess about `evict_beyond`.
- **The spares alone** halve the shift's p99. The hold's slowest buyers had waited about 25 for a queue and a start, and now wait under 1. What is left is the handler's first invoke, 18 to 23, which is the roofline.
- **The ramp of 42 is not explained.** Its slowest buyers waited for no start, and bystanders were slow with them. By reading, neither new rule acts late in a ramp, but runs that begin there end during the move's prewarm.

There was no time for a third run with only the seats, or for more of e917dc1. The plain, primed, hostile and step sales were not run again, so the ramps above are the only check that a plain sale is no slower.

**Two sales at once failed 0.58% of their buyers** in their one run, with 503 for want of room. The ramp's p99 was 86, 10 s were stolen, and no bystander failed.
The worker had 16,710 files open, so by arithmetic all of the 5,280 seats that 20,000 files allow were taken. The sales used 4,389 of them. Earlier builds ran out of files there, but failed no buyer.
No machine with a higher limit was at hand.

## A machine's first sale, again

A process held the free memory that had been touched before, so the sale got only pages that the host had yet to back. The first touch of such a page took 12 µs, against 1.5, and 26 to 30 µs when 26 processes did so at once.

| With `--stretch 0.3` | p99: ramp, hold | The hold's slowest buyers: handler, start | Bystanders' p99 | Stolen, s |
|---|---|---|---|---|
| [Before spares were paced](cpu-quotas.md#a-machines-first-sale), on another machine | 149, 255 | | | |
| As it is | **59, 166** | 138, 28 | 30 | 16 |
| Twice the spares | 43, 52 | 30, under 1 | 22 | 26 |

Each is one run, and nobody failed. The ramp meets its 100, and the hold does not.
**Twice the spares was not kept.** Most of its gain is in the handler, where the host's speed also shows, so one run can't credit the option. Its cost to other sales was not measured, and they would need more seats.

**The roofline.** The run took 26 GB, nearly all in the ramp. At 12 to 28 µs a page that is 8 to 19 cores, and the sale did keep about 13 more busy than one on touched memory.
Only touching memory beforehand removes that. It helps only where the host backs memory lazily, and there it would take all of the machine's for good, so the worker still does not.

## The earlier prototypes, ranked

These had [never run on a quiet machine](starts-made-ahead.md#built-but-not-settled). The step is primed and lasts 2.5 s. The hostile sale has default settings, and [36% of each core stalled](slow-cores.md).

| Option | The step's p99 | Buyers who failed in the hostile sale; a stall's mean length |
|---|---|---|
| As it is | 663, 813 | Not run |
| Six forks and exits for each clone, not nine | 584; without mailboxes 723 | 40%; 5.4 |
| One thread makes every cgroup and every move | 717 | With six forks: 66%; 6.1 |
| Two moves that write-lock, and a shared CPU cgroup | 653 | With six forks: 27%; 4.5 |

**None was kept.** The unchanged step's two runs differ by more than any option gains on the better one. The stalls' lengths differed too, and failures follow them, so the last column shows only that none is a cure.
A clone still spends half of its start or more in the queue for its cgroups. [The step's roofline](starts-made-ahead.md#a-primed-step) stands.

At most two prewarms at once while most spares are ready, with no mailboxes, gave the primed sale 11 and its bystanders 7.2. That is no gain.
