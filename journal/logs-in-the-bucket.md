# Logs in the bucket

## The problem

Workers wrote every batch to three NATS servers. Control nodes merged the copies by clocks, repaired them, and trimmed them to quotas.
Over twenty files in `bugs/` concern that, and four were open. At 40,000 logs, trims and repair did not finish. A store whose disk had been
full never got what it missed, and was called whole. More servers could not help, since each held everything.

## The design

- **Numbers.** A worker numbers each shard's batches without gaps, from a random start, and resends until one is confirmed. A line's ID is that number and
  its place in the batch. A shard's *ledger* keeps the ranges that it has, so a resend counts once.
- **Segments.** Tenants are dealt into 32 shards. A shard's *holder*, a control node, writes what has arrived as one object, at most four times a second:
  blocks of 128 KiB sorted by function, an index, and its part of the ledger. Each part is compressed with zstd and sealed with a key of its own.
- **The chain.** A segment's name has its position and that of the one before, so one listing gives the whole log and shows any gap. A read that a gap could affect gets 503.
  Sixteen neighbours are merged into one, up to 16 MiB, read back, and deleted no sooner than 45 s later.
- **Tokens** are positions in the chain. No clock decides what a token has given. A token also says from where it still needs the chain, so it learns of an expiry.
- **Fencing.** A successor writes a claim and then lists segments; a holder writes a segment and then lists claims. Holders are chosen by rendezvous hashing among
  the control nodes that can be reached. Disagreement costs takeovers, not lines.
- **Quotas.** A tenant stores 1 GiB a day. Beyond it a function goes on while it has stored under a sixteenth of what is left of a second GiB. Nothing stored is deleted early.

## Options

Only the last was built. The others were rejected on paper, so their numbers are arithmetic.

| Option | Why not |
|---|---|
| An object for each function and flush | 160,000 writes a second at 40,000 functions, against 128 |
| No holder: each control node writes its own objects | A token would need a position for every life of every node, resends would be removed at each read, and each read would need every node |
| Commit each segment in etcd | 128 writes a second, which every mirror watches. Logs would stop with etcd, and a restore would point at deleted objects |
| Conditional writes | Garage has none |
| A counter in every line, with the token a stream's next number | It serves only GetLogEvents of one sandbox, not a request's attempts or a whole function |
| Claims and listings in the bucket | Chosen. It costs one listing for each write and read |

## Measured

`lanternfish-lab run logs --scale 0.1`, so 4,000 functions, with the folder and two control nodes, on 32 cores at a load average of about 60. One run each.

| Lines a second | Dropped | Readable after, p50 and worst | Control's CPU a line | Stored a line, before merging | Both control nodes' memory | Slowest search for a request ID |
|---|---|---|---|---|---|---|
| 66,000 | 0 | 265 and 536 ms | 14.5 µs | 68 bytes | 1,158 MB | 157 ms in 1,000,000 lines |
| 509,000 (`--rate 500000 --stretch 0.5`) | 0 | 262 and 576 ms | 5.5 µs | 55 bytes | 906 MB | 56 ms in 500,000 lines |
| 495,000 on three nodes of Garage (`--scale 0.02 --rate 500000 --stretch 0.35`, at a load of 25) | 0 | 573 and 1,520 ms | 2.8 µs | 48 bytes | 687 MB | 320 ms in 350,000 lines |

On a quiet machine the folder seemed to stop at 496,000. That was only the 500,000 on offer, divided by a time that includes the last flush: offered a million, it took 962,000 and dropped none.

## Wrong guesses

The first five were found by reasoning, before a test met them.

