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

Nothing is lost either. A merged batch is voided only by one of its own parts. Only the one replica ever had those, it has all of them, and it stores a shard's parts in one object. Three rules keep that true:

- A part that is not yet acknowledged is shipped by itself.
- When a link ends, nothing that exists is merged any further. Otherwise the next replica's acknowledgements would grow a batch past what the old one stores.
- Postings get batches of their own. Inside a merged batch they would be voided with it, and a broken link would look like a gap.

A snapshot on the worker's disk has the merged batch as it then was. If that is counted before the final one, only what the snapshot lacked is lost, as before.

Nothing here knows of rows except the merge, so a delivery path that logs and usage share can keep it: numbered batches that never change, a replica that holds bytes, and a set of ranges of serials.

## Beside 0.4.0

Replicas and merged batches begin at cluster version 12. Until then a worker's files and the bucket's intake keep their old layout, apart from a last section of the file that 0.4.0 ignores. An index is stored in its second format only if it has a merged batch.

## Tests

`tests/replicas.rs` runs 5,000 seeded lives, with lost messages, lost acknowledgements, resends, dead replicas and old snapshots, and reads the stored objects in a random order.
`test_runs_that_wait_for_the_bucket_are_counted_once_whatever_becomes_of_the_disk` kills a real worker.
