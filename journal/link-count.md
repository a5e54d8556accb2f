# Bounding the number of links

**The decision.** In a cluster of 24 or more workers and placement nodes, every three of a front-end's serving threads share one *link thread*, which
holds their links ([`shared.rs`](../crates/invoker/src/shared.rs)). In a smaller cluster each thread keeps its own. This divides the number of links by three.
**It does not stop that number from growing with the region,** and the targets for a million invokes a second [are not met](#at-a-million-a-second).

**The problem.** Every serving thread had a link to every worker and owner. As a region grows each link carries less, until every message is a packet.

## The two designs

Both are in 98b6e48. The loser was removed in 7f341f0.

- **Shared links** (`frontend_link_threads`). An invoke is handed to a link thread, which gets the lease and sends the run. The answer comes back the same way.
  Clients need not know, and the protocol does not change, since a link thread is an ordinary caller.
- **Cells** (`workers_in_cells`, and the lab's `--route-by-partition`). A worker's hosts all belong to one partition, and a tenant's invokes go to that partition's
  front-ends, as a host name for each tenant would send them. Any front-end still serves any tenant. A thread then has one busy link to an owner, however large the region is.

Sandboxes are simulated, and each row is one run, so small differences mean nothing.

| Where | Design | Front-end's packets a second | Added p50 / p99, ms | Front-end's CPU, µs |
|---|---|---|---|---|
| [Ten machines](batching.md#options), 36 peers, 40,000 a second | Own links | 96,000 | 23 / 63 | 38 |
| | **Shared links** | 52,000 | 18 / 44 | 35 |
| One 32-core machine, 11 peers, 420,000 a second | **Own links** | | 9% failed | 37 |
| | Shared links | | 61% failed | 77 |
| 16 cores of a busy machine, two partitions, 80,000 a second | **Own links** | | 8 / 130 | 56 |
| | Routed by partition | | 12 / 311 | 55 |

On one machine a link thread took about 12 µs for an invoke, and filled before the three threads that it served. So links are shared only where there are many.
A front-end's admission control did not see a link thread's queue, which [made answers late](full-link-thread.md).

Cells lost mainly on other grounds. They help only clients that use the right name, an operator must size each cell's front-ends for its own load, and a lost worker
costs one partition much. Our measurement says little about them: **we ran only the routing, with two partitions, and never on many machines.** They remain the only
design here whose links don't grow.

## At a million a second

59 virtual machines with 386 cores: 20 front-ends of six serving threads, 30 workers on 15 machines, 11 placement nodes, three stores and ten generators.
Each run was offered 1,020,000 invokes a second, reached in four seconds.

| Run | Code | Served a second | Takeovers with no fault | Links' round trip, p50 / p99, ms | What else |
|---|---|---|---|---|---|
| 1 | Own links, before the owner's [fair queue](overload.md) | 729,000 | 122 | 25 / 2,500 | Front-ends' tunnels at 82 to 95% of a core. **640,738 answers were late or missing** |
| 2 | Shared links and the fair queue, without link-time optimization | 436,000 | Over 20 | 10 / 50 | Tunnels at 65 to 76%. No violation, but nearly all of a sale was refused |
| 3 | 46a8ee4 | Stopped after 30 s | About 4 | | Two nodes then owned two partitions each, and shed, while two owned none |
| 4 | 46361e1 | 0.9% refused | 2 | | Its percentiles and the checker's verdict were lost by our mistake |

**We had blamed the links, and what gave way was the owner's cold path.** In the ramp a partition needs some 7,000 new sandboxes a second, each of which evicts another.
That was nearly half of an owner's profile even after [the first repair](lease-latency.md#an-owners-long-steps). Workers heard nothing from an owner for 1.5 s and replaced it, and the successor
inherited the backlog. We did not catch the long step itself. By reading we found two with no bound, and 46a8ee4 bounds both: a tick served every waiter whose time was up, and a loop served 64
acquires from each of 120 links. 46361e1 then made the choice of a victim cheaper again.

## What remains

- A cold lease in a full partition still costs many times a warm one.
- A takeover can go to a node that already owns a partition while another node is idle, and nothing moves it back.
- An owner that is behind sheds the busiest tenant first, and in a sale that may be the sale.