- *A holder should step down when a write fails.* Then a full bucket would stop reads too. It retries the same object, and expiry needs no write before it deletes.
- *A stray segment is a deposed holder's, and can be deleted.* It may be a confirmed one that the bucket hid. Strays are appended again through the ledger, and deleted only when one segment of the chain spans them.
- *The catalog's key can seal the blocks.* With random nonces it is safe for 2^32 values, which the region's logs would reach in about a week.
- *A new chain can begin at the retention's horizon.* Raising the retention would then have shown a gap.
- *The holder alone can enforce the quota.* Hundreds of workers would go on sending it a flood to refuse. It now tells them, and they send counts.
- *Notices of uncounted reports are lines like others.* They showed in `lanternfish logs` without `--reports`, which an old test caught.
- *Writing the same bytes twice under one key is harmless.* The first run on Garage lost two confirmed segments, with no fault. Each had been slow, and was sent to a second node half a second later.
  When one attempt succeeded we cancelled the other, and the key then gave 404 or 500 for good. Probably the later version had replaced the earlier, and was then aborted. Each attempt now has a key of its own.
- *A daily quota is enough.* On a small disk a flood failed a neighbour's deploy, so logs now leave the last of a folder's disk.
- *Idle threads cost nothing.* The audit found a control node 292 MB larger. Calls to the folder had started 80 threads, whose heaps kept huge pages. With 16 and no huge pages, a small load left 79 and 116 MB in place of 191 and 154.

## Three faults that a review found

**A hidden end.** A gap between segments shows in their names, but one at the end did not. A successor that never saw the last segments answered 200 without
their lines, and a token gave them again when they returned. Something outside the bucket has to know the end.

| Option | Verdict |
|---|---|
| A second object for each segment | What hides one recent write hides the other |
| Trust tokens | A first read has none, and a merge erases the place of the fork |
| The end in etcd | Every mirror would wake for each write, and logs would stop with etcd |
| Control nodes tell one another before a segment is shown, and save what they know | Chosen. One round trip of 0.6 KB to each other control node for each segment. The epoch goes with it, so a hidden claim also fences |

**Lines that wait.** A worker that was stopped while the bucket or all control nodes were down waited 2 s, and dropped its lines without a word. Restarting workers is just
what an operator does in an outage. Writing every line to disk first would put a write on every printing invoke. So only batches that have waited a second go to a spool, and all
at a stop. They keep their numbers, so the ledger removes any that were stored after all. The first test of this passed without the fix: the holder had kept the outage's first batch.

**An empty server's vote.** The migration allowed reads once two NATS servers held no logs. If one of them had lost its disk and the third was down, reads lacked what only
the third had. Each drained server now leaves a marker in the bucket, and only those count.

## A write-ahead log in each worker

A killed worker lost its last half second, and a file that named the printing functions gave them a notice. That file and the spool are now one write-ahead log. Only the last option was built.

| Option | Verdict |
|---|---|
| Write, or store into a mapped file, on the worker's thread | Either can wait for the file system's journal while code is being unpacked |
| A memory file that the guard saves when the worker dies | systemd and containers kill the guard with the worker |
| A file in `/dev/shm` | It leaves tenants' lines outside the cluster's folder, and goes with a container |
| A thread that appends, with nothing waiting for it | A short window stays, in which an answered run's lines vanish unannounced |
| **That, and a run that printed waits for the append, for 20 ms at most** | Chosen. A silent run pays one look into a set |

A batch now has its number from its first line, so the log needs no record of what was sent or confirmed: the next life sends all of it, and the ledger drops what it has.
That cost us "quiet tenants first" within a shard, since the ledger keeps only 256 ranges of a worker's numbers. Counts of dropped lines are in the log too.
The first sketch compacted one file as it grew, which would have held up answers every few megabytes. Two files that take turns need that only in an outage.

## Late lines

The audit read a log 2 s after a run and missed its line, once in 37 reads. Its record was not kept. By the timers, two faults of that run can do it: a hung Garage node makes a write and
a listing take up to 2 s each, and a lost control node costs 0.8 s of silence and then six calls. Neither can be made fast enough, so the read now waits. A holder that has had an append for 0.9 s, or has just
taken over, holds a new read until that append and the workers' next ones are stored. Failing it with 503 would have satisfied the audit too, and helped nobody.
Seed 46817 then held in all 26 reads, in one run at a load of 55 to 90. That run broke `stores_and_routine_fail_nothing` with 1,312 invokes, while the witness was up to 5 s behind.

