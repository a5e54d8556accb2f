# Priming: make a clone's first invoke cheap

**The decision.** If a package has `priming-event.json`, the worker invokes the version's template with it before the template is cloned.
If that loses the template, the worker builds another without priming. The code is `crates/sandbox/src/template/priming.rs`.

## The problem

A clone is ready in a few milliseconds, but its first invoke then does all that libraries put off until first use, and copies every page that it
writes. With templates in place, that was the largest part of the slowest buyers' wait. Only the tenant knows an input that is harmless.

## Who makes the calls

| Option | Why not |
|---|---|
| The tenant calls its own code in a before-snapshot hook, as before | It misses the runtime's own path, and each tenant must write the loop and its time limit |
| Each runtime reads the file and calls the handler | Two copies of the rules. A process can't reliably stop its own handler that hangs, or survive one that exits |
| **The worker sends the event as ordinary invokes** | Chosen. Every style of handler, the timeout and the log work as they do for any invoke. A runtime only has to recognize the event that ends priming |

## When it goes wrong

A template is built again on every worker, at any time, and perhaps in the middle of a sale. So a database that is down must not make the version
fail, or fall back to ordinary starts. An error that the handler throws ends priming and keeps the template, as any sandbox is kept after one. For all
else there is one remedy, a second build without priming: a timeout, an exit, a child process, or a library whose IDs can't be renewed once it has been used.
The price is a second import, and at most 10 s for a call that hangs. Invokes get ordinary starts meanwhile.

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
