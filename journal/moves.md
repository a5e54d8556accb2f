# Moving a tenant or a host to another partition

**The problem.** One owner counts all of a tenant's limits, and runs last up to 900 s. A move must not let two owners
each hand out the whole limit, nor stop the tenant while its old runs end. These options were weighed on paper; only
the last of each list was built.

## A tenant

1. *Drain, then move.* Trivially safe, and an outage as long as the longest run.
2. *Split the limit between the two owners and shift it in steps.* Sandboxes would warm up gradually. But a limit of
   one can't be split, a 429 would need both owners, and so would every acknowledgement.
3. *The owners talk to each other.* The quickest, but a new kind of link, and either owner's successor would have to
   rebuild the conversation.
4. *One write by the old owner,* after its last lease, that names the new partition and bounds the runs left behind.
   It rides on the conditional write that an owner already makes, so a deposed owner can't make it, and a successor on
   either side just reads it. The number only falls, so a stale one is safe.

Control only records the wish. Had it made the switch, its death half way would have been the tenant's outage.

Two things turned up while writing it. Control could read a tenant, commit a change, and ask for the acknowledgement
from an owner that had let go in between; so for a tenant that has ever been moved, it reads again after committing.
And a move that had been waiting for a silent host could begin while etcd was down, and stop the tenant until it came
back; so the owner first makes sure that etcd answers.

**The price.** The tenant starts cold. At its limit, a slot that a run frees in the old partition takes up to 25 ms and a
write to reach the new one. The new owner can't recount there, so until those runs end the excess gets 503, not 429.

## A host

1. *Hand its runs and its epoch over.* Epochs of two partitions can't be compared, and its runs belong to tenants that stay.
2. *Edit the topology and restart the worker.* That takes all the worker's hosts, and an operator on that machine.
3. *Drain it, and have it begin a new incarnation.* To every owner that is a restart, which was proved already. Its warm
   sandboxes are lost, but they were of no use to the other partition's tenants.

## Checks

The simulation moves tenants and hosts during its storms, and routes half of all invokes as a front-end would that has
never heard of a move. Twelve clauses were added to `sabotage`. No seed found a broken promise in the design itself.

`lanternfish-lab run rebalance` has two partitions of 300 hosts, with simulated sandboxes, and one function with 20,000
concurrent runs of a second. These are added waits in ms, in the six seconds from the order. The first nine runs were on 32
cores shared with much other work (load averages of 48 to 700); none broke a promise.

| What moves | Longest wait in each run | Failed |
|---|---|---|
| The tenant, at half its limit | 34, 39, 42, 70, 591, 683, 2,363, 2,691, and one with failures | 11,277 in that one |
| The tenant, with closed loops at its limit | 123, 246, 253, 523, 669, 978, 1,103, 1,307, 1,343 | 0 |
| Half of its hosts | 46, 55, 94, 247, 249, 302, 320, 2,238, and one with failures | 60,527 in that one |

Both runs with failures were in trouble before the order was given. In the first, p99 was already 2.8 s, the backlog had
filled the limit, and the excess got 503. In the second, invokes were already failing; we did not keep their errors.
