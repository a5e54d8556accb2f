# What the fixes of 0.4.0 cost

Each bug's file has its own cost. These are the sales, on one machine of 32 virtual cores that ran nothing else. 4340c6d8 and a1828eeb ran in turn, three times each, with no warm-up.
The second has the fixes to clones and invokes, but not those that followed from testing them.

| `onsale --stretch 0.2` | Buyers' p99 at 4340c6d8, ms | At a1828eeb | Bystanders' p99 before | After |
|---|---|---|---|---|
| `--checkout python` | 30, 12, 13 | 16, 13, 13 | 15, 7.3, 6.9 | 10, 7.1, 7.3 |
| `--checkout node` | 30, 26, 24 | 25, 23, 30 | 9.2, 6.8, 6.6 | 7.4, 6.7, 9.5 |
| `--checkout python --snapstart --variant two-sales` | 456, 50, 181 | 213, 44, 56 | 68, 34, 47 | 70, 32, 26 |

No run failed a buyer or a bystander, or had a violation. The differences are within the spread. The first pair ran on a new machine, and its host kept the second of them waiting for 30 s.

The two sales reached at most 4,029 runs. Those that had [refused buyers](open-files.md) reached 4,389, in a longer run, so this is not yet proof that they are mended.
Fastify, the hostile sale, the alias move and the warm path were not measured then. A Node clone that uses `fetch` or TLS now loads them itself, which these sales may not show.

## At the end

4340c6d8 and 854b6e72 ran in turn, three times each, on such a machine, with no warm-up. The later commits change backups, mappings and the refusal of a malformed request.

| | At 4340c6d8 | At 854b6e72 |
|---|---|---|
| Buyers' p99, ms: `onsale --checkout python --stretch 0.2` | 23, 13, 12 | 25, 12, 11 |
| With `--checkout node` | 27, 25, 33 | 46, 55, 23 |
| With `--checkout fastify --scale 0.05` | 203, 152, 139 | 120, 142, 101 |
| Bystanders' p99 in those: Python | 16, 7.3, 6.7 | 18, 6.9, 6.2 |
| Node | 7.4, 6.9, 11 | 16, 24, 6.6 |
| Fastify | 8.7, 7.5, 7.5 | 8.0, 9.3, 6.6 |
| `warm --cases python --stretch 0.3`: CPU of an invoke at peak, µs | 251, 228, 230 | 223, 223, 236 |
| Its peak, in thousands a second | 31.3, 35.1, 34.7 | 34.3, 35.2, 32.8 |
| A serial invoke's p50, µs | 636, 525, 531 | 610, 591, 578 |
| Its CPU, µs | 1,153, 878, 896 | 1,124, 1,037, 1,065 |
| CPU that the host kept from the machine, s, over all four commands | 4, 8, 16 | 30, 29, 2 |

No run failed an invoke or had a violation. **Node's sale missed its target of 40 ms in two runs of three.** The host kept the most CPU from those two, but that is known only for the whole run, so it may be a real cost.
By medians, a serial invoke takes 11% longer and 19% more CPU, though 4340c6d8's first run was the slowest of all. The rest is within the spread.

A Node import shares less: it forks where `process` was last used before its first effect. One of the audit's, which computes between the two, shared 588 ms and now shares 10.

## Small sales on a busy machine

These are single runs of `onsale --checkout python --scale 0.02`, a fifth of the default, with a lightly optimized build beside other work. None had a violation. They are too small to show that any larger sale is mended.

| Variant | Failures |
|---|---|
| `alias-move` | None |
| `worker-dies,owner-dies` | 74 invokes got `OutcomeUnknown`, which is about the lost worker's share of the runs. None was refused |
| `outages`, with the owner, a front-end and two of six workers paused for 12 s | No buyer. 49 invokes of other tenants, 41 of which had waited at the paused front-end |
| `two-sales`, with `SnapStart` and 4,000 open files, at a load of up to 126 | **12% of buyers got 503,** and no bystander. By arithmetic those files give about 940 seats, for 800 buyers and the other tenants. Whether seats or CPU ran out was not traced |

## Full sales on a quiet machine

These are single runs of `onsale` at 29afbeca, at the default scale and length, with a limit of 20,000 open files. They did not alternate with another build. None had a violation.

| Sale | Peak of runs | Buyers' p99, ms | Failed buyers or bystanders |
|---|---|---|---|
| `--checkout python` | 2,103 | 14 | None |
| The same, `two-sales` | 4,345 | 137 | None |
| The same, `alias-move` | 2,087 | 12 | None |
| The same, `hostile` | 2,055 | 29 | None |
| `--checkout fastify --stretch 0.2 --scale 0.05` | 958 | 93 | None |

At ebcccfbf, also once each, the Python sale reached 2,077 runs with a p99 of 9 ms, and that Fastify one 1,012 with 66 ms. Neither failed anybody.

## Costs that have yet to be timed against 0.3.0

| Fix | Cost |
|---|---|
| [A paused owner](bugs/frozen_owner_serves_old_configuration.md) | On several machines, a round trip for each lease. About 30 ms if no other machine answers |
| [Unsent lines](bugs/unsent_lines_go_with_their_worker.md) | Lines cross the network twice |
| [Added machines](bugs/added_machine_is_open_to_functions.md) | A question to the worker for each outbound connection |
| [Disabled mappings](bugs/disabled_mapping_polls_on.md) | A question to the owner for each batch |
| [Names in Node's clones](bugs/small_differences_of_clones.md) | About 1 s of CPU for each Fastify template |
| [Backups](bugs/backup_has_no_queued_events.md) | They copy logs and queued events |
