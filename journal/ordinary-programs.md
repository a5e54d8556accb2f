# What ordinary programs expect

**Problem.** Programs that work on Lambda failed here, or silently gave other answers, for two reasons.

## Every refused call gave `EPERM`

`install` sets an ACL, and uses `chmod` only after `ENOTSUP`. We went through the table of system calls, and gave each refused one the result that programs carry on from.
Making `ENOSYS` the default was simpler, but wrong for privileged calls, where programs expect `EPERM`, and for hints, where Python raises on any error.

Only other forms of what was allowed already now reach the kernel: queued signals, `signalfd`, `futimesat`, `FIOASYNC`, `setreuid` and a few getters. The rest is imitated in the preloaded
library. Real inotify for `/tmp` would need init to check each watch's path, and would let tenants hold up the kernel's one SRCU domain for file events. We left it out.

We then ran nginx, Redis, git, rsync, procps, util-linux's scheduling tools, psutil, py-cpuinfo, joblib, LMDB, ZeroMQ, watchdog, chokidar, systeminformation, pidusage and two Prometheus clients.
Two things still fail: a watch in `/tmp`, and `lscpu`, which needs `/sys`.

`ifaddr` broke when the images got an `ld.so.cache`. `find_library("c")` had returned `None`, which means every loaded library, and now returned `libc.so.6`, which passed ours by.
So `dlopen` of that name now returns our library, which depends on the real one.

## The images were only unpacked

Debian splits off old time zone names, locales, `distutils` and `ensurepip`, only recommends Java's font libraries, and makes `ld.so.cache` at installation.
The list of libraries follows Amazon Linux 2023's minimal image from memory: we had no copy to compare with.

- **Locales.** `locales-all` is built with its glibc, so we keep its English part and run no `localedef`.
- **`/etc/os-release`.** `ID=amzn` would be false, and `ID=debian` makes Prisma look for an engine that no zip for Lambda has. An ID of our own with `ID_LIKE` is true enough.
- **`/var/lang`** in the image would be one more mount for every start and clone. A link beneath that mount point costs nothing.

## New cases of each kind

A model that had written none of this tried these at release 0.2.0. What it expected came from its knowledge of Lambda, and nothing ran there.

| Kind | Cases | Result |
|---|---|---|
| Bootstraps | Keys that are not text, a tenant's `PYTHONPATH`, a `BigInt`, `--import`, `fork`, Python 3.14's `multiprocessing` | Held |
| URLs | Repeated and malformed query values, a gzipped JSON body, Latin-1 text, a 206 with a wrong length, a status as text | Held |
| Runtime and Extensions APIs | `accountId`, a 7 MB response, a wrong request ID, `ping`, HTTP/1.0 | Held. Extensions also see `_HANDLER` and `LAMBDA_TASK_ROOT`, which Lambda withholds |
| Images | Media types, services, users and groups, `find_library`, certificates, `iconv`, `dbm` | Held |
| The sandbox | SQLite's WAL, `O_TMPFILE`, `fallocate`, FIFOs, links, process substitution, pidfds, abstract sockets | Held. `getloadavg` gives the machine's load |
| Signatures | Repeated keys, `=` in a value, dot segments and folded blanks, in headers and presigned | Held |
| Users' files | Ignore files in CP1252, with bare CRs, in two encodings at once, and with accents composed otherwise than the file's name | **The last deployed the file.** Patterns and paths are now compared in NFC |
