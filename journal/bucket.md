# Code in a bucket

**The problem.** Each of three NATS servers held all code. With 300 MB, a control node read 900 MB at every restart, and a store refilled at 40 to 45 MB/s.
At the region's 10 TB that is 30 TB and 2.7 days. Our own repair also had some of the worst bugs.

Options marked "not built" were rejected by argument, and have no figures.

## Reading without a key

Cold starts must go on without etcd and control, and a worker must not be able to write or list.

| Option | Verdict |
|---|---|
| A read-only key on workers | Not built. Garage's read permission includes listing |
| A presigned URL in each grant | Not built. The owner's state machine has no clock, every cold grant would pay for it, and a relay's root fetches code that it was never granted |
| Presigning by control | Not built. It breaks promise 9 |
| **Workers ask a placement node to presign, on the link that they have** | Chosen. One round trip for each fetch that reaches the bucket. Placement nodes already hold the seal key |

## Deletions that land late

JetStream could purge "up to this sequence number", which spared a new upload of the same zip. Garage has no conditional delete, and a
paused node may apply a deletion long after we gave up on it. Checking the object's time first only narrows that window. So a name is never used again: a zip keeps its
key while its account uses it, and otherwise gets a random one. The cost is that two uploads of one zip that race through different control nodes are stored twice, and that
workers fetch a zip anew if it is dropped and then uploaded again.

Time unused is counted in rounds that reached etcd. Each cluster has its own prefix, or a new cluster, which names nothing, would empty its neighbour's bucket in an hour.

## A paused node

`object_store` retries only after a failure, through the same endpoint, and a paused Garage node accepts connections and never answers. We turn its retries off, and
hedge across endpoints. An emptied node answers 403 ("No such key") until it is repaired, so every error moves on to the next endpoint, and not only those that S3 calls retryable.

Hedging was not enough. The test passed twice, and then reads hung on both healthy nodes. Plain boto3 showed the same: a Garage node waits for the peer that it asked first, and which that is
depends on its pings. No client can mend that, so the guide and the tests set Garage's timeouts.

| `rpc_timeout_msec` | A ranged read on a node that asks the paused one first |
|---|---|
| The default | Even a HEAD took over 100 s |
| **1000** | 2.0 s |
| 500 | 1.0 s. Not chosen, since it leaves a slow disk little time to sync |

Two ways to a 503 were left. Once the two sound nodes had each failed for the hung one, a call only waited for its attempt on that one; it now tries them again until its time is up. And a write of code can't be
hedged under its own key (see below). A new key would have to reach the change that names it, so each blob has a second name, which differs in one bit. A write that hangs is repeated there, and readers look there after a 404.

## Backups

Naming the bucket's objects without copying them would make a backup depend on the bucket that it is meant to outlive, and on code that is collected an hour later. So backups share a
folder of sealed blobs. Each one still reads the whole folder, since damage that nobody looks for is found only by the restore.

## Wrong guesses

- **That failing fast was enough.** NATS's client had waited 5 s for a server, and callers rely on that: they return only to a worker that has waited. With the bucket down, a cold start
  with a timeout of 60 s used up its tries at once. Reads are now retried for 5 s.
- **That writing the same bytes twice is harmless.** Writes were hedged too, and under a load of logs Garage lost two confirmed objects. Each had two overlapping writes, of which we had cancelled one.
  Now a hedged HEAD finds an endpoint, one write goes there and is never cancelled, and a good copy of code is not written over. Two control nodes can still migrate the same
  blob at once, so a second pass reads everything again before the old copies go. That alone [left a window](bugs/migrations_of_one_zip_overlap.md).
- **That the accounting of disk room could go with NATS.** A folder shares its disk with etcd and events, so one tenant's quota could fill it. The rule stays, and now reads that disk directly.
- **That code which the bucket lacks is missing.** During the first migration of a real folder, `status` called all of it missing, which would have paged.
- **That `garage repair` heals a node at once.** Garage's connections go one way. The audit's first series of faults reconnected an emptied node only outward, so nothing was
  copied to it before the next node was killed. With two nodes out, calls failed, and a confirmed segment of a log read as a 404. The series now waits as the guide tells an operator to,
  and a read of code that gets a 404 goes on to the next endpoint.

## Figures

One run each, on a 32-core machine at a load average of 50 to 90, so they show only the order of size. Garage had three nodes on the same disk. Deploys and invokes are medians of five, timed through boto3.

| | Folder | Garage |
|---|---|---|
| From `up` until 300 MB and an added image of a crashed 0.1 folder have moved, with both control nodes killed once | 3.0 s | 15.5 s |
| The first backup of that, and the second | 1.1 s, 0.14 s | 1.6 s, 0.19 s |
| Deploying 1 KB, and its first invoke | 57 ms, 68 ms | 58 ms, 76 ms |
| Deploying 40 MB, and its first invoke | 0.95 s, 0.26 s | 1.6 s, 0.41 s |

`python -m audit local --garage --seconds 120`, with a node killed, paused and emptied: 52,061 calls, and no failed read or write of code. One check broke. A line
was not readable 3 s after it was printed, while a Garage node was paused and each of its calls could take 1 to 2 s.

## Garage on the quiet machine

Release 0.2.0, with three Garage nodes on the same 32 cores, one run each. The five minutes of faults ran side by side.

| A minute with | Invokes, none failed; their p99 | Deploys | Every line could be read after |
|---|---|---|---|
| Garage down | 2,467; 7 ms | 20 refused at once | 0.3 s |
| Garage slow | 2,577; 7 ms | 16 succeeded | 0.5 s |
| Garage full | 2,508; 7 ms | 20 refused within 0.1 s | 1.5 s |
| The folder down; full | 2,464; 2,458; 7 ms | 20 refused at once | 2.2 s; 1.7 s |

In `history`, all 6,000 tenants' counts were exact after 4.2 s. A run cost 386 ns to count, 7 to report and 45 on the control node: 0.3% of a warm invoke's 170 µs.

`logs` at full size never got past its set-up of 40,000 deploys, in 200 s. We blamed Garage's uploads, and had the scenario make only tenants. That run failed on its first read, which needs a function, and only after 150 s.
So creating tenants through the API is itself slow, probably because each creation looks through all names. The scenario now deploys the 202 functions whose logs it reads, and writes the other tenants straight to etcd.
It then ran once, with Garage's disks in memory and 102 s of CPU taken by the host. It stored all that was offered, 553,528 lines a second from 40,000 functions, and a line could be read after 1.8 s at worst.
The slowest of ten searches for a request among a million lines took 1,019 ms, which misses the second. The folder takes 67 ms. The cause was not traced; more fetches at once, or request IDs in a segment's index, are untried.

A hundred versions for each of 40,000 tenants were [measured](large-catalog.md#groups-and-outlines) with `catalog_mb=8192` and `etcd_quota_mb=32768`. The default `catalog_mb` still holds about 19 each,
since the larger one takes 4.4 GB on every control and placement node.
