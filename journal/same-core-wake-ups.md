# Waking a runtime on its worker's core

**The decision.** The kernel goes on choosing the core. Choosing it ourselves saves 10 to 18% of a warm invoke's CPU, but a handler's threads inherit the choice.

**The problem.** The kernel wakes a runtime on an idle core. In `warm`'s profile the two largest items are the two ends of that: signalling the other core is a quarter of the time of workers and owners,
and arriving there is a sixth of Python's. No function of ours has 1% of the whole.

## What we tried

Each variant calls `sched_setaffinity` around [the mailbox's](mailbox.md) wake-up. They took turns within one run of `warm --brief`, six times for 1.5 s, on a quiet 32-core EPYC. That cancels the machine's drift.
An nginx hop was 56 µs of CPU, and its serial median 171 µs. The switches are in bd181659.

| | CPU at the peak, µs | Mean, in hops | Of which the worker; the sandbox | Serial p50, µs |
|---|---|---|---|---|
| **The kernel chooses** | 151, 173, 173, 163, 176, 174 | 3.0 | 42; 51 | 476 to 579 |
| The runtime is held to the worker's core for the wake-up only | 136, 146, 156, 154, 159, 157 | 2.7 | 38; 37 | 470 to 520 |
| It stays held there | 142, 145, 154, 150, 144, 148 | 2.6 | 34; 38 | 469 to 541 |
| And so does the worker's loop, for 20 ms in every 22 | 146, 135, 132, 145, 136, 137 | 2.5 | 31; 34 | 435 to 493 |

The last row just reaches the target for CPU, and none reaches the median of 2.3 hops. The last two give a function one core, whatever it was promised.

## Why not the second row

**A wrong guess.** We took it to be invisible, since the worker frees the runtime straight after waking it. But the runtime often takes the core first.
A handler that starts a thread found that thread held to one core in 250 of 500 invokes, and in none of 500 without the switch. Such a thread stays so for life.
A hostile tenant would gain a pinned process, which the filter denies it because a process that it can starve can hold a kernel lock for long.

Two ways around that are closed. Having init free each new thread puts a round trip into every `clone`. And the one wake-up that Linux makes on the waker's core without
any affinity is that of a seccomp listener, of which a sandbox has only one: its init.
