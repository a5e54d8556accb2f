# Priming: make a clone's first invoke cheap

**The decisions.** If a package has `priming-event.json`, the worker invokes the version's template with it before the template is cloned.
If that loses the template, the worker builds another without priming. Python 3.13's code and constants are immortal in a template, and each template keeps one
spare clone. The code is in `crates/sandbox/src/template/` and `runtimes/native/immortal.c`.

All figures are from a 32-core AMD EPYC virtual machine with Linux 7.3, which other work kept at a load of 30 to 300. Most runs had a higher CPU weight
than that work, but shared the kernel's locks with it. So trust the page faults most, and the tails least.

| The first invoke with `SnapStart` and no sandbox, p50 in ms | Before | Now | Now, primed |
|---|---|---|---|
| The Python checkout | 46, 49, 53 | 18, 18, 22 | 13, 14, 14 |
| The Node checkout | 71, 62, 58 | 26, 30, 30 | 13, 15, 14 |

These are alternating runs of `lanternfish-lab run cold --scale 0.3`, without and with `--prime`. The targets were 25 and 12 ms, so only Python without priming met its own at this load.
The lab runs Python 3.11, which has no immortal objects.

## The problem

A clone is ready in a few milliseconds, but its first invoke then does all that libraries put off until first use, and copies every page that it
writes. With templates in place, that was the largest part of the slowest buyers' wait. Only the tenant knows an input that is harmless.

## Who makes the calls

| Option | Why not |
|---|---|
| The tenant calls its own code in a before-snapshot hook, as before | It misses the runtime's own path, and each tenant must write the loop and its time limit |
| Each runtime reads the file and calls the handler | Two copies of the rules. A process can't reliably stop its own handler that hangs, or survive one that exits |
| **The worker sends the event as ordinary invokes** | Chosen. Every style of handler, the timeout and the log work as they do for any invoke. A runtime only has to recognize the event that ends priming |

| A clone's first invoke of the lab's checkout | Page faults | CPU, ms | Primed: page faults | CPU, ms |
|---|---|---|---|---|
| Python 3.13, with no immortal objects | 1,524 | 15.7 | 941 | 7.0 |
| Node 20 | 1,110 | 18.3 | 577 | 6.6 |
| Node 24 | 1,270 | 29.4 | 664 | 11.2 |

Each is the median of five or six clones, as the process reports of itself. The 30 calls add 35 to 110 ms to a template's build.

## When it goes wrong

A template is built again on every worker, at any time, and perhaps in the middle of a sale. So a database that is down must not make the version
fail, or fall back to ordinary starts. There is one remedy, a second build without priming, for an error that the handler throws, a timeout, an exit, a child process, or a library whose IDs can't be renewed once it has been used.
The price is a second import, and at most 10 s for a call that hangs. Invokes get ordinary starts meanwhile.

At first a template was kept after an error, as any sandbox is. But a handler that had cached a rejected promise, or filled `/tmp`, then failed every invoke in every clone.

At first, too, nothing waited for the work that the calls left behind. A handler that set a timer to charge an order, and tested `LANTERNFISH_PRIMING` when it fired,
made 120 charges in four clones. Node's OpenTelemetry sent each of priming's spans once from every clone. The template now finishes that work with the variable still set, or is built without
priming. Node's timers are counted and not tracked, because an async hook would slow every promise. So one is missed if a timer from the import has fired meanwhile.

Random values are [recorded](repeated-ids.md) from before the import until the template is cloned, so priming needed no rule of its own. A handler that makes
an ID for each request is therefore named in the warning, though that is harmless. We can't tell it from one that keeps the ID for its next request.

## A lone clone waited for RCU

