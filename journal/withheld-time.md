# One judge of how a run ended, and the time that the platform withheld

**The decision.** One pure function, `judge` in `sandbox/ending`, gives a run's outcome and its bill from a record of evidence. A thread measures waits for a core or for memory by sampling.
[The manual](../docs/billing.md) has the rules.

## The problem

Seven predicates in `sandbox.rs` and more in the worker decided blame, in an order that differed between runs and inits. None knew of a wait for a core, and the bill was the wall time whatever they decided.
At twice a small worker's capacity over 320 callers were told `Sandbox.Timedout` after 0.08 s of CPU each, and the tenant paid 820 s for 31 s of useful work. Beside a tenant that filled a worker's memory,
9 or 10 of 12 neighbours' inits were called timed out, and billed 27 to 29 s.

## How to measure a wait for a core

Only the last was built. The others were rejected by reasoning about the kernel's accounting.

| Option | Verdict |
|---|---|
| The sandbox's `cpu.pressure` | It averages over the cores that a cgroup has used, so a thread that migrates counts for a part. Some kernels boot without it |
| Each thread's run delay in `schedstat` | It needs a reading as every run begins, on the warm path. It loses children that have exited, and lacks the wait that is under way |
| The CPU time alone, at the timeout | A sleeper and a starved run look the same |
| **Sample whether any thread is runnable, and take off the CPU that the whole sandbox got** | Chosen. It needs no root, and is the same with both versions of cgroups |

Taking off all of the sandbox's CPU is what makes many threads and the sandbox's own cap useless to a tenant: either way it has had a core. Rounds come at random, so a run can't wake just for them.

**The cost,** as that thread's CPU time, from one run with 40 callers on a busy machine. The worker's loop gains two uncontended locks and no system call.

| Runs | For each |
|---|---|
| Brief | Nothing. The thread uses 0.5 ms a second, as when idle |
| Sleep 1 s, with a timeout of 30 s | 39 µs |
| Sleep 1 s, with a timeout of 3 s | 141 µs. That was when threads were read from a quarter of the timeout on. They are now read from half, which was not measured again |

## A spinner, or a run that needed a little longer?

Nothing tells them apart. On a busy machine a spinner must still time out, and on an overbooked worker a healthy event must not become a dead letter. So it matters who took the core.
If it was the worker's other sandboxes, the platform admitted too much. If it was other programs, the run is excused only when it got under a tenth of a core.

**A wrong guess:** we first excused only a run that had waited for over half of its timeout. Events that fetched for 1.8 s of 3 and then rendered for 0.6 s passed admission together, and waited 1.0 to 1.4 s.

| A wait excuses from | 40 such events | 12 events of 2 s of CPU |
|---|---|---|
| Half of the timeout | 40 dead letters | 3 dead letters |
| **A tenth** | None | None |

## Free CPU

A tenant can crowd a worker with runs that sleep until they are admitted, and then spin. Each is excused, so it would have the worker for nothing, and its events would never end.

| Option | Verdict |
|---|---|
| Bill an excused run for its CPU time | The buyers of an honest sale would pay for work that was thrown away. Retries would still be endless |
| Never excuse a wait behind the tenant's own runs | That is the overloaded sale itself |
| **A leaky bucket of free CPU for each tenant and worker** | Chosen. On one core with timeouts of 2 s, such a tenant is blamed after about 28 s |

## What each change gained

On a worker of two cores and 800 MB with cgroup v1, on a busy machine. One run of each, unless two are given.

| | Before | The judge alone | With [memory taken back at once](bugs/neighbours_init_starves_for_memory.md) |
|---|---|---|---|
| Neighbours' inits that were blamed, of 12 | 9 or 10 | 0, but 8 got 503 | 0, and all succeeded |
| Billed for those | 27 to 29 s | 0 | 0 |
| Events that ran again after throwing, of 75 | 50 to 60 | 1 | 0, 0 |

With admission by cores, the overloaded sale times nobody out. It was billed 137 s for 70 s of useful work, because its runs took under a second and the meter looked late.
Watching a run from its beginning when its sandbox's last run had waited brought that to 109 s.

## What is left

- Waits that are too brief for the samples stay on the bill, as the rest of those 109 s do. So does a worker's own stall in a run that finishes, since a sleeping handler loses nothing by it.
- A finite run that other programs leave between a tenth of a core and what it needs is blamed.
- The waiver counts only CPU. With cgroup v1, a tenant that stays at its hard limit of memory has its sleeping runs' timeouts excused without bound.
- All of this has run only with cgroup v1.
