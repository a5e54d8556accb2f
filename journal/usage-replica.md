# Counts that outlast a worker's disk

**The problem.** A worker that lost its disk lost its last 3 s of runs, or all that waited in an outage of the bucket, and they were never billed.
[Two attempts](bugs/killed_node_loses_its_last_counts.md#earlier-attempts-for-a-lost-disk) had copied a batch that was still growing. A control node can't tell a lost worker from a broken link, so it stored a copy that later voided the worker's larger batch.

## Options

Only the last was built. The others were weighed on paper.

| Option | Verdict |
|---|---|
| Close and store a batch every 50 ms | Right, but the bucket and compaction get up to sixty times the rows and batch IDs, always |
| Store the copy as provisional, until the worker's own batch arrives | Some day it must become final, and a worker that returns after that loses counts again |
| Let the control node merge the small batches | A resend to another node is merged differently, so neither can void the other |
| Send counts through the logs' outbox | It has the same closed batches, so the same rows. It would still need the merge below |
| **Close every 50 ms, copy those parts, and ship them merged** | Chosen |

## The design

Each part has a serial, and never changes. A control node keeps the parts as bytes, and decodes and stores them only if the link ends. The worker merges the parts that this node has acknowledged into one batch,
whose ID stands for the range of their serials. The ledger counts a batch only if none of its serials has been counted, so nothing counts twice, in any order.

Nothing is lost either. A merged batch is voided only by one of its own parts. A replica that has one of those has them all, and stores a shard's parts in one object. Four rules keep that true:

- A part that is not yet acknowledged is shipped by itself.
- When a link ends, nothing that exists is merged any further. Otherwise the next replica's acknowledgements would grow a batch past what the old one stores.
- A new replica is given all unstored parts in one message.
- Postings get batches of their own. Inside a merged batch they would be voided with it, and a broken link would look like a gap.

A snapshot on the worker's disk has the merged batch as it then was. If that is counted before the final one, only what the snapshot lacked is lost, as before.

Nothing here knows of rows except the merge, so a delivery path that logs and usage share can keep it: numbered batches that never change, a replica that holds bytes, and a set of ranges of serials.

## Cost

CPU for each run in the lab's `history --stretch 0.2`, with release builds of 0.4.0 and of the first version of the replica, alternately, on two cores of a machine at a load of 35 to 55. Usage was exact in every run.

| | 0.4.0 | With the replica |
|---|---|---|
| **A million runs a second in one worker,** `--scale 0.15 --rate 1000000`, in ns | | |
| Counting | 561, 599, 595 | 439, 482, 501 |
| The reporter | 72, 76, 73 | 236, 270, 275 |
| Control nodes | 71, 70, 73 | 99, 119, 130 |
| **330 a second, as on a region's host,** `--scale 0.01 --rate 330`, in µs | | |
| Counting | 2.7, 2.9, 2.7 | 2.7, 2.6, 3.0 |
| The reporter | 11, 11, 11 | 26, 22, 24 |
| Control nodes, with all else that they do | 81, 92, 88 | 127, 94, 106 |

The first case goes from 0.74 to 0.87 µs in all. By arithmetic its rows overflow the replica's room, so only some of them were copied.

The second shows the real price, which is for each message and not for each run: about 0.4% of a core on a busy worker. The control nodes' figure is noisy, and includes the replica of the lab's other worker. It suggests 0.3% of a core for each worker,
and so some ten cores for 3,000 of them, which was not measured. A control node serves all replicas on one thread, so a region of that size needs more threads or nodes. Sending these parts in the message that already carries the logs' replica would remove most of that cost.

## Wrong guesses

A model that tested the first version on a real cluster found three losses, each in an outage of the bucket.

- *A new replica can be given the merged batches.* After the control nodes had restarted, the worker came back with an old disk. Its narrower batch was stored first, and voided the replica's wide one: 360 runs of 562 were counted. The worker now keeps the bytes that it has sent, and sends those again.
- *Memory is enough for a replica whose worker has gone.* A clean restart of its node dropped all 179 runs. It now goes to that node's disk as soon as the link ends.
- *A restarted worker need not replicate what it inherits.* It still does not, since the orphan of its last life now has those runs on a disk.

## Beside 0.4.0

Replicas and merged batches begin at cluster version 12. Until then a worker's files and the bucket's intake keep their old layout, apart from a last section of the file that 0.4.0 ignores. An index is stored in its second format only if it has a merged batch.

## Tests

`tests/replicas.rs` runs 5,000 seeded lives, with lost messages, lost acknowledgements, resends, dead replicas and old snapshots, and reads the stored objects in a random order.
`test_runs_that_wait_for_the_bucket_are_counted_once_whatever_becomes_of_the_disk` kills a real worker.

## The simulation

`tests/simulation/` runs two workers and two control nodes on one thread with a paused clock, for 45 s of faults. The reporter, its files, the links, replicas, intake, compaction and reads are the product's. Each run has three bits of a
sum to itself, so one read shows how often each was counted. It checks that none counts twice, that those which the manual promises count once, that a read warns of every other, and that there is no warning unless a worker was killed.

Of eight planted bugs, its 32 seeds caught seven, and the tests of the state machine alone caught two:

| Planted bug | Simulation | State machine |
|---|---|---|
| Parts go on merging after a link has ended | Lost | |
| Parts are merged before they are acknowledged | Lost | |
| The ledger takes only a merged batch's first serial | Twice | Caught |
| A replica is never stored | Lost | |
| The spool drops the ranges of serials | Twice | Caught |
| A snapshot has rows without IDs | Twice | |
| Intake confirms a write that failed | Lost | |
| A replica stores parts that it was told are stored | | |

The last does harm only if two objects of one second are read in the wrong order.

*A wrong guess:* that a bucket in memory is enough for a repeatable run. Its calls were hedged on another runtime's thread, and the paused clock ran on meanwhile. All of its first seeds passed, and only the test that runs one seed twice showed it.

**What it leaves out:** front-ends, watermarks and owners, full or torn disks, paused processes, skewed clocks, and faults of over a minute. It excuses a missing warning for a life whose first debit may never have been stored: such a worker must start, and lose its disk, while it reaches no control node.
