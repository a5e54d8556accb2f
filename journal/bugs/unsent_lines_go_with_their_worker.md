# A worker that lost its disk lost its unsent lines

Fixed for the loss of one machine. Open for a worker that is lost while it can reach no control node.

**Found by:** It was on record in `docs/logs.md`. A model that checked our first proof saw that it argued against losing nothing, while the promise allows 0.1 s.

**Showed:** About half a second of lines, and all that waited in an outage of the bucket.

**Cause:** A worker sends a shard one group of batches at a time, and the next waited on the worker alone until the bucket had the last.

**Fix:** Every 50 ms a worker closes its open batches, and copies them to one control node, on another machine if it can reach one. That node keeps them in memory until the worker says that they are stored.
If the link ends, it appends them itself. They have the worker's own numbers and never change again, so the ledger keeps one of each, even if the worker was only cut off.

| Option | Verdict |
|---|---|
| Send the holder several groups at once | A resend could be stored after a later group, and the holder may share the worker's machine |
| Copy the write-ahead log's records | They are parts of open batches. A part that was stored first would make the ledger refuse the whole |
| Copy to another worker | It would see other tenants' lines |
| **Copy closed batches to a control node** | Chosen. Only this was built |

**Test:** `test_lines_that_wait_for_the_bucket_outlast_their_workers_disk`, and `a_batch_never_changes_once_it_has_been_copied`.

**Cost:** Each printed line crosses the network twice. A function that prints all the time makes a batch every 50 ms in place of every 250 ms, and each counts about 60 bytes towards its quota. A control node holds up to 64 MiB more.
Throughput was not measured again. It begins at `upgrade finish`.

**What is left** takes a second fault: every control node out of the worker's reach, the loss of the node that has the copy, or an outage of the bucket that outlasts the copy's room (16 MiB, or 32,768 batches: over two minutes of twelve functions that print all the time). That room is our choice. It was first 1,024 batches for each shard, which a model testing stored data used up in 4 s.
Invokes must go on while the control plane is down, and printing must fail none. So for any amount of room on other machines there is an outage that uses it up, and a run that must then be answered with one copy of its lines.
`test_an_answered_runs_lines_outlast_its_workers_disk` kills the control nodes first, and is expected to fail. Reports of silent runs are not copied.
