# Where the time goes

**The question.** In the sale of 20,000, how far is a buyer's wait from what the hardware allows, and what do the machines do meanwhile?
One machine holds a tenth of that sale, and has no network between its roles, so only many can answer.

## The method

The layout was [as before](many-machines.md#the-sale): 60 virtual AMD EPYC machines with 440 cores, of which 45 workers had eight each, and real sandboxes. The bucket was one Garage node.
Software tunnels joined the machines, and other guests took part of their CPU (*steal*). Processors can differ by a factor of two. The lab was built with the `quick` profile.

```sh
python3 scripts/sample_machine.py --seconds 560 --metrics URL --process node=PID --process tunnel=PID >ROLE-NUMBER.jsonl    # on each machine
lanternfish-lab run onsale --checkout python --scale 1 --stretch 0.6 --sales 3 --then node,node --generators 2 --threads 3 \
    --cluster my-cluster/cluster.json --timings sale.csv
python3 scripts/time_split.py sale.1.csv SAMPLES
```

**The limit** is three round trips, for the client, the lease and the run, plus the handler's own CPU. A round trip between calm machines took 3 ms.
A typical buyer finds a used sandbox: 9 + 2.5 ms in Python, and 9 + 3 in Node. A fifth of the buyers are their sandbox's first, so the p99's limit has a first run's CPU: 9 + 5.5, and 9 + 12.
A start can be made ahead, so it adds no wait while cores are free, and half of them were.

## Release 0.4.0

The five sales ran in this order, and every one is listed. All figures are for the ten-second ramp, with 100,000 buyers and 20,000 starts. Nobody failed, and 1.9 million invokes had no violation.

| | Python 1 | Python 2 | Python 3 | Node 1 | Node 2 |
|---|---|---|---|---|---|
| **The wait's p50, ms; the limit is 12** | **41** | **71** | **49** | **36** | **61** |
| Its p90 | 709 | 156 | 80 | 114 | 151 |
| **Its p99; the limit is 15 in Python and 21 in Node** | **1,293** | **344** | **128** | **299** | **416** |
| *Each stage in ms: the middle tenth of buyers; the slowest 1%* | | | | | |
| The generator, and the way to a front-end and back | 5; **1,394** | 9; **340** | 10; 21 | 6; 26 | 11; 17 |
| In the front-end | 0; 1 | 0; 0 | 0; 0 | 0; 4 | 0; 0 |
| The lease | **16**; 26 | **47**; 47 | **28**; **55** | **14**; 56 | **25**; 45 |
| The way to the worker and back | 8; 11 | 6; 7 | 5; 18 | 5; 33 | 9; 22 |
| The worker's queue, the code and the start | 0; 6 | 0; 0 | 0; 0 | 0; 111 | 0; 12 |
| The runtime and the handler | 13; 29 | 10; 27 | 7; **64** | 12; **305** | 18; **485** |
| *When half of the workers, 90% and the last had done it, in s* | | | | | |
| Fetched the code | Before the sale | The same | The same | The same | The same |
| Started one sandbox | 0.2, 0.5, 1.0 | 0.4, 1.1, 1.4 | 0.4, 0.6, 1.1 | 0.5, 1.2, 1.5 | 0.8, 0.8, 1.1 |
| Started a hundred | 2.5, 3.0, 4.2 | 2.6, 3.1, 3.6 | 2.9, 3.4, 4.6 | 3.0, 3.2, 4.7 | 3.1, 3.6, 6.1 |
| Their mean start, in ms | 47, 76, 143 | 45, 98, 135 | 58, 115, 184 | 42, 114, 276 | 63, 145, 196 |
| *Workers' cores, in %: the median worker; the 90th percentile* | | | | | |
| Computing | 42; 46 | 42; 46 | 48; 53 | 48; 55 | 50; 56 |
| Of that, the worker's own process | 5; 6 | 5; 6 | 6; 6 | 6; 6 | 6; 6 |
| Sending, in the tunnel | 1; 2 | 1; 1 | 1; 1 | 1; 1 | 1; 2 |
| Waiting for the disk | 0.1; 0.2 | 0.1; 0.2 | 0.1; 0.2 | 0.1; 0.2 | 0.1; 0.5 |
| Stolen | 4; 25 | 4; 38 | 3; 32 | 2; 31 | 11; 39 |
| Idle, waiting for leases | 51; 62 | 53; 59 | 43; 54 | 48; 57 | 36; 51 |
| The time in which some task waited for a core | 16; 29 | 13; 32 | 14; 37 | 21; 47 | 33; 54 |
| *Other machines' cores, in %* | | | | | |
| The owner: computing, sending, stolen | 42, 14, 2 | 26, 8, 48 | 34, 10, 30 | 42, 14, 4 | 39, 12, 10 |
| Front-ends, at most: computing, sending, stolen | 22, 9, 52 | 20, 9, 53 | 21, 9, 42 | 23, 10, 58 | 23, 9, 60 |
| Stolen from the worst generator | **87** | **70** | 49 | 26 | 49 |
| *Why the last were last* | | | | | |
| The correlation of a worker's mean start with its steal | 0.93 | 0.95 | 0.93 | 0.89 | 0.92 |
| Starts on the least used worker, and on the median | 307, 455 | 249, 452 | 215, 443 | 266, 446 | 184, 445 |

Machines were sampled four times a second, so times in seconds are that coarse. The load is open-loop, so all workers end together, and the phases are those of getting going.

**The typical buyer waits three to six times the limit, and the slowest 1% nine to twenty times,** leaving out the two sales whose generator was starved. Those measured the generator.
0.3.0 had [48 to 88 ms at p99](many-machines-0.3.0.md#the-sale) with at most 38% of steal. The two were not alternated, so this does not show how much of the difference is the code's.

### What it says to do

1. **The typical buyer mostly waits for the lease: a matter of coordination.** It took 14 to 16 ms even when the owner's machine was calm and its links' round trip 3 to 4. Since 0.4.0 an owner asks a witness before it answers,
   which is a second round trip. In those two sales the owner's process took 0.9 of a core, though that includes its polling. With 48% of steal the lease took 47 ms, and the partition stayed there beside two idle spares.
2. **The tail is slower machines that get too much work.** Workers that lose half of their CPU still got 40 to 70% of an equal share, while the median worker idled. Node's slowest buyers spent 300 to 490 ms in their sandboxes.
   Front-ends get equal shares whatever their delay: in three sales, one of six had 33 to 45% of the slowest buyers.
3. **No machine is busy.** Disk and sending are negligible on workers, and starts are off the path of all but Node's slowest buyers. Cheaper starts would save machines, and hardly any wait.

This took 62 core-hours.

## With admission

**The question.** Workers now [admit runs by their cores](admission.md), and report crowded or stolen ones. Does the full sale, which fits, still refuse nobody when some machines lose half of their CPU, and do those get less of it?

Two more clusters of that layout each ran 0.4.0 and the new build, with `--sales 2 --then node`, in opposite orders. The first build on a cluster meets memory that its virtual machines have never touched.
**Nobody was refused or failed in any of the twelve sales, but Node's got three to four times slower.**

| The ramp's p50 and p99, ms | Python 1 | Python 2 | Node | Node's first runs; sandboxes evicted |
|---|---|---|---|---|
| Cluster 1, first: admission | 39, 136 | 31, 108 | 84, **843** | 26,500; 19,000 |
| Then 0.4.0 | 35, 99 | 37, 102 | 48, 273 | 22,400; 135 |
| Cluster 2, first: 0.4.0 | 22, 110 | 95, 395 | 34, 201 | 21,300; not read |
| Then admission, with fewer starts to dodge queues | 31, 191 | 73, 249 | 49, **848** | 26,800; 13,000 |

| The two Node sales with admission | Cluster 1 | Cluster 2 |
|---|---|---|
| In the worker's queue, ms: the middle tenth of buyers; the slowest 1% | 17; **966** | 5; **1,204** |
| The lease | 24; 35 | 11; 236 |
| The runtime and the handler | 31; 310 | 27; 164 |
| When half of the workers, 90% and the last had started a hundred, s | 2.9, 5.1, 9.4 | 2.5, 6.0, never |
| The median worker's cores, in %: computing, of that its own process, sending, stolen, idle | 70, 12, 2, 1, 27 | 54, 10, 1, 3, 39 |

Python's sales differ by less than runs do. In Node's, from the sixth second, workers held 400 to 1,200 runs for cores while **12 to 28% of their cores idled.** Held runs keep their leases, so the owner ordered more starts,
each ten times a run's CPU. The hosts filled, and each such order evicted a sandbox, though a worker that holds runs begins no start. The worker's own process took twice the CPU that it does in 0.4.0.
Slow workers do get less now: the least used had 4 to 26% of the median's starts, against 24 to 72%.

**The attempt that failed.** Workers swung between having a queue and having none, so we blamed the owner, which preferred any start to an idle sandbox behind a queue. It now dodges a queue only into an empty seat,
and only while at most half of the hosts have one. That changed no wait. So the cause is more likely the worker, which holds runs while cores idle.

**Not tried:** letting a run begin whenever cores are measured idle; evicting only when a start begins; fewer samples. The one-machine sale with Node did not run with admission, and may show this more cheaply.

These two clusters took 271 core-hours, about 75 of them idle: once waiting for a start-up script, and once for a build.