## Workers as witnesses

A hidden end went unnoticed if every control node that knew of it was down or emptied. Failing all reads until each has answered would make one dead node an outage. Each confirmation now
carries the shard's end under a MAC, and a worker shows its latest to every control node that it links to.

## Lost workers

A worker's notice came from its own write-ahead log, so one that lost its disk or never started again left none. Only the last option was built, so the numbers are arithmetic.

| Option | Verdict |
|---|---|
| The ledger keeps each worker's functions | Up to 1 MB more in each checkpoint. It learns nothing while the bucket is down, when most is at stake |
| A notice whenever a link breaks | Links break at any pause of 0.8 s |
| A notice in every log of the shard | It misses nobody, but with 3,000 workers every tenant would have them daily |
| **Workers tell every control node which functions are printing** | Chosen. At most about 100 small messages a second from a worker, and none from a silent one |

A control node writes the notices when the worker's next life does not vouch for a function, or after a minute of silence. It first asks the others, since it may have been the one that was cut off. The lists are only in memory,
so the write-ahead log's notices stay, for a cluster whose processes all die together.

At first an orderly stop was told only by a last, empty list, so control nodes that were paused just then announced a loss. The worker's disk now names the life that stopped, and the next life passes that on.

## Directories

A read without a start opened every segment's index: by arithmetic 20,000 for a week of a busy shard. A Bloom filter for each segment would take 1 GB of memory and must still be read once. Spans of
activity in the ledger fail for an hourly job. A directory has a bitmap for each function over 128 finished segments, so that read opens 157 objects, and the segments that have its lines. That size has not been measured.

## No loss without a notice

Three holes were left in those notices, and one notice was false. Only the chosen options were built.

| Hole | Option | Verdict |
|---|---|---|
| A function was listed some 20 ms after its first line | Its answer waits for the listing | An unfinished run still goes untold, and every call after a quiet spell pays a round trip |
| | **It is listed while it has a sandbox, and its first start waits for one control node** | Chosen. The wait overlaps the start, and ends after 100 ms. `push` lost a map's insert. An idle sandbox's function now gets a needless notice |
| The lists were only in memory | Sync them on workers and control nodes | A sync in cold starts, about 36 MB on each control node of a region, and still nothing for a function that began while they were down |
| | **Save only which workers run. If one is lost whose list nobody has, tell every function** | Chosen. Two small writes in a worker's life |
| A paused worker was called lost | Wait longer | Nothing tells a pause from a death |
| | **Say "out of reach", and say when it is back** | Chosen |
| A hidden end, with its witnesses down or restarted | Every head in etcd | It would wake every mirror for ever |
| | Fail reads until every control node has answered | One dead node would be an outage |
| | **Workers save their receipts, and etcd stands in for a control node that is away** | Chosen. At most one write a second from each control node, and none while all are up |

*A wrong guess:* that one control node's notices settle a loss for all. It may have missed the worker's last message. Each now writes those of its own list.

*Another:* that workers link before a restarted control node takes a shard over. The new test failed, because a read came first and the receipt was then ignored. A node now remembers where each of its takeovers
went on from, and a head that comes later gives every function of the shard a notice.

*A third:* that only sandboxes list a function. Its standby template did too, so a function that had never run on a worker was told of its loss, and a test failed whenever the template was built in time.
A template now lists its function only during a SnapStart init, and until its own lines are stored.

**Loss of power.** The write-ahead log was synced only once lines had waited a second, so a worker that came back with its disk had lost all that it had not sent. It is now synced every 100 ms while it has
unconfirmed lines, on another thread. Syncing before each answer would lose nothing, and add a disk's sync to every invoke that prints.
In a loop of 400-byte appends on a busy machine, three alternate runs each, an append's p99 was 25, 28 and 32 µs without those syncs, and 30, 53 and 31 with them. Invokes were not timed both ways, and no power was really cut.

