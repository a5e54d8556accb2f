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