With priming, a version's first invoke still took 46 ms, and `Server-Timing` gave about 32 of them to the start, in which the clone used 3 ms of CPU.
The rest is [the kernel's RCU grace period](template-review.md#the-loan), which a move into a cgroup waits for unless another has just ended. In a sale the moves follow one another
closely, so only a lone start pays.

| Option | Why not |
|---|---|
| Fork straight into the cgroup, or let the clone move itself | Tenant code would hold the cgroup's file, and [could stall the machine](template-review.md#the-loan) |
| Run the first invoke during the move | The checks that keep a clone within its limits must come before it has threads |
| Mount cgroups with `favordynmods` | It is the operator's choice, for the whole machine |
| **Do the move ahead** | Chosen. A template keeps one spare clone that has passed its checks, as a worker keeps blank sandboxes |

A start takes the spare, and orders another once it is ready. During a burst none is ordered, so the sale makes as many clones as before.
A spare costs its template one idle clone, with two processes, and it takes no seat. A second start within some 30 ms of the first still waits.

The tests of this found an older fault. A clone is forked by a short-lived process in the clone's own pid namespace. If a start was abandoned and that process had not yet
been given a core to leave `fork`, it was killed with libc's locks held, and the template had to end. A clone now waits for it to exit.

## Immortal objects

A Python clone copies a page whenever it changes a reference count there, and merely using an object does that. From 3.12 on, an *immortal* object's count is never
written. But it is never freed either, so whatever it refers to is never finalized.

| What is immortal, in Python 3.13 | Page faults in the first invoke | Primed |
|---|---|---|
| Nothing | 1,530 | 945 |
| Strings, numbers, code, classes and modules | 1,310 | 695 |
| **Also descriptors, and functions that have no closure and no default arguments** | 1,250 | 630 |
| Also all other functions | 1,180 | 585 |
| Everything that the collector tracks | 900 | 410 |

The last two would keep ordinary objects alive, and so break their finalizers and weak references. Functions that were made inside another, or have keyword defaults, were left out later for the same reason, and the figures are from before that. Looking for strings inside containers that the collector does not track saved under 20 faults.

These are four alternating rounds, each the median of five clones: the clone's own CPU in ms, from its fork to the end of its first invoke.

| | Without | With |
|---|---|---|
| Python 3.13 | 16.7, 15.8, 16.6, 17.5 | 14.7, 15.9, 14.9, 15.2 |
| The same, primed | 10.6, 9.6, 9.1, 11.0 | 8.9, 8.5, 9.0, 8.7 |
| Python 3.14 | 17.1, 19.9, 16.3, 16.5 | 16.9, 16.8, 18.0, 16.3 |
| The same, primed | 10.9, 11.1, 9.8, 10.2 | 9.6, 9.5, 9.2, 9.0 |

It won 14 of the 16 pairs, and every clone has about a megabyte less of its own. It adds about 40 ms to a template's build. Python 3.13 exports no function that does this,
so we write the count ourselves, and only in 3.13. In 3.14 that [freed objects which were in use](bugs/python314_clone_frees_live_values.md).

## A small function's second sandbox

Its p99 had risen from 22 ms to 63–72. A worker built a template beside a version's second sandbox there, and seven of the eight slowest starts of a run fetched no code, so they were on
such a worker, where about a fifth of all were. Three concurrent runs of each of 120 functions built about 75 templates, which made about 25 clones between them. A worker now waits
for a version's fourth sandbox, and the same run builds none.

| `lanternfish-lab run cold --cases python`, alternately, in ms | Before | Now |
|---|---|---|
| The second sandbox, p99 | 50, 59, 53, 54, 40, 56 | 39, 31, 56, 35, 34, 33 |
| The third, p99 | 46, 59, 56, 122, 50, 52 | 65, 59, 89, 58, 71, 57 |
| The first, p50 and p99 | 23 to 27; 30 to 38 | 25 to 27; 32 to 36 |

All of these starts are now ordinary ones, and an ordinary start's p50 alone was 25 ms at this load, so the target of 25 could not be shown. The third sandbox's tail is no better, and
**we have not found why.** Two or three starts in each run take 35 ms longer than the rest, which looks like a wait for RCU.

We did find one such wait. The kernel doubles a process's table of file descriptors when it is full, and any thread that needs a descriptor waits meanwhile: 14 to 37 ms for each
doubling from 256 to 8,192, in a program with two threads. A worker passes several of those sizes in a sale, so nodes now grow the table as they start. It did not cure this tail:
its p99 was 38, 53, 66, 54 and 362 ms, against 48, 62, 103, 62 and 43 for a slightly earlier build. We have not measured its effect on a sale.

## What we left as it was

- **The prefetch of written pages** still pays. With priming and immortal objects, a prewarmed Python clone's first invoke took about 60 faults and 3 ms of CPU, against 580 to 700 and 5 to 6 ms
  without the prefetch. A primed Node 20 clone's took 4.2 ms against 6.5.
- **V8's random addresses for its heap.** Ignoring its hints to `mmap` cut a Node 20 clone's page tables from 1,050 kB to 360. But in four alternating runs of `lanternfish-lab run starts --prime`,
  a clone's CPU until it was ready was 21, 19, 20 and 24 ms, against 19, 19, 19 and 29 without. That did not justify replacing `mmap` in every sandbox.

## Wrong guesses

- **That priming would bring the first invoke near its target.** It saved about 10 ms of CPU, and the wait for RCU was 30.
- **That clones slowed a small function's second sandbox,** by holding the cgroup lock. No clone was made in that phase. Only templates were.
