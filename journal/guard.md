# A guard that needs nothing that can run out

An owner gives a silent host's slot away 1.5 s after its lease has ended, without asking. So the limit on concurrency rests on the guard's killing that run in time,
and [on a full machine it did not](bugs/handler_outlives_timeout_on_full_machine.md).

## What a kill needed

| It needed | Which runs out when | Now |
|---|---|---|
| The guard's code | Another program fills the memory | A program of 360 KB, which locks all of its pages, the C library's too. That fits the 8 MB that an ordinary user may lock |
| A core | Other programs are busy, or the worker's cgroup has used its quota | `SCHED_FIFO` 99. Without that right, the least nice that is allowed |
| Two forks | Memory or pids are short | Two killers are forked before the first sandbox begins |
| Open files in the cgroup, and the kernel's memory for them | The kernel has to reclaim first | Only the killers open any. They have 300 ms, as before |
| As a last resort, a core for the pid 1 of all sandboxes, whose exit signals the rest | The machine is starved | The guard is that pid 1, and signals them itself with `kill(-1)`, which allocates nothing |
| That the guard lives | The OOM killer chooses it | It asks to be spared. If it dies anyway, the kernel kills its whole namespace |

The killed need nothing. A process with `SIGKILL` pending never returns to its own code, however long it waits for a core or for memory. That is why every way signals each process, and none relies on a sandbox's
init dying first.

The guard and the keeper of 0.4.0 are now one process. What remains of the old guard is the *helper*, which starts each guard and removes the cgroups in the end. A guard's death no longer ends its worker:
the helper starts another, whose spawners take no order until it has locked its memory.

## Options

| Option | Result |
|---|---|
| Lock the large program | Not built. It is many times what an ordinary user may lock |
| Lock only the pages that a rehearsed kill touches | Not built. A path that the rehearsal missed, such as an error's, would fault at the worst time |
| A second program beside `lanternfish` | Not built. Whoever copies the programs by name would lose it. `build.rs` compiles it, and `lanternfish` runs it from memory |
| Write it in C, as the runtimes' libraries are | Not built. The table's layout and the killing of a cgroup's members would then be written twice. The price of Rust is that plain `rustc` has no `libc` crate, so 16 functions are declared by hand |
| Threads for the killers | Not built. A namespace ends only with the last thread of its pid 1, and a killer may wait for the cgroup lock where no signal reaches it |
| A guard that can only kill everything, with single kills left to the helper | Not built. On a full machine one overdue run would then always cost every sandbox |

**The pulse stays with the helper.** A worker excuses a timeout if the whole machine may have stood still, and learns that from a process that beats every 50 ms. A real-time guard would beat
on while everything else starved, and functions would be blamed for it.

**A unit's `MemoryMin` does nothing by itself,** because `system.slice` has none to hand down. So workers have a slice of their own. The worker also copies the figure to the cgroup that holds its own
processes, or its sandboxes would get most of it.

## Figures

A worker had two cores and 600 MB, and another program left 3 MB of that. Four handlers with a timeout of 2 s slept on, under a limit of 4, while callers kept coming. Linux 7.3 with cgroup v1, on a busy virtual machine.

| The disk reads | Guard | Handlers' life past their deadline, by round | Most at once |
|---|---|---|---|
| 125 MB/s (4 MB left) | 0.4.0 | 0, 0 s | 4 |
| 15 MB/s | 0.4.0 | 1.4, 1.5, 1.5 s | 4 |
| 3 MB/s | 0.4.0 | 8.1 s. The worker had not recovered for a second round | 8 |
| 3 MB/s | This one | 0, 1.2, 0 s | 4 |

1.2 s is the guard's own time: the lease's 0.5 s of slack, and 0.7 s for the worker to act first. The protections were not measured one by one.

**A wrong guess:** that the first row would show the bug, as it had on a disk that reads 8 MB ahead. This one reads 128 KB ahead, so a page fault cost far less, and the disk had to be slower for the same wait.

## On cgroup v2

These ran once each in the emulator, on Debian's Linux 6.1 with systemd.

| As | What | Result |
|---|---|---|
| An ordinary user | An invoke; the guard's locked memory; its killing of each run at its own time; its own death | Passed |
| Root | `tests/vm/units`, with the slice, the worker's `memory.min` and all three protections in `doctor` | Passed, after one fix |

`doctor` had failed there. It built its sandbox in the cgroup of whatever ran it, and now asks systemd for one, as `up` does for a worker. No machine's memory was filled in the emulator.

## What is left

Without root the guard has no real-time priority, so a busy machine can delay it as it does any process that mostly sleeps. A cgroup of version 1 that has no `cpu.rt_runtime_us` denies it to root too, so the guard steps out of [the one that `up` makes](cluster-cgroup.md).
`doctor` and the worker's log say so.