## Workers that no control node hears

**A false notice.** A worker that was stopped after the control nodes, and returned over a minute after them, was called lost in every function's log. Only the chosen options in this section were built.

| Option | Verdict |
|---|---|
| Say nothing if its owner recorded its hosts as stopped | Owners record vanished hosts too. And a worker that stops with no control node keeps unsent lines, so its log is short until it returns |
| The worker records its stop in etcd or the bucket | It may write to neither, and may be the last node to stop |
| **Say "out of reach", and say when it is back** | Chosen. It is all that is known. "Lost" is said only once its next life does not vouch for the last |

The functions on a list were also never told of a return, if their worker came back by a restart.

**A silent loss.** A worker that was cut off from every control node went on starting functions, and its last list was believed.

| Option | Verdict |
|---|---|
| No first start without a control node | Their outage would fail invokes |
| Never believe a silent worker's list | Every function would hear of every lost worker |
| Send the list through a front-end | It fails when the control nodes are the ones that are paused or cut off |
| **Ask the owners for the worker's last lease** | Chosen. Their status already has it. One that is over 6 s younger than the list voids the list, so all functions are told, and new ones while leases go on |

A worker that was added after a control node started is matched to its hosts by its address, which fails behind NAT.

**A slow witness.** At a load of over 400, the test of a hidden end once got a short read. Its likely cause is that a successor gave the others only 0.8 s, and a worker that is paused for 2 s shows the same.
A node that finds a claim on a shard, and knows no head for it, must have lost its disk. It now waits up to 10 s for one. Other takeovers don't wait.

## What it assumes, and what is left

**Some copy of a log's end can be reached:** the bucket's, a control node's, etcd's, or that of a worker which sent the lines. etcd's is up to a second old. Otherwise the notice comes only when one returns.
No design closes this and keeps reads available. Take two histories: in one a segment was confirmed and the bucket lost it, and in the other it was never written. If all who knew are down, the rest are in the same state in both,
so to refuse the read in the first they must refuse it in the second, where nothing is wrong but a dead node. A commit to etcd before each confirmation would add one more witness, for 128 writes a second and logs that stop with etcd.

**Somebody who survives knows that a function may have run on a lost worker.** That is a control node, or else the worker's owner. By the same argument, if neither does, the choice is between telling every function of every loss and failing first starts in an outage.
We [now tell every function then](bugs/lost_worker_leaves_no_notice.md), and owners remember which functions they granted on each host.

Shards are fixed at 32, so more than 32 control nodes don't help.

## The tests that went

The reproductions `store_that_was_full_is_called_whole` and `many_logs_stall_the_stores` read the `LOGS` stream, which no longer exists. So did most tests of log storage.

| What they checked | Now |
|---|---|
| A store that was full gets every line | `test_and_while_the_bucket_is_full_or_down` |
| 40,000 logs stall neither upkeep nor reads | The lab's `logs`, in which any failed read or uncounted line fails the run |
| Lines outlive disks; tokens and `--follow` give each once | `test_each_line_is_read_once_while_control_nodes_die_pause_and_lose_their_disks`, the Garage test after it, and `a_token_gives_each_line_once_while_nodes_take_the_shard_from_one_another` |
| An empty store hides no line | `a_read_fails_while_a_segment_is_missing_and_writes_go_on` |
| A read is told of a trim | `every_token_is_told_once_when_lines_expire_before_it_reaches_them` |
| Floods, floors and reports' own quota | `test_a_flood_beyond_the_daily_quota_is_counted_and_costs_no_other_log_a_line`, `a_flood_uses_up_only_its_own_functions_day_and_every_dropped_line_is_counted` |
| A stolen worker | `tests/test_log_links.py`, `made_up_logs_share_one_quota` |
