# Exact templates: sharing a Python import with no setting

**The decision.** A template runs the import until its next instruction could give another result in a fresh process, or has an effect. It forks *at that
instruction, inside a signal handler*, and each clone runs it again and goes on. [The guide](../docs/fast-starts.md) has the rules.

## The problem

With default settings every start paid 300 to 500 ms of CPU for its import, and half of a sale's buyers were refused. `SnapStart` must be asked for, shares IDs by design,
and one `time.time()` turns it off.

## What each part gains

The first three rows are from a prototype, in ms of a checkout's own CPU until its first answer (484 for a fresh process, 16 with `SnapStart`).

| | Checkout | Why |
|---|---|---|
| Fork at the first event, with no exceptions | 432 | `random` and `logging` are imported early |
| Reseed generators, and allow hash seeds, the pid and client TLS contexts | 278 | Stops at dateutil's reading of the year |
| Deferred values too (chosen) | 15 | Most draws at import are only stored |
| Only cache pure work, such as finding and compiling modules | 225 | Half of the buyers still failed. Not built; it would help after an early fork |
| Import "pure" modules early | 93 | Django crashed, and three small cases gave wrong values |
| Import twice and compare | | Unsound: two runs of `random() < 0.05` agree 90% of the time, and effects repeat |

## One pass, and not two

The prototype imported twice: once to find the last import or standard call before the first event, and once to fork there. Forking in the handler needs one import, loses nothing
before the event, and can't meet another event in a second pass. The fork may then interrupt anything, even a library's constructor under the loader's lock. That is safe because:

- **Nothing can tell that there was a fork.** `_Fork` runs no handler, and the template is told, and its thread's storage holds, the pid that every clone has. Recursive locks hold that ID. It is 4 because init's thread and
  the orphaning process come first. Making it 2 would need `ns_last_pid`, which we did not want to hand to a tenant's code.
- Filling in values runs Python in the handler, with the collector off, on our own objects alone.
- OpenSSL is told a *wrong* pid while a client's context seeds it, so it reseeds itself at its next use.

## What went wrong

- **Python reads the clock for every lock.** We meant to know those readings by the function's name, but the compiler had inlined it in a dozen places. They are known by a call of `sem_trywait` close by in the same function. A
  miss only forks earlier. A wait that has a deadline gives the template up, in case such a reading is in it.
- In 3.14, importing `ctypes` (as boto3 does) makes libffi read the clock and map code. One callback is now made before the watch.
- Classes are not made immortal, as `SnapStart`'s are: `gc.collect()` followed by `__subclasses__()` would differ.
- A standby template that was built before its version had bytecode kept the source for ever. It now waits for the bytecode.
- Standby templates evicted provisioned code from a small cache. They now get at most half of it.
- To list all of `SnapStart`'s obstacles we first inspected descriptors while gRPC's threads used them, which failed the version.

## Thirty set-ups

They were chosen after the rules were written: clients of AWS, Google, Azure, Stripe, Twilio, Slack, SendGrid, Anthropic, Redis, MongoDB, Elasticsearch and three SQL libraries; requests, httpx, aiohttp and Flask; validators,
JWT, Jinja, lxml, Pillow, numpy, pandas, structlog, Powertools and Sentry. The figure is the process's CPU when its handler begins, the median of three starts in Python 3.13 on a busy machine. It leaves out the fork and the first invoke.

**23 took under a fifth of a fresh start's CPU,** and 19 of those shared everything, at 1.3 to 2.2 ms in place of 52 to 1,379. Three rules were then added: `mbind`, Rust's search for a CPU quota (in `cryptography`), and the C library's
try of `nscd`. **That made it 28,** which is no longer a blind figure. pandas (265 of 396 ms) reads the clock in native code, and structlog (27 of 101) makes a log record. All thirty gave a fresh process's answer, and distinct IDs. Templates took up to 1.7 times an import's CPU to build.

## Forty thousand tenants

This is arithmetic from one measurement, and no run at that size. The lab's checkout has a template of 46 MB, with its init and its spare. A tenant has at most four versions on standby, each on two workers at the default limit.
So 40,000 tenants on 3,000 hosts need 1.2 GB a host if each has one such checkout, and 4.9 GB, in 107 templates, if each has four. A higher limit adds a copy for each 500.

**The disk runs out first.** Such a checkout is about 100 MB unpacked, and default templates could hold half of the code cache ([now 90%](standby-templates.md#two-gaps)): some 50 at the default 10 GiB. The worst case needs twice that `code_cache_mb`. They also get at most half of
the templates that a worker's open files allow, since at first they left none for `SnapStart`. When either is used up, later versions have fresh starts. Nothing yet makes an idle default template give way to a busy version's.

## Measured

On a 32-core machine that others kept at a load of 70 to 250, so the waits are upper bounds. No run on a quiet machine, and none against the last release, has been made.

| | Default | `SnapStart` |
|---|---|---|
| All of a worker's CPU for a start and its first order, in two runs of `starts --scale 0.5` | 53 and 45 ms | 51 and 47 ms |
| An idle checkout's first invoke, of 16: p50 and the worst | 19 and 34 ms | |
| One sale of 500 runs (`--scale 0.025 --stretch 0.2`): p50, p99 | 7, 36 ms | |
| The same with Django, whose whole import is shared | 68, 483 ms | |
| The same with FastAPI, shared until Mangum makes its event loop on the last line | 17, 213 ms | |

No buyer failed. We have not found out how much of the frameworks' waits is that load, and how much their first request.

## Left to do

- `SnapStart` still has its patterns over third-party source. Without them a version with boto3 would fall back, and its hooks would stop running. They can go once a `SnapStart` template runs under this watcher, with its values filled in by each clone.
- Formatting or slicing a deferred ID ends the sharing, and what follows pays in full. Caching pure work would halve that.
- Node has a watcher of its own, and the two could share their rules for system calls.
- Standby goes by what was changed last. Use would be a better guide for a tenant with many functions.
- One author wrote all of the differential test's cases.
- A second model read the two new `prctl` permissions in `init/src/seccomp.rs`, without running attacks or reading the kernel's source, and found no way to another tenant.
  `PR_SET_SYSCALL_USER_DISPATCH` turns the thread's own calls into signals: a diverted call does not run, every other meets the filter, and `fork` clears the setting.
  `PR_SET_TSC` is inherited, so a template can make its own clones fault when they read the clock, which it could kill anyway.
