# Leases fetched ahead: built, exact, and taken out

**The problem.** A lease should be in hand within 0.5 ms at p99, and between our machines one round trip takes 1.2 ms. No owner is
fast enough for that. The only way is not to ask: a caller that already holds a lease when the invoke arrives. We would keep that
only if limits, 429s and aliases stayed exact.

It is `b96b3c5`, behind the setting `lease_shelf_ms`, and the next commit reverts it. **It halved the median wait, and moved the p99
by under 10%.** The commands below are for that commit.

## What was built

A caller's thread keeps a *shelf* of *spares* for each function and key. An invoke that follows another within the *shelf life* asks
for one more. So the stock grows with each miss and shrinks with each expiry, and nobody estimates a rate. A spare is an ordinary
lease on a warm sandbox, and holds a slot, so hosts did not change. It came to 365 lines, without its tests.

The simulation's judge treats a spare as the lease of the invoke that takes it, and excuses no 429 for one that is unused. No promise
broke in 7,000 storms, in which 590,000 spares were used, nor in five stories: a spare is held while the owner lags, an alias moves, a
limit is lowered, another caller needs the slot, or the owner changes. The model checker was not run with spares. Then we took each rule out
(`cargo run --release -p proof -- simulate --shelf-ms 250`):

| Rule | Without it |
|---|---|
| A spare serves only an invoke that arrives within a shelf life of the *asking*, on the caller's clock | Seed 2 takes a spare from before an acknowledged change |
| Every change is acknowledged a shelf life after it is in force | So does seed 9 |
| A pool that is found full revokes its spares | Seed 433 gives a 429 with slots unused |
| It gives no 429 until a shelf life after its last spare | Seed 1403 gives a false 429 |
| It then has no spares for a second | Nothing in 3,000 seeds. The excess could get 503 for 429, which the judge allows |

The fourth was not in our plan on paper. Revoking is not enough, since an invoke that arrives *after* a recount began can take a spare
before the revocation reaches its host. The recount then finds it running, and refuses the invoke that came first.

Two more things turned up in reading, and no test covers them. Spares need a warm sandbox, so they would tilt a weighted alias away from its canary: such
aliases get none. And a spare's age comes out of its lease's 500 ms of slack, so at worst a run could be cut short. We did not mend that.

## With a round trip of 1.2 ms

Our kernel has no `netem`, so this is on the simulation's clock, where only the network takes time
(`cargo run --release -p proof --example spares -- THREADS SHELF_MS SEED`). It has 2,000 functions with the trace's popularities and
50,000 invokes a second, so each function is as busy as in the whole region. That region had 81 front-end threads. Each row is the middle of three seeds, which differed by at most 6%.

| Threads | Shelf life | Invokes that found a spare | Added p50 / p90 / p99, ms | Wasted, for 100 invokes | Seats held |
|---|---|---|---|---|---|
| 14 | none | | 2.53 / 2.81 / 3.01 | | |
| 14 | 10 ms | 62% | 1.43 / 2.68 / 2.94 | 11 | 216 |
| 14 | 50 ms | 81% | 1.33 / 2.52 / 2.88 | 5 | 646 |
| 14 | 250 ms | 92% | 1.29 / 1.57 / 2.78 | 2 | 1,421 |
| 81 | none | | 2.52 / 3.46 / 4.07 | | |
| 81 | 10 ms | 21% | 2.45 / 3.32 / 4.05 | 22 | 175 |
| 81 | 50 ms | 63% | 1.50 / 2.74 / 3.90 | 8 | 807 |
| 81 | 250 ms | 80% | 1.37 / 2.62 / 3.73 | 5 | 2,382 |

At the region's mean run of 0.3 s this traffic has 15,000 runs at once, so the last row holds 16% more slots.

## On loopback

`lanternfish-lab run region --cases region --scale 0.05 --stretch 0.25 --rate 12000 --threads 1 --set frontend_threads=2`, with simulated
sandboxes, on four cores of a very busy machine (load 70 to 155). Three seeds, alternately. None had a failure or a violation.

| | Found a spare | Added p50, ms | Added p99, ms | CPU for an invoke, µs | Wasted, for 100 | Seats held |
|---|---|---|---|---|---|---|
| Without | | 16, 1.0, 6.3 | 118, 5.6, 78 | 171, 206, 170 | | |
| 50 ms | 76–79% | 3.5, 2.8, 1.1 | 25, 33, 4.4 | 169, 192, 215 | 6–7 | 141–208 |
| 250 ms | 88–89% | 1.3, 1.2, 2.9 | 11, 8.0, 14 | 206, 208, 217 | 3–4 | 316–413 |

The waits are mostly the machine's noise. The best run of each kind shows no gain. The two worst had no spares, so spares may
help when an owner is kept from its processor, but three runs can't show that. They save no CPU.

## Why it went

- **The target is a p99, and it is still missed.** That needs 99 invokes in 100 to find a spare. Even two threads and 250 ms gave 97.
- **The gain shrinks as a region grows,** since a spare is good for one function in one thread.
- **Everyone pays.** Each change, a revoked key included, is acknowledged a shelf life later. A pool's first 429s are as late.
- **Safety would rest on callers,** on their clocks and on a setting that every node must agree on. Today it rests on hosts and owners.

It buys 1.2 ms at the median, on runs of 300 ms. For a few hot functions with very short runs, it would be worth bringing back.

## Wrong guesses

- On paper, 74%, 88% and 95% of invokes found a lease at 14 threads. It was 62%, 81% and 92%. The paper counted every invoke that
  follows another, but it takes two to show that a function is hot, and a round trip to restock.
- We thought that the shelf life had to be on the host's clock, because a silent host can't confirm a revocation. The caller's will
  do, since the promise is about when an invoke *arrives*.
- We thought that recalling spares would make 429s exact.
