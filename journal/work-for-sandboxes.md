# Charging a tenant for what the worker does for its sandboxes

**The decision.** Cgroups cover what a sandbox does itself. What the worker does for it follows three rules.

1. **It ends with the sandbox.** The task that reads a sandbox's output, and every connection that is relayed for it, is cancelled when the `Sandbox` is dropped.
2. **Its time comes out of the tenant's share of that thread:** a quarter, by measured CPU time, in short turns (`sandbox/thread_share.rs`).
3. **Its memory counts as the sandbox's** (`sandbox/account.rs`). The figure that the scheduler gets is the cgroup's memory, plus socket buffers, plus what the worker holds.

## The problem

Each limit was written for one sandbox, in a unit that stood for the cost, and the work ended when the far end of a socket closed. All three assumptions failed.

| A tenant could | Because |
|---|---|
| Keep over 80% of the worker's main thread busy with twelve sandboxes that print empty lines | Each sandbox had its own burst of 8 MB, and one read could hold 65,000 lines |
| Keep a descriptor and a log allowance for every clone that had died | A clone can hand its standard output to its template, so the socket never closed |
| Keep over 90% of the relay's thread busy, and delay a neighbour's new connection by 0.7 to 0.9 s | Only open connections and handshakes were limited, and not bytes or attempts |
| Make the worker's sockets hold 87 MB with 20 unread results | The kernel grows those buffers to megabytes, and charges them to the worker |
| Leave full TCP sockets with its template, outside every limit | Cgroup v1 keeps socket buffers in a separate counter, which we limited but never read |

## The options

| Where the work could run | Why, or why not |
|---|---|
| In the sandbox's init, so that the kernel charges it | The relay needs the worker's TLS key, which no init may have. Output would take a second hop, and a run's report would have to wait for it |
| In the fair queue that invokes use | That queue uses all of an idle thread, so one printer would keep it full, and every neighbour's invoke would wait for a turn. It also needs each cost in advance |
| **A token bucket of CPU time for each tenant and thread** | Chosen. It needs no model of what is costly, and the same 50 lines serve both threads |

Only the last was built. The per-sandbox limit on logs stays, because it decides which lines are kept, and protects a tenant's functions from one another.

## What went

| Gone | In its place |
|---|---|
| The pause after each read of a flood (`FLOOD_PAUSE`), and the read that had to empty the socket (`READ_BYTES`) | The share |
| The limit on new connections, with its own bucket for each tenant and its own queue (`NEW_CONNECTIONS_PER_SECOND`, `MAX_CONNECT_DELAY`) | The share. `connect` returns in the tenant's turn |
| Reading until the last writer has gone; relaying until both ends have closed | Ownership by the sandbox |
| Init's statement of whose function it is, which any process on the machine could also make | A random key, by which the worker finds the account |

Five constants came: the share, its burst, the size of one turn of output, the size of a relayed socket's buffers, and the delay of a refusal.

## Results

On 32 cores that other jobs were also using, with Linux 7.3 and cgroup v1, and one worker. `pytest tests/hostile -k tenants_share` makes smaller forms of the first three attacks.

| | Before | After |
|---|---|---|
| A neighbour's worst warm invoke, while 150 sandboxes each print 131,072 empty lines | 2,842 ms, and two of nine failed, in one run | 26 and 30 ms, and none failed. The printers take over twice as long |
| A neighbour's median call from a function, while one sandbox uploads on 900 connections. It is 4 ms when quiet | 889 ms, in one run | 4 and 5 ms |
| A neighbour's new connection, while twelve sandboxes reconnect in a loop: the median and the worst of each run | 17 and 932, 13 and 692, 15 and 765 ms | 4 and 41, 2 and 5, 3 and 47 ms |
| A small call from a function, or one of 200 KB each way | 2 to 5 ms | The same |
| **A call from a function with a payload of 5 MB; with a result of 5 MB** | 35 ms; 24 ms | **50 to 55 ms; 39 to 51 ms** |
| **New connections from one tenant on one worker** | 500 a second, and 500 at once | **About 400 a second, with no burst** |

The last two rows are the price. A tenant gets a quarter of the relay's thread even when nobody else wants the rest.

## Wrong guesses

- **That a share of the copying was enough.** Accepting and refusing a connection happened outside any turn, and a reconnecting tenant still delayed its neighbour by 0.8 s.
  The fix was backpressure: init does not finish the function's `connect` until the relay has answered.
- **That closing the worker's end frees all of the worker's memory.** An event that a clone never read stays queued at the clone's end, charged to the worker, and the template can keep that end.
  Nothing can take it back, so such a family is killed.

## What was still outside the budget

| A tenant could | Seen as | Now |
|---|---|---|
| Lose its busy function to smaller tenants that fill the code cache | With `code_cache_mb=50`, its code was recalled for being the largest, and then refused with 503 because no larger tenant could make way | The cache ranks code by `lease::budget`, as seats and memory do. A tenant below its share may always load one zip |
| Keep 6 MB in the worker for each invoke that waits for a hung init | 120 MB of payloads went unnoticed under `worker_memory_mb=100` | Events and results of 64 KiB or more count in the tenant's ledger, from their arrival until they are on the link |
| Keep 6 MB with half a reply, and 6 MB with each Node version's compile cache | Neither changed the sandbox's measured memory | A reply's buffer counts as its sandbox's. A cache counts for the sandbox that offered it and for the template, and goes with them |
| Page the operator by using up its own pids | 503 `ServiceException` for each start | A fork that fails while the tenant has over half of its pids is the function error `Lanternfish.TooManyProcesses` |

Uncounted memory harms a neighbour because the machine still runs short of it, and the policy then evicts from whoever looks largest.

The code cache lost all four of its own rules: no limit until half is used; then half of what others leave, or an equal share among two more tenants than there are; recalling by a
tenant's bytes times its code's idleness; and recalling at most a tenth of the cache at once. No constant came in their place. It keeps one preference: within a class, code that no sandbox
has goes first, because a cache is always full of that. A refusal is now `OutOfCapacityException`, as it is for memory.

The price is disk. A run can't be taken back, so recalled code stays until its runs end. It counts as committed, and the budget's headroom stops a tenant from adding more
when that nears the size of the cache. So the disk may hold twice `code_cache_mb`, where it held a tenth more. We considered never recalling code that is running, but a tenant can
start a long run on all that it has loaded, and then nobody else could load anything.

For pids we considered the kernel's count of refused forks. By its documentation, older kernels add those to the cgroup that forked and not to the one whose limit was reached, so
a sandbox's own limit of 256 would look the same.

## Still open

- The limit on pids is for each worker, so on a machine with several workers one tenant can take them all. Two tenants can reach the three quarters that all share.
- A relayed connection is charged for its four socket buffers. One that is stalled in both directions also has 64 KiB of copy buffers, and TLS's.
- Reading a result is not charged to the share, though it is done in parts of 128 KiB.
