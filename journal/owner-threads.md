# Threads around an owner

**The decision.** In a large cluster up to four *link threads* read and write a placement node's links, and trade batches with the main thread, which
decides everything and needs no lock. In a small cluster the main thread has the links too.

**The problem.** A socket's read and write cost as much as four leases. With 128 callers each message is a call of its own, so one thread batched
by falling behind, and a lease waited for its lap of the links.

## The lab was measuring the machine

`leases` runs 128 front-end threads, 8 workers and the generator on 32 cores. At 100,000 invokes a second they keep 27 cores busy, and the generator's own timers
are 3 to 4 ms late at p99. So its lease times and its peak are the machine's. The case `bare` gives the owner the same 128 links from six polling threads,
which take each lease to a real worker and check the answer. Times count from when an acquire was due.

## The options

32 quiet cores, with simulated sandboxes, 300 hosts and 4,000 tenants. Each figure is one run of `leases --stretch 0.4`.

| Design | Link threads | `bare` p50, µs | p99, µs | Peak, thousands a second |
|---|---|---|---|---|
| One thread | 0 | 1,791 | 7,576 | 419 |
| A lock: each thread decides its own batch | 2 | 154 | 961 | 570 |
| | 4 | 75, 63 | 527, 306 | 387, 405 |
| | 6 | 64 | 472 | 340 |
| **A deciding thread,** as a prototype | 3 | 65 | 431 | 657 |
| | 4 | 65 | 371 | 640 |
| | 6 | 61 | 286 | 569 |

| With the front-ends, on the same busy cores | Lease p50, ms | p99, ms | Refused | Peak, thousands a second |
|---|---|---|---|---|
| The lock, with four threads | 50 | 2,500 | 12,188 | 160 |
| **The deciding thread,** with four | 2 | 20 | 0 | 190 |

The lock's peak *falls* with more threads, and on busy cores it is far worse. We take the causes to be that the state moves from cache to cache, and
that a holder which loses its core stops everyone; neither was profiled. The lock is the commit "Deal an owner's links out to threads around one lock".

