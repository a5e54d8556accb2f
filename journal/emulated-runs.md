# Runs on cgroup v2

`make test-vm` runs on Debian's Linux 6.1 with pure cgroup v2, under QEMU's software emulation.

**The decision.** It uses QEMU 10, gives each file of tests a machine of three cores, and runs that machine's clock five times as slowly as the host's.

## A kernel that locked up

At d17e494b, under QEMU 7.2, all six cores reported soft lockups in threads of `lanternfish`, during the second test of `test_blame.py`. The console had no stacks.

We then booted the same kernel with none of our code. A shell wrote `50000` and `max` in turn to an empty cgroup's `cpu.max`, beside two or three Pythons that slept in a loop.
Each write flips a static key, so the kernel patches its scheduler.

| Emulator | Result |
|---|---|
| QEMU 7.2, a thread for each core | Hung within 50 pairs of writes, both times |
| QEMU 7.2, `thread=single` | Still running after 1,000 |
| QEMU 10.0, a thread for each core | Still running after 650 |

The hung kernel printed nothing, even at `loglevel=7`. QEMU's monitor showed three cores at one address, `update_curr+0x73`, with interrupts off, and the fourth waiting for a spinlock.
That fits the [stale translations](sandbox-processes.md#why-the-emulated-runs-kept-failing) that we had seen before. No machine has locked up under QEMU 10, and `test_blame.py` passes there.

**That the first lockup had this cause is an inference.** Our guess, the first CPU quota, can't be the whole story, because that machine kept one quota for its whole life.
A probe on `jump_label_update` showed what else is patched during `test_blame.py` and `test_cpu_shares.py`:

| Static key | Flips in 11 clusters | Why |
|---|---|---|
| `cpusets_enabled_key`, and its twin | 24 each | By reading, systemd makes and removes each worker's delegated scope |
| `__cfs_bandwidth_used` | 1 | The first quota |
| Any other | At most 1 | |

So in these tests the product flips no key all the time. But 247 such scopes in a row did not hang QEMU 7.2, so we don't know which patch it was.

## Making a cluster fit

An idle cluster switches between threads about 7,000 times a second. On a busy host that took nine or ten of the emulator's core-seconds.
Each row is one boot with two or three cores, on a host whose load was 120 to 770, so the wall times are rough.

| Option | Result |
|---|---|
| Real time | `lanternfish up` gave up, or had not finished after 105 s |
| `-icount shift=0`, a clock that counts instructions | Up in 92 s, whatever the host's load. But it has one host thread, and each idle second then took 16 |
| A slower clock by `libfaketime` | Up in 26 s. The other of two machines hung as it booted. We did not try its thread-safe build |
| **A slower clock by `slow_clock.c`,** with one Go thread for each store | Up in 35 s. Idle, it uses 2.3 of 3 cores |
| **And with timers that fire only at the tick, and no hardening** | Up in 27 s, and 1.7 cores |
| **Runtimes that are unpacked on the host** | 145 s less for each machine |

Tests keep their limits, in the machine's own time. A timer fires at most 250 times in each of its seconds, except in `test_kernel_memory.py`, whose tests send themselves signals.

The kernel's hardening is on again. In one boot of each, side by side, 0.1.0's cluster was up after 96 core-seconds without it, 101 with it, and 120 with precise timers too. Idle, it used 1.5, 1.6 and 2.1 cores.
At that cost three cores can't keep real time, so the slower clock stays.

## Results

**There is still no whole run.** The longest finished 21 of its 25 machines, and three tests failed. Each failed again at 59dc27b6, and has passed once, unchanged, since its fix.

| Test | Cause | Now |
|---|---|---|
| `a_neighbours_unpacked_files...`, as root | A slow worker [refused code that it would soon have had room for](neighbours.md#code) | The load waits |
| `socket_buffers_that_dead_clones_leave_behind...`, without root | Each member of a family has its room for `/tmp` from the start, and the sockets fitted in that | Sockets are held to the limit without that room |
| `a_family_that_keeps_a_dead_clones_unread_event...`, without root | It followed that test, and starts kept failing. By reading, the surviving family had over 1,024 descriptors in transit. The kernel counts those by user, against the sender's limit on open files | A new sandbox gets that limit only after it has sent its own. No test covers this alone, and a start with extensions can still fail so |

After the fixes, the host's load of up to 600 left time for only these:

| Code | Part | As root | As an ordinary user |
|---|---|---|---|
| 912f1b75 | `test_templates.py`, 17 | 16 passed. One could not create its tenant, at a load of about 300 | All passed |
| 912f1b75 | `test_blame.py` | Stopped near its end. One failed in the same way | Stopped as it began |
| 7d1aadb6 | Those two, and `a_neighbours_unpacked_files...` | Passed | |
| 7d1aadb6 | `test_small_machine.py`, 27 | Stopped when 22 had passed and none had failed | Not run |

Both builds were made just before those commits were rebased.

At 50562826, with hardening, `make test-vm` finished 10 of its 25 machines in 100 minutes, three at a time. None began while the host's load, which reached 586, was over 60.
Those took about five hours of one machine. `RESUME=1` is meant to continue such a run, but has not been tried.

| Part | As root | As an ordinary user | Minutes each |
|---|---|---|---|
| `lifecycle`, 418 | Passed | Passed | 70 |
| `test_bombs.py`, `test_kernel_memory.py`, `test_lies.py` | Passed | Passed | 12, 32 and 4 |
| `test_small_machine.py` | 21 passed and **2 failed** | Its one test that needs no root **failed** | 41 and 7 |
| `test_stalling.py` | Stopped after a third, with no failure | Not run | |
| The other parts | Not run | Not run | |

- **The test of 128 MB got 503, as both users.** We blamed the emulator's speed, and then the queue of starts, both wrongly: it failed again as both at e86cf685. The worker's log showed too few inodes, as two zips need 198,126 and a 6 GB disk
  allows the cache 196,608. With a disk of 32 GB the unchanged test passed at e86cf685, as both.
- **`a_steady_run_outlives_a_tenant_that_grows[quickly]` lost its steady run,** while the machine got about one of the host's cores. The kernel had killed only the hog's processes. The cause is not known. The test passed once after later changes to memory's grants.

### After 0.3.0

These ran as root, one or two at a time, on builds without LTO, while the host's load was 20 to 330. Each was started by `tests/vm/boot`, and not by `make test-vm`. No test failed, and no kernel locked up. No other part was run, and none as an ordinary user.

| Code | Part | Result | Minutes |
|---|---|---|---|
| 2f9e8eed | `test_small_machine.py` | 26 passed and 2 skipped. That includes `a_steady_run...[quickly]` and the kernel's choice of a victim | 49 |
| 2f9e8eed | `test_system_calls.py` | 72 passed and 3 skipped, and the neighbour's invokes never stopped | 4 |
| 2f9e8eed | `test_stalling.py` | All 36 passed | 15 |
| 2f9e8eed | `test_blame.py` | Stopped for the host's load, after 6 had passed | 7 |
| Just before 4bc8f7db | `pids` | Both passed | 3 |

At 29afbeca, with LTO, 16 of the 25 machines finished in two hours, three or four at a time beside other work. `make test-vm` started the first four, and `tests/vm/boot` the rest. No kernel locked up.

| Part | As root | As an ordinary user |
|---|---|---|
| `lifecycle`, 461 | 457 passed, 1 was ignored and **3 failed** | 460 passed and 1 was ignored |
| `test_small_machine.py`, `test_blame.py`, `test_cpu_shares.py`, `test_templates.py`, `test_trespass.py` | Passed | Passed |
| `units` | Passed | |
| `pids`, `test_system_calls.py`, `test_stalling.py` | Not run | Passed |
| `test_bombs.py`, `test_lies.py`, `test_kernel_memory.py` | Not run | Not run |

The same tests passed as an ordinary user.

At ebcccfbf, six machines finished in 100 minutes, on a host with a load of 40 to 140. No other part was run on that code, and no kernel locked up.

| Part | As root | As an ordinary user |
|---|---|---|
| `lifecycle` | Not finished after about 440 tests. The same **3 failed**, and their messages, which come last, were not read | Not run |
| `test_bombs.py` | 51 passed and **3 failed** | The same |
| `test_kernel_memory.py` | 60 passed and **3 failed** | 53 passed and **4 failed** |
| `test_lies.py` | Passed | Passed |

| Failure | Cause | Now |
|---|---|---|
| `node_imports_behave...`, on Node 22 | [A clone's clock was behind](bugs/node_clones_loop_starts_in_the_future.md) | Fixed |
| `a_template_that_cannot_be_cloned_says_why`, on two Pythons | The template was rightly refused, but the reason named Python and not `sleep`. On this kernel `Popen` returns before the child has its new program. With none of our code it did so 5,923 times of 5,943, and on Linux 7.3 never in 1,500 | The test waits for that |
| `...system_calls_outlast_its_freeze...`, in each kind of sandbox | [This kernel finishes those reads after a kill](bugs/long_calls_outlast_the_freeze.md). The kill itself came in time | Open. That part is expected to fail there |
| `...pins_pages_with_larger_fragments...`, in each kind | It is expected to fail, and passed, since [this kernel's packets are larger](bugs/disguised_pinned_pages_pass_the_limit.md) | Its fragments show the bug on both kernels |
| `...none_of_80_000_flocks...`, once | It timed out after 60 s. In the three other clones it took 55 to 57 | Unchanged. The emulator is too slow for it |

With those changes, only these ran again, each once and as root: the first test's four cases about starts on each Node, the second test on three Pythons, the third and fourth in ordinary sandboxes, the tests of locks and of the other fixes to clones, and `units`. Each passed, or failed as it is expected to.

### Before that

These parts ran on two to four cores each, and on builds from 29da862d to 4d999ea9. Only `units` and `pids` were started by `make test-vm` itself, and the rest by a script that picked tests.

| Part | As root | As an ordinary user |
|---|---|---|
| `test_small_machine.py`, 23 tests | 22 passed and 1 failed. `a_neighbours_unpacked_files...` ran with a clock fifteen times as slow | It needs root |
| `test_blame.py`, 10 | All passed | 4 passed. The other 6 look into init, which takes root. They failed, and are now skipped |
| `test_cpu_shares.py`, and `pids` | Passed | Passed |
| `hostile`, default clones, 122 | Five of the seven files, and none failed. The last test of `test_bombs.py` was stopped unfinished | None failed |
| `hostile`, `SnapStart` clones | 108 passed before it was stopped. No test of `test_stalling.py` could deploy its neighbour: we had just given the emulator the host's lowest priority. All 12 passed on a calmer host | Not run |
| `hostile`, ordinary sandboxes | Two of the seven files. One test failed as it deployed, with etcd out of reach, at the lowest priority. It was not run again | 87 passed and none failed, in four of the seven files |
| `lifecycle`, 418 | 44 passed and none failed: those that name no runtime's version | 167 passed, half of them in real time, and one only once it was corrected |
| `units` | Passed | |

**The failure** was `test_one_tenants_loads_take_at_most_128_mb_of_the_worker`. Its invoke got 503. With a clock fifteen times as slow it did not.
But the worker then grew by 129 MB, where on the host it grows by 68 to 88. We guessed at Debian's transparent huge pages, wrongly: with `madvise` it grew by 150.
It passed once with `MIMALLOC_PURGE_DELAY=0`, so the allocator probably still holds the first load's memory when the second begins. [That is fixed](allocator.md#loads).

Without root, a child that passes `MemorySize` ends its whole sandbox, since the worker kills it and not the kernel. One of those six tests of blame failed for that first.

### What was wrong

| Found by | What happened | Now |
|---|---|---|
| The test of a tenant that has used all of its pids, which had needed cgroup v1 | With v2 the spawner's own fork counts against the tenant, and its error had no cause. The invoke got 503 in place of `Lanternfish.TooManyProcesses`, as both users | Fixed, and it passes as both |
| A new test in which 120 processes grow together, within their tenant's share | The kernel killed three of them before the hog had lost its run. With 24 processes it killed none | [The tenant is frozen meanwhile](memory-grants.md#a-tenant-that-is-owed-memory), and all lived. Each was one run |
| `a_clone_gets_no_cgroup_file_and_is_limited_all_the_same`, without root | The test was wrong there: without fanotify a sandbox has [its room for `/tmp`](tmp.md) from the start | Without root it passes that documented limit by as much as it does `MemorySize` with root |

## Earlier runs, in real time

These used QEMU 7.2 and six cores for each machine, on a host with a load of 40 to 140. [The first runs](sandbox-processes.md#on-users-machines) are older still.

| Code | Part | As root | As an ordinary user |
|---|---|---|---|
| 6816c4d | `hostile`, stopped after 116 of 250 | | 102 passed, 8 failed, 6 expected failures |
| 6816c4d | `test_blame.py` | 9 passed, 1 failed | |
| 6816c4d | `test_small_machine.py` | 10 passed, 1 failed | |
| 91e5ec2, with the fix for sockets | `lifecycle`, 27 minutes | 380 passed, 1 failed | 380 passed, 1 failed |
| The same | `test_cpu_shares.py` | | Passed |
| The same | `hostile`, four machines at once | Starved from the third test on, and stopped | The same, from the second |
| The same | `hostile`, other files first, stopped near the half | 115 passed, 2 failed, 3 errors | 128 passed, 6 failed, 8 errors |
| Just before 641b18d | Tests that had failed, and new ones for memory. In a first try no cluster came up | 3 passed, 1 failed, 1 not finished | 8 passed, 1 not finished |
| The same | `units` | Passed | |
| 61bd15d | `hostile`, two machines on 12 cores of their own | Whole, in 51 minutes: 237 passed, 9 failed | Stopped at three quarters: 169 passed, 14 failed |
| 7eb4b53 | `lifecycle`, 18 minutes | All 382 passed | |
| Just before 947a47a | `limits` | 13 passed, and then the machine locked up | |
| With the controller and default templates, on a host with a load of 200 to 400 | A first invoke; default clones in Python and Node; from `lifecycle`, the CPU quota, a burst of clones, and Python's 96 differential imports | All passed, Python's after the fix for the vDSO | |
| The same | From `test_small_machine.py`, a tenant that grows quickly, and an error after a wait for memory | Both passed, after three tries in which clusters starved | |
| d17e494, at low priority on a host with a load of 70 to 230 | `limits`, twice, and exact starts; a machine often got under one core | No cluster came up | |

Between them, these reached every hostile test as both users.

### Bugs

- [Sockets were not counted without root](bugs/sockets_are_not_counted_without_root.md). Fixed, and its four tests then passed.
- [`/proc/1` was visible before Linux 6.4](bugs/init_is_visible_on_old_kernels.md). Fixed, and its test then passed.
- [An early signal can miss a wait for a lock](bugs/early_signal_misses_a_wait_for_a_lock.md). Fixed. Its test looks into init, so it now runs only as root.
- Default Python templates shared no import. This kernel's vDSO has 3,421 bytes to load in a mapping of two pages, and `mprotect` may not split that. Fixed.

### Tests that were wrong

| Test | Why | Now |
|---|---|---|
| `a_runtime_may_ask_again_for_an_event...`, 7 failures in an earlier run | By reading: its sandbox is idle while it asks, and is frozen if that takes over 0.4 s | It thaws the sandbox while it waits. All 18 passed |
| `test_descriptors_sent_with_a_reply...` | Before Linux 6.16 it expected an invalid response. Since a6e33f3 init passes on the bytes and drops the descriptors | It expects exactly that reply, and still counts the worker's files |
| `test_a_child_that_ran_out_of_memory...` | It needs the kernel to say that init was killed, which [takes Linux 6.15](../docs/security.md) | Before that it expects `Runtime.ExitError` |

### Failures that depend on speed

No limit was changed.

| Test | What happened |
|---|---|
| Clusters that did not come up, and deploys that got 503 | etcd or an owner was starved. `test_memory_that_a_template_keeps...` runs two clusters at once, and `test_a_steady_run...[quickly]` failed so twice. Neither has passed here |
| `test_locks_that_are_hidden_behind_mappings...`, `test_a_signal_interrupts_none_of_80_000_flocks...` | Their functions timed out, after 100 and 60 s |
| `no_size_of_nodes_pool_hides_a_thread`, 1 of 6 | The template was refused, but for work that had not ended in its 3 s |
| `test_the_tenant_pays_for_waking...` | The worker's thread was 14% to 17% busy, where 12% is allowed. That includes the neighbour's invokes. With `api` the connection was closed, probably at the 20 s that an unsigned one gets. Each has also passed, but ten of twelve cases failed at 61bd15d |
| `a_node_clone_can_do_all...`, `a_small_template_has_hundreds...`, `a_node_handlers_first_answer...`, `a_run_is_stopped_at_its_end...` | Failed in an earlier, more crowded run, whose messages were lost. Every case passed in all three runs here |

### Not explained

- `test_a_sandbox_that_is_slow_to_die...[ordinary]` failed two of three times, once with `OutcomeUnknown` in place of a timeout. The neighbour lived. We don't know whether the host or the attack held the worker up.
- `test_a_fork_bomb_dies_with_its_invoke[clone]` failed one of three times, and its message was lost. At 61bd15d the ordinary case got `OutcomeUnknown` in place of a timeout, [as on a starved machine](flaky-tests.md).
- As root, the neighbour's invokes once stopped during `test_system_calls.py`, at about the time that the other machine lost etcd.
- Two machines hung: one as it booted, before any of our code, and one with all six cores locked up in its kernel, during `test_a_steady_run...[on another worker]`. The emulator may be the cause of both.
