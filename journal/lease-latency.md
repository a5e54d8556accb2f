# The lease's latency

**The decision.** An owner has no long steps left, and at high rates both ends of a lease poll instead of sleeping
([`busy_poll.rs`](../crates/wire/src/busy_poll.rs)). **The target of 500 µs at p99 is still missed.**

**The problem.** At 100,000 leases a second on one partition, the p99 was 1.2 ms on a Xeon and 2 to 5 ms on the EPYC used here. The decision itself takes about 2 µs.

## An owner's long steps

- **Choosing a victim.** For a cold lease in a full cell, the owner sorted the 400 seats of each of up to eight hosts, and did it all again if it found
  nothing. In two runs this became a collapse: a slow owner makes a backlog, a backlog needs new sandboxes, and those make the owner slower. Over four fifths of its
  time was in that search, and one partition served 27,000 a second. `first_victim` now finds the same sandbox in one pass. A host is passed over if
  none of its sandboxes is old enough to matter, and the second search covers only the hosts that the first left out.
- **The sweep** looked up each idle seat's version, which missed the cache. It now looks up each version once in a round.
- **The tick** did all of a node's partitions at once. The node now reads its links between them.

## Polling

A profile of the owner is then mostly system calls, and the largest item is waking the thread that it answers. On a virtual machine that is an interrupt
through the hypervisor. A thread that polls needs no waking, so it gets its message sooner and also shortens the owner's loop for everyone else.

`lanternfish-lab run region --scale 0.1 --cases cell --rate 100000 --stretch 0.4`, on a 32-core AMD EPYC virtual machine that ran nothing else, with 16 front-end threads.
Each figure is one run, and the runs took turns. The last column is how late the generator's own timers were, which shows how noisy the machine's host was.

| | Lease p50, µs | Lease p99, µs | Added p99, ms | Generator late, p99, ms |
|---|---|---|---|---|
| 95a3f4f | 700, 900, 600 | 5,000, 5,000, 1,800 | 6.0, 9.1, 3.2 | 0.9, 1.8, 0.6 |
| Short steps, no polling | 900, 700 | 10,000, 5,000 | 9.8, 4.8 | 1.6, 0.6 |
| The owner polls | 700 | 2,500 | 4.5 | 0.9 |
| **The owner polls, and so do callers that wait for it** | 450, 450, 600 | 1,700, 1,400, 10,000 | 3.7, 3.9, 13 | 0.6, 0.9, 2.3 |
| The same, with [shared links](link-count.md) | 350, 350 | 2,000, 1,500 | 4.3, 3.8 | 0.8, 0.8 |

Polling takes a third off the median. The tail follows the machine: **a thread that only sleeps on a timer is 0.6 ms late at p99,** so no design that we could
run here would show 500 µs. In a profile, even a polling owner was off its core for 5 ms at a time, several times a second, with nine cores idle (another program was busy on five).

Polling costs CPU: a front-end thread at 6,000 invokes a second can use a whole core, where it used half. So it is done only while all of these hold:

- the rate is high: 15,000 requests a second for an owner, and 3,000 for a caller's thread;
- fewer threads are runnable than there are cores, so it stops on a busy machine;
- for a caller, a lease is awaited and leases have been taking under 1 ms, so it stops on a slow network.

## Not built

- **An owner split by tenant over threads.** Its tenants share hosts and seats, so the threads would share those too. Its time is in system calls,
  and more partitions already divide them.
- **Unix sockets between nodes on one machine.** They would shorten each write, but a region is not on one machine.

## Wrong guesses

- We expected the sweep to be the tail. It was the cold path, and then the scheduler.
- We expected an owner that polls to be enough. It was already awake nearly all the time; the cost was in waking the callers.