The prototype decided on a thread of its own, which spun. What ships decides on the main thread, and [polls](lease-latency.md#polling) only while cores are idle.
Its figures are in [the manual](../docs/performance.md#the-warm-path-and-the-region), from three runs with `--stretch 0.4` and four link threads. The median lease took 62 to 65 µs.
**The peak reached 600,000 in one run of three.** A grant and a release take about 1.6 µs, which puts one thread's roofline near 630,000 on the machine where we timed them.
We did not find why the third run had 774,000. The one run of `region` at full size was stopped after 175 s without figures, so that scenario is **not measured** with link threads.
At a tenth of its size, on a machine with a load average over 70, it peaked at 25,000 and 46,000 a second with two link threads, and at 49,000 with none. Placement's CPU for an invoke was
25 and 20 µs, against 14. So link threads cost CPU, and where cores are short they may cost throughput. That needs alternating runs on a quiet machine.

**Why a small cluster has none.** A worker says that a seat is free before it answers. One thread nearly always reads that before the client's next
acquire. Across threads the two can race, which costs a sandbox that was not needed, and two more wake-ups for every lease.

**Overload.** [Serving by time](serving-by-time.md) had cost `overload --cases owner_http2` a quarter of its goodput. A slice is now 128 acquires, or 50 µs for each
caller that the main thread has if that is longer. Goodput was 1.00, 0.95 and 1.16, and other tenants' p99 170, 178 and 106 ms.
By time it had been 0.70 to 0.80, and by count 0.98 to 1.08 with 102 to 258 ms. Those were earlier runs, and did not alternate with these.

## The steps of the core

`cargo run --release -p proof --example owner_steps` times them without I/O. These are from a busy machine, so trust the ratios.

| Change | Step | Before | After |
|---|---|---|---|
| A tenant's counts in one entry, in place of four tables | A warm grant and its release, mean, without LTO | 2.26 µs | 1.90 µs |
| A tick in parts, one for each host that is swept | p50 and p99, without LTO | 227 and 331 µs | 15 and 116 µs |
| After one search finds no cheap victim, the rest in that tick look at 64 seats and not 1,024 | A grant that starts a sandbox in a ramp: p50, mean | 45 and 49 µs | 9 and 17 µs |

The shorter search applies only to sandboxes that have been idle for 10 s. The same ramp needed 21,800 starts with it, and 25,200 without.
At first one search shortened those of every version, which broke the order of eviction: a borrower can't evict the version that it is starting, so its search
says nothing about a neighbour's. Of a neighbour's next 20 starts, 14 took a small tenant's sandbox where the borrower had 101 idle. It now shortens only the same version's,
and none of the 20 does. The figures above were taken before that change.

**Steps that still exceed 20 µs:** the first search for a victim in a tick, and every search that ends at a sandbox in use (50 to 150 µs); the last part of a tick, which copies the roster;
and scans of all seats, of about 1 ms. Those in `settle` and `review_levels` run at most twice a second. That for lost callers now runs once for all who are lost in one batch;
putting it off to the parts of a tick failed `a_dead_caller_leaks_no_slot`. We did not split a planner from the core: prewarms are searches, and would take as long anywhere on this thread.
What is left of a warm step is cache misses, on the seat and on its host's table of tenants. Those are now [read ahead](#reading-ahead).

## The front-end

Its profile is flat. In one, of a full HTTP/2 thread without LTO: the kernel 25%, `h2`, `hyper` and `http` 20%, copying and allocating 12%, tasks 4%, hash tables 3%, timers 2% and channels 1%.
So a slab behind `hyper` can save a tenth at most. The invoker's acquires and runs are now in slabs, which removes the channel and three hash tables; that gain is too small for us to have measured.
Each call still has a pooled task and a timer. A million invokes a second on 32 cores leaves 32 µs for everything, and needs an HTTP/2 server of our own, with admission and budgets. That was not begun.

## Switches

None was deleted. `frontend_link_threads` and the links' pacer [won on many machines](link-count.md), where we did not run.

## Why a lease through front-ends is slower than `bare`

It is the kernel's run queues. With 128 front-end threads at 100,000 invokes a second, 26 of 32 cores are busy, and by `schedstat` 21 more threads wait for one on average.
One run each, on a quiet machine:

| | Lease p50 / p99, µs | Waiting for a core: placement's threads, front-ends' |
|---|---|---|
| `bare`, whose peak was 656,000 a second | 67 / 249 | |
| Through front-ends | 900 / up to 10,000 | 1.7, 14.9 |
| The same, with six cores kept for placement | 450 / up to 2,500 | 0.3, 15.8 |

By then a sweep took 64 seats at a time, and a lost caller's leases were revoked 800 seats at a time: the first at once, and the rest in the next tick. Neither was timed alone.
Searches for a victim, and the scans in `settle` and `review_levels`, still exceed 20 µs.

## Bounding the long steps

A planner on a thread of its own would need its own copy of 120,000 seats, and every grant would pay to keep that fresh. So planning stays on the deciding thread, in the parts of a tick.

- **The sweep proposes victims.** It keeps each host's 32 cheapest seats. A start ranks one of those afresh on each of its hosts, and a small sample, in place of 1,024 seats.
  That replaced the shorter search after a version's first. The victims are better too: the same ramp needed 21,600 starts, and 22,900 before.
  Ranking at every sweep tripled the sweep's cost, so proposals stand until one is used. Waiting for the *first* to be used lost sandboxes that were in use.
- **Callers' complaints are weighed only when they or the hosts change,** and not in every tick.
- **A tick no longer rebuilds the roster,** and checks standby templates one version to a part.

These are three alternating runs of `owner_steps`, without LTO, on a busy machine. The first change acts on grants, and the other two on ticks.

| Step, µs | Before | After |
|---|---|---|
| A grant that starts a sandbox in a ramp, mean | 32, 25, 31 | 23, 17, 20 |
| The same at a steady 100,000 a second, where there are 40 a second | 64, 42, 54 | 71, 44, 50 |
| The same while a third of the workers are out of reach | 44, 37, 40 | 33, 41, 28 |
| A part of a tick, p99 | 121, 85, 116 | 62, 38, 48 |
| The same while a third are out of reach | 264, 216, 259 | 56, 71, 60 |
| Time in such steps of over 20 µs, at the steady rate | 3.1%, 1.9%, 2.7% | 2.3%, 1.1%, 1.4% |

**So the bound of 20 µs is not met.** What remains:

- A grant at a new peak also orders three prewarms, and takes about 170 µs. Putting those off to the next tick would delay a sale's spares by up to 10 ms, and was not tried.
- Two parts of each tick take 25 to 30 µs, to look at 300 hosts and at the ramps.
- `settle` scans every seat, for 1 ms, after a limit is lowered, and `review_levels` does once in ten seconds. Both guard limits, so we did not spread them over steps.

None of these sets the p99 through front-ends, which is [the run queue's](#why-a-lease-through-front-ends-is-slower-than-bare).

## The peak afterwards

The one quiet run of `leases --cases bare --stretch 0.4` with these changes had a p99 of 431 µs, but **a peak of only 388,000.** Release 0.2.0 had 661,000, 602,000 and 573,000, and with TLS 615,000, 452,000 and 457,000.
Those were other machines of the same kind, and the builds did not take turns, so a regression is not ruled out. In `owner_steps` a warm grant and its release cost no more than before.
Three more runs, from which the host took 73 s, peaked at 191,000 to 290,000.

## 0.2.0 against 0.3.0

The two then took turns on one quiet machine, in three rounds, with each suspect behind a temporary switch. The commands were `leases --cases bare --stretch 0.4` and
`warm --brief --stretch 0.4`. No run had a violation, and no lease was refused. The host took 17 s from the second round of `leases`, and under 4 s from each other round.

| | Peak, thousands of leases a second | Lease p99, µs | Cold leases | A warm invoke's CPU, µs, with nginx's in brackets |
|---|---|---|---|---|
| 0.2.0 | 583, 506, 619 | 265, 297, 240 | 1,341, 3,801, 2,031 | 169 (50), 161 (46), 167 (53) |
| 0.3.0 | 488, 394, 570 | 263, 469, 245 | 2,358, 1,606, 887 | 192 (45), 183 (52), 170 (53) |
| With [huge pages, and no purge each second](allocator.md) | 438, 535, 599 | 258, 259, 370 | 1,908, 1,791, 2,051 | 165 (51), 189 (52), 169 (54) |
| Without proposed victims | 529, 724, 547 | 375, 278, 342 | 4,051, 3,065, 3,197 | |

Huge pages alone peaked at 436,000, and no purge alone at 447,000, in single runs from which the host took 30 s.

**0.3.0 lost every pair:** its peak was 8 to 22% lower, and its warm invoke 2 to 14% dearer. That is less than separate machines had suggested.
The causes are not settled, since the rows overlap. The peak points to the proposed victims, but without them far more leases were cold. Nothing was changed.

Our guess was this. A host whose best victim is in use has all its seats ranked at every sweep, even if nothing starts, and at the peak that may be every host.
Ranking only after a search has visited the host would avoid that.

## The queue was the cost

**That guess was wrong.** Of 727 samples of the deciding thread at the peak, ranking had 3. Trees, copying and allocating had 270, and most of those are the fair queue's, through which every acquire passes there.
Each tenant's items were a tree of their own, so most acquires allocated a node of several KB. Items now lie in one slab, linked by tenant.

These took turns in one cluster on a quiet machine, with new callers for each 1.5 s. The lease's p99 there was 245 µs. bd181659 has the switches.

| | Peak, thousands a second | Mean |
|---|---|---|
| Trees | 613, 521, 578, 512, 619 | 569 |
| **The slab** | 510, 539, 570, 674, 636 | 586 |
| And ranking only hosts that a search has visited | 570, 722, 723, 679, 626 | 664 |

Work that takes 0.4% of the thread can't gain 13%, so we take the last two rows for one design, and their gap for noise. We did not keep the last, whose proposals are staler.

**`settle` in parts,** one host to a step, cut the steps of over 300 µs in ten seconds of `owner_steps` from 22, 21 and 25 to 3, 3 and 0, on a busy machine. That is with a limit lowered every second,
and even then those steps are 0.2% of the time, too little to set a p99. We did not keep it: it guards limits, and the simulation and the model checker take a tick as one step, so they would not check it.

## Reading ahead

A release misses the cache on its seat, and then on counts that only the seat names. The node now reads the seats of 64 messages, and then their counts, before it handles them, so that the misses overlap.
Here the variants took turns of 0.25 s within one peak. Each figure is the mean of twelve turns, in thousands a second. The host took 11 s, and the lease's p99 was 356 µs.

| Trees | The slab | The slab, ranking only searched hosts | **The slab, reading ahead** |
|---|---|---|---|
| 431, 491, 521 | 454, 531, 530 | 459, 541, 609 | 486, 619, 612 |

So the slab gains 2 to 8%, and reading ahead 7 to 17% more. Single turns of one variant ranged from 416 to 757, so trust neither closely. **600,000 is still not reached in every run.**

## Against e917dc1

bd08c7f5 has the slab, and does not read ahead. It took turns with e917dc1 in `warm --brief --stretch 0.4`, on a quiet machine. nginx's figures are in brackets.

| µs | e917dc1 | bd08c7f5 | In hops |
|---|---|---|---|
| CPU | 264 (44), 282 (46), 406 (50) | 146 (49), 159 (50), 218 (56) | **3.0, 3.1, 3.9** |
| Serial p50 | 574 (155), 568 (159), 623 (165) | 440 (165), 477 (173), 499 (191) | **2.7, 2.8, 2.6** |

The host then took 219 s from three runs of `leases --cases bare,pause --stretch 0.4`. Their p99 was **791, 4,212** and 273 µs, and 10 to 100 ms through front-ends. They peaked at **467,000, 357,000 and 460,000.**
None refused an invoke after the pause. TLS and `overload` were not run with the slab, and one `region` gave no figures in the 200 s that we allowed it.
