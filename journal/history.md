# History and usage: counting every run once

**The problem.** A shop had 2,500 of 6,467 buyers throttled and could find no trace of it, and an operator could bill nobody. The
[console's figures](console.md) count only tenants who are watching. We need exact counts for 40,000 tenants, kept for 15 months, in a
bucket that may have no conditional writes.

## Who counts

Workers count runs, because a caller misses those whose client hung up, and knows neither memory size nor duration. Callers count refusals,
which no worker sees. Each thread has its own table, and one thread for each node empties them every 3 s.

The live figures stay. They have seconds, waits and limits, and sending those for every tenant is what the console's entry ruled out.

**Concurrency** had three candidates, weighed on paper:

| Way | Why not |
|---|---|
| Add the workers' own peaks | A function with a limit of 1 on four workers would show 4 |
| The owner stamps each lease with the count | Exact, and it is what Lambda reports. But it adds a field to the model-checked state, and work to the busiest thread |
| **Each run adds one to every 250 ms tick that it spans** | Chosen. Ticks add up across workers. It misses peaks that are shorter than a tick, and depends on clocks |

Peaks don't add up across functions or versions either. So when an hour is rolled up, each row takes the peak of the four scopes that it lies in,
and drops its ticks. Merging is then a maximum, and an account's peak of a year ago is still the true one.

## Where it goes

| Way, on paper | Why not |
|---|---|
| As lines in the tenant's log | Its chain has the order and the ledger that we need. But counts would share the logs' quotas, retention and full-disk rule |
| A holder for each shard, as logs have | Needs routing, links between control nodes, and a takeover before anything can be written or read |
| A pointer to the manifest in etcd | A restore would set it back, and every mirror would hear each write |
| **Anybody writes, anybody compacts** | Chosen |

Any control node writes batches to a shard's `intake/`, and any may read. Duplicates are dropped when batches are read or merged, by a ledger of
each source's serials. So taking counts needs no leader. Only deleting does, and a round of compaction earns that with the first phase of Paxos: claim a higher
epoch, build on the newest manifest, and delete only if no higher claim has appeared. Our first sketch had no claims, and took the manifest of the highest
generation. That loses counts: a paused node can write a sibling that wins after the other's inputs are deleted.

A round spares what its parent manifest needs. Reads therefore need no timed grace, and a bucket that hides the newest manifest shows one that is still whole.

Minutes are in a table for each hour, hours in one for each day, and tenants' daily totals in one for each 32 days. The last exists for `usage`: by arithmetic, a month of hours for 100,000
busy series is 74 million rows, and a month of totals for 40,000 tenants is 1.2 million.

A worker's rows carry the tenant's log ID, which it learns only with that tenant's code. One that is broken into can't bill the others.

## Measured

The figures are in [performance](../docs/performance.md#events-logs-and-history). Of the 0.75 µs for a run, 0.68 are on the worker's thread, among 6,000 tenants and with cold caches.
At a tenth of the rate and 4,000 tenants, so that more runs make a row of their own, that was 0.92 µs, and control took 0.54 in place of 0.07. We did not
switch counting on and off in `warm`: on a busy machine its CPU varies by far more than 2%.

One shard's hour of a region, which is 6,250 series and a sixteenth of a million runs a second, took 17 s to compact in 60 rounds, of which 3.2 s were its rollup. That was one run of
`cargo test --release -p usage -- --ignored --nocapture`, at a load average of about 200. Its minutes took 52 MB and its hour 2.9 MB, so by arithmetic a region keeps 300 GB of minutes and 500 GB of hours.

## Wrong guesses

- *A node can save its counts as it exits.* `down` kills it after 3 s, and a worker may spend those waiting for a long run or for its logs. It now sends or saves every 250 ms from the moment that it is asked to stop.
- *1.5 s is enough for a stopping node's last shipment.* The pause between two writes of intake takes up to 1 s of it, so it is now 8 s. And a node that was killed in `fsync` lost a draft that was whole, which its next life now takes.
- *Reading eight windows ahead is what takes a read's memory.* Decoding each only as it is folded took 32 reads at once of 216,000 rows from a peak of 140 MB to 120 MB, in one debug run each. Four permits to decode bound it already, so we left it.
- *The header `smithy-protocol` tells CBOR from a form.* Front-ends pass on only the headers that must be signed. The path tells.

## A read's memory

A read held eight hours of a tenant's rows at once, and a histogram for each of up to 100,000 points. It now takes a window a few functions at a time, cut at the tables' blocks. The account's
concurrency needs all functions, so its samples are added up across the slices. Points keep a histogram only if a percentile is asked for. What still needs over 64 MiB is refused.

## Backups

Daily totals alone would be small, but restoring them would put a whole day's invokes at midnight in CloudWatch's answers. Tables never change, so they go to the backups' shared folder as zips do, and the manifests
into the file. Intake is made into tables first, so that one write of a manifest restores a shard. Sealing keeps lengths, so a table is sealed again part by part without being decoded.

## Saying when counts are short

A node that died took its last counts, and the bucket could lose intake, with no sign in any answer. Only the last option was built.

| Option | Verdict |
|---|---|
| Gaps in the ledger's serials | A lost last batch leaves no gap, and a death leaves none either |
| Control nodes watch for silence, as for logs | A node reports to only one at a time, so they would have to agree, and remember across restarts |
| A row for each node and minute | A month's read of a region would take two million rows |
| **Double entry: a random debit in one batch, and its credit in another** | Chosen. Postings add up like counts, so a minute has at most 33 rows, and no message or table changed |

It costs an idle node one small write a minute, and a read two more small scans. A gap names no tenant, since a front-end may have been counting for any.

*A wrong guess:* that postings could share a tenants' shard. A restore skips each shard that the new cluster has written to, and its nodes post from their first second. They now have a shard of their own, which a restore merges.

## The next day

We ran a sale of 300 buyers against a limit of five, with the clocks of the worker, the front-ends and the client 20 hours back. After a restart of the cluster on the true time, and the hour's rollup,
the console's "Last 2 days", `history` and `usage` all gave the client's own 126 runs. The first two gave its 174 throttles, and the log had 126 lines.

## Left to do

- Alarms, and metric math beyond arithmetic.
