# Getting a 20 MB zip to every machine

At the baseline each worker fetched the whole zip from the store and unzipped it on one thread. The store may serve it
at most 10 times, and the sale's p99 is decided by its first second: arrivals rise evenly, so that second holds 1% of
the ramp's invokes. Code that is late by a second is a miss whatever happens afterwards.

## From the store, a tree, or a tree for each chunk

One mechanism gives all three (`crates/worker/src/code/relay.rs`): a worker asks its parent for a 1 MB chunk, the parent
asks its own, and the root asks the store. Only the shape differs. Commit 8dba966 has a switch for each.

The full sale on 25 worker machines of 8 cores, one run each. The buyers' p99 is for each half second from the opening.

| Shape | Store served it | Buyers' p99, ms |
|---|---|---|
| Everyone asks the store (`LANTERNFISH_WITHOUT=peers`) | 24.7 times | 740, 450, 38, 41 |
| One binary tree, chunks pipelined down it (`stripes`) | 1.0 | 1,030, 740, 840, 510 |
| A tree for each chunk, 16 wide, with roots all round the cell | 1.0 | 910, 680, 450, 23; on a later commit 600, 340, 29, 22 |

We kept the last. In one tree everything below a slow machine is slow; with a tree for each chunk a slow machine holds up
only the chunks that pass through it.

**A wrong guess:** we expected peers to be faster than the store. With 25 machines they are not: three NATS servers
sent 500 MB just as quickly. On one machine with 10 workers the slowest buyer waited 250 ms without peers and 290 to
500 ms with them. Peers buy a store whose load does not grow with the fleet, and nothing else that we could measure.

A zip of one chunk skips the peers, because a handshake costs more than the store is spared, and so the cold start of
a small function never depends on another worker. Peers pass chunks on [sealed](sealed-code.md). One that serves bad bytes is not
singled out: everyone who got them falls back on the store. A dead or paused one is passed over for its parent.

## Unzipping, against an image made at upload

On those machines a worker spent about 300 ms fetching the zip and about 100 ms unpacking its 2,000 files on four
threads (`lanternfish_code_fetch_seconds`, `lanternfish_code_unpack_seconds`). We did not build a mountable image.
It could save at most those 100 ms, and it needs root and has the kernel parse a file system made from a stranger's
files. A lazily fetched one could save most of the 300 ms too, but a sandbox would then depend on the network for as
long as it lives. That is the thing to try if zips grow or the first second gets tighter.

After a power cut an unpacked folder can't be trusted, and syncing 2,000 files is slow. So a restarted worker keeps
only its zips, which their hashes vouch for, and unpacks them again.

## Why a real checkout's first buyers waited for code

They waited 0.3 to 1.4 s. A worker fetched the whole zip and only then unpacked it. An SDK has a thousand folders, and all unpacking on a machine
competed for the inodes of one ext4 block group. Now a zip is unpacked while its chunks arrive, its table of contents first (8450c0b), and each
zip gets a block group of its own (b89c92e).

These are the first 16 invokes of a function with the Python checkout's 22 MB of packages, which it does not import, on four workers that share
16 cores. Three runs each, alternately:

| | Slowest invoke's wait, ms | Fetching | Unpacking after that |
|---|---|---|---|
| 95a3f4f | 354, 335, 261 | 145, 129, 58 | 181, 173, 180 |
| 8e48426 | 244, 231, 232 | 117, 120, 111 | 92, 68, 78 |

So a worker that lacks the code still makes its first invokes wait a fifth of a second. A `SnapStart` version avoids that on the workers
that hold its template.
