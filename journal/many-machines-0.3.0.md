# Release 0.3.0 on many machines

**The problem.** This release had run on one machine only, and it changed what [0.2.0 had missed on many](many-machines.md).

## The questions

Both need ten times the cores of one machine, and machines that fail apart.

1. Does the sale of 20,000 with default settings now wait under 100 ms at p99, three times in Python and in Node, with no failed buyer? It keeps more spares, and paces them. What do a worker's loss of power and a zone's cost?
2. Does the region serve a million invokes a second with 1,000 worker processes, and no late or missing answer, now that [a full link thread refuses](full-link-thread.md)? Does it with 60, through a sale and a lost owner? Why was a lease's tail ten times the network's?

## The machines

They were [of the same kind](many-machines.md#the-machines), with software tunnels between them, and other guests again took part of their CPU (*steal*). Processors can differ by a factor of two.
The build was 36916522, which has 0.3.0's code, without link-time optimization. The lab had temporary changes: it wrote out each buyer's stages, deployed 256 tenants at a time,
and put the region's sale in the partition whose owner was to lose power. Every run is listed. All this took 504 core-hours, about 110 of them while the first cluster sat idle.

## The sale

The layout was [as before](many-machines.md#the-sale), with 45 workers of eight cores, and no setting was changed. The six sales ran in a row on new machines, so the last three filled every seat.

```sh
lanternfish-lab run onsale --checkout python --scale 1 --sales 3 --then node,node,node --generators 2 --cluster my-cluster/cluster.json
```

| In ms | Python | Node |
|---|---|---|
| **Buyers' p99 in the ramp; the target is 100** | **69, 70, 48** | **88, 72, 76** |
| In 0.2.0 | 70, 87, 107 | 134 |
| Their median | 21, 19, 20 | 26, 22, 23 |
| Their p99 in the hold | 77, 62, 40 | 90, 52, 70 |
| In the worst five seconds | 85, 74, 49 | 98, 75, 83 |
| Other tenants' p99 when quiet | 31, 30, 29 | 38, 30, 24 |
| In the sale | 63, 49, 38 | 74, 43, 47 |

**All six meet the target.** No buyer or bystander failed, and there was no violation in 3.2 million invokes. Other tenants' p99 rose 1.3 to 2.0 times, and so missed its target of 1.5 in four sales.
A ping under load took 1 to 5 ms at p50, and 6 to 20 at p99. Workers were 24 to 55% busy, with up to 38% of steal. Node's slowest buyers still spent most of their time in the handler.

This was not alternated with 0.2.0, whose other tenants had a quiet p99 of 43 to 60 ms. So calmer machines may explain part of the gain.

**The worker's and the zone's faults were not measured.** We wrote `--harm zone-a` for a zone named `a`. The lab refused that at once, but we read its error only after the cluster was gone.
[0.2.0's figures](many-machines.md#faults) are still the latest.

## The region

Tunnels had been the limit, so we spread the same load over **181 machines with 784 cores,** where 0.2.0 had 86 with 522. The gains below are of code and size together.

| Role | Machines | Cores of each |
|---|---|---|
| Front-ends, with `frontend_threads = 2` and `frontend_link_threads = 1` | 60 | 4 |
| Placement, for 20 partitions where there had been ten | 22 | 6 |
| Workers and further control nodes | 72 | 4 |
| Stores | 3 | 8 |
| Generators | 24 | 4, and one of 8 |

Sandboxes were simulated, with 40,000 tenants, 3,000 hosts and 1.2 million resident. Each column is one run, with 0.2.0's figure in brackets.

```sh
lanternfish-lab run region --rate 1020000 --stretch 0.5 --cases region,sale --threads 2 --batch-window-us 3000 --generators 23 --harm MACHINES --cluster my-cluster/cluster.json
```

| 1,020,000 a second for 30 s | 60 worker processes | 1,000, without the sale |
|---|---|---|
| Served a second | 1,018,000 (1,017,000) | 1,000,000 (898,000) |
| Refused | **0.09%** (0.2%) | **1.8%** (10%) |
| Late or missing answers, or other violations | None in 70 million (none) | None in 35 million (6,611) |
| Added wait, p50 and p99, ms | 100, 598 (110, 1,561) | 472, infinite (736, infinite) |
| The generators' own lateness, p99, ms | 32 | 264 |
| A lease's p99 | **Between 100 and 500 ms.** 2.1% took over 100 | **Between 0.5 and 2.5 s.** 1.6% took over 0.5 |
| The links' round trip, p99 | Between 25 and 50 ms | Between 100 and 250 ms |
| The mean lease, and the mean round trip, ms | 28, 16 | 151, 86 |
| A ping from six front-ends under that load, p50 and p99, ms | 6 to 26, 26 to 170 | 32 to 89, 64 to 205 |
| The median front-end's tunnel: share of a core, and TCP segments a second | 65%, 152,000 | 81%, 189,000 |
| CPU for an invoke, µs: front-end, worker, placement | 70, 38, 36 (48, 32, 20) | 86, 108, 42 (66, 87, 29) |

**Both serve a million and answer in time, but both still refuse some.** With 1,000 workers, six front-ends made about nine tenths of the refusals, and owners shed only 3,888 requests.

We had guessed that twice the front-ends would halve their tunnels' load. It fell only from 70% to 65%, and from 90% to 81%. More nodes mean more links, each with smaller batches:
a front-end sent or received nine to eleven segments for each invoke. So adding machines does little against [the number of links](link-count.md).

### A sale and a lost owner

At the sale's peak two of the 60 workers lost power, and 12,796 invokes failed with them. Five seconds later the sale's owner did, and an idle spare granted within half a second.
**0.27% of the buyers at the peak failed,** against 13% before. That whole load had 12,485 refusals, against 136,736, and it ended at 1,022,000 a second. The longest wait after the owner's loss was 4.7 s.
No owner had handed over for want of CPU in this run, so it did not test [the rule against a starved successor](full-link-thread.md#a-starved-successor).

**The sale's p99 was 1,253 ms, worse than the 709 before.** In its ramp two front-ends had 55% of steal, and their leases took 222 and 295 ms on average, where the median front-end's took 22.
The lab gives every front-end an equal share, so those two had 3% of the buyers, and most likely set the p99.

### The lease's tail

We read every front-end's and owner's metrics each second. A mean lease took under two mean round trips in both runs, and no owner's thread used over 71% of a core. The tail had three parts.

- **A few slow front-ends.** A lease's time includes its wait at the front-end, which a round trip does not. With 60 workers, one front-end had two fifths of the leases over 100 ms, and nearly all refusals.
  Its mean lease was 168 ms, and its round trip 53. Its machine was 78% busy, with 11% of steal. Without the slowest six, the p99 was between 50 and 100 ms, beside 26 to 62 for five other front-ends' pings.
- **Hand-overs.** With 1,000 workers, two owners with 30% of steal handed over within a second of each other. On the 54 faster front-ends, 4.7% of leases took over 500 ms in those three seconds, and 1.3% in the next three.
  At other times at most 0.3% did. This fits [our guess](full-link-thread.md#a-starved-successor) about 0.2.0's run, which had a hand-over too.
- **One stall that we can't explain.** With 60 workers and no hand-over, 5.9% of those front-ends' leases took over 100 ms for three seconds. At other times at most 0.4% did.

We did not try a load balancer that favours the faster front-ends, or front-ends of more cores, which would address the first. [Cells](link-count.md#the-two-designs) remain the only design whose links don't grow.
