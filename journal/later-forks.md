# Forking later: what ended real imports' sharing

**The decision.** An exact template goes on past a step if each clone can be given what a fresh process would have had. Each rule is for a kind of step.

**The problem.** The lab's checkouts shared everything, but set-ups with a tracer or a monitor shared almost nothing: those start first, and touch a file or make a log record as they do.

## Python

Milliseconds of a clone's CPU through its first invoke, by the sandbox crate's example `start_costs`, on a machine at a load of 50 to 130. Each set-up also makes its usual clients.

| Kind of step | Met in | How it is shared | Before | After |
|---|---|---|---|---|
| A small file in `/tmp`, `int(time.time())`, a socket that does not block | X-Ray, so Powertools' tracer | Each clone gets a copy; sums of a deferred time are deferred | 542, with the first alone | 9 |
| `/dev/null`, a program that is not there, log records that are dropped | Sentry | `Popen` fails without a fork; a record's times are deferred, and reused once it is dropped | 798, with the first two | 35 |
| A logged line | Most handlers | It is held with a placeholder for its time | 90 | 8 |
| A counter that starts at random | `rich`, which httpx imports if it is there | The counter holds the deferred number unread | 260 | 9 |
| `/proc/filesystems` | SELinux's library, so psycopg2 | It is constant | 19 | 9 |

A copy in `/tmp` has another inode and other times. So the watcher lets only the interpreter see such a file's status, and `os.stat` ends the sharing unless `os.path.exists` or its like called it.
Replaying the calls in each clone was weighed, and would have duplicated the copying that `SnapStart` already has.

A generator's seed was lost if it was set by `_random.Random.__init__`, which was not on our list of the ways to seed one. There is no list now: an unseeded generator has a known state, and any change shows.

## What is shared in 0.2.0

| The import | Then |
|---|---|
| Computes, reads its package and environment, makes clients that have not connected | It is shared |
| Prints or logs in the usual format, up to 64 KiB (in Python, 512 lines) | It is shared, and each clone prints that |
| In Python, only stores `time.time()` or its like, `int(time.time() + 60)`, `datetime.now()`, `uuid4()` or its text, `os.urandom`, a token of `secrets`, `random.random()`, a wide `randint` or the log stream's name | It is shared, and each clone fills in values of its own |
| In Python, makes up to 32 folders and files of 256 KiB in all in `/tmp`, makes log records that it drops, or tries to run a program that is not there | It is shared, and each clone gets a copy of `/tmp` |
| Computes in another way with a time or a drawn value, as by slicing or formatting it | The sharing ends there |
| In Node, draws a random value, reads the clock or copies the environment, sets a timer, reads a file asynchronously or loads a native addon | The same. Clones find the remaining modules compiled |
| Does anything else: connects, writes another file, sleeps, starts a thread or a program, or has native code read a clock or draw | The same |

At a few steps, such as `new Date()`, Node forks earlier: at the last `require` or use of `process`.

## Node

V8 copies numbers by value, so a time or a draw can't be deferred. What follows the fork was made cheaper instead.

| Change | Gain |
|---|---|
| Proxies before the usual first steps, as safe points | An import that computes for 450 ms and then reads the clock, draws, connects or writes now starts in 10 to 15 ms. Before, most of those repeated the computing |
| Clones reuse the template's lookups and sources | Node's loader went from about 40% of a Fastify clone's samples to 15% |
| `fetch` is loaded in the template | Hono's first invoke went from 30 ms to 9 |
| Certificate authorities are parsed in the template, as with `SnapStart` | Not measured |

Forking inside the denied call would need no list of functions. It was not built, because optimized code calls the clock where no JavaScript may run, and OpenSSL and the environment hold locks there.
`Date` itself is not wrapped, since code tells dates by their constructor's source.

What is left of Fastify is its own work: it reads the clock as it is constructed, and a third of what follows is Ajv compiling schemas.

Ordinary starts still have no cache for ES modules, or for bundles on Node 20. A template compiles both, so only the starts before it exists would gain.

## Templates give way

A template counted as memory that its tenant needed whenever its version had a run, even if that run was not its clone. Now one without clones is always evictable, before anything that is in use.
The limit on the number of default templates was a quota, which first comers kept. The scheduler now replaces one of the tenant that has the most.

## `SnapStart`'s patterns stay

Without them a version that imports boto3 would fall back to an exact template. It would start as fast, but its hooks and priming would stop running, which working programs rely on.

## On 32 quiet cores

At ea32a520 no buyer failed. The sales' p99 was 20 and 20 ms with FastAPI, 41 and 47 with Node's checkout, and **281 and 230 with Fastify,** which is no gain.
Fastify's slowest buyers waited for no start. They spent 260 to 300 ms in the runtime and outside the checkout's handler, where a lone clone's whole first invoke takes about 75 ms of CPU. The cause of that gap is not known.

A default Node start took 1.15, 1.04 and 1.16 times the CPU of `SnapStart`'s. Fastify's took 119, 145 and 121 ms, against 445 for an ordinary start.
Prefetching the working set for awaited clones too made that 103, 103 and 101; it has not been tried in a sale, and is not on. A larger young generation and `--no-sparkplug` changed nothing clearly.

Thirty new Python set-ups and fifteen for Node were chosen blind. **20 in Python and 12 in Node started in a fifth of the CPU.** The rules for logged lines, counters and `os.tmpdir()` were added afterwards, and made that 23 and 13.
Three more in Python pass by the figures, but are not counted: `start_costs` seems to overstate ordinary starts for all but its first handler. All packages shared one folder, so some loaded optional ones.

## More kinds, after 0.2.0

78 Python set-ups, many of them with native code, showed what else ends the sharing. 42 started in a fifth of a fresh process's CPU, and 53 do now. These are ms of CPU, in single starts on a busy machine.

| Kind of step | Met in | How it is shared | Before | After |
|---|---|---|---|---|
| An eventfd, a pair of sockets, an epoll with one watch | gRPC, so Google's clients; a new event loop | Each clone gets a copy | 226 | 7 |
| A reading of the clock that is thrown away | `get_clock_info`, `readline`, and `tzset`, whose year each clone checks | It is allowed | 172, with the row above | 7 |
| numpy's shared generator | pandas | It is replaced by one whose seed and state are hidden. Tried with numpy 1.23 to 2.6 | 125 | 7 |
| libxml2's hash seed | lxml | It is shared, as Python's is | 174 | 7 |
| `uname -p` | `platform.platform()`, so Azure's clients | The template runs the image's own | 131 | 9 |
| A date in a long text | numpy's `f2py`, so scipy | It is deferred | 510 | 95 |
| One random byte | passlib | The same | 61 | 8 |

The other 25 compute with a time or a draw (loguru, Celery, SymPy, joblib), read a clock in native code (pyarrow, `regex`), may run `RDRAND` unseen (DuckDB, OpenCV, Polars), start threads, or ask about the machine. No rule for a kind was found for those.

**Then 30 were chosen blind, and 26 started in a fifth of the CPU.** A model that had not seen the rules or the 78 chose them, though most of its packages are among those. **0.2.0's rules pass 25 of the same 30,** so this set is easier than the earlier one, and only lxml's rule shows in it.
pyarrow, Polars, scikit-learn and Snowflake fail. Each had its own folder with bytecode, and its own run of `start_costs`, with the median of three starts in Python 3.13.
In all 30, five clones had the same modules and kinds of globals as five fresh processes, and no draw repeated. A review then tightened the rules for epolls and `uname`, and the set was not run again.

## Deleting `SnapStart`'s patterns, tried

With Python's two lists emptied, 4 of 12 set-ups kept `SnapStart`, where 9 had. boto3, PynamoDB, pandas, loguru and `rich` lost it, and so would lose their hooks. No pattern is replaced by exact forking:

- **Those for an import** keep a version's hooks running. Hooks have effects and come after the import, so the watch would have to end before them, and a deferred value would be needed in the template.
- **The others are for priming calls,** which sign and send requests. No exact template makes those.
- **Node's are nearly all for numbers,** which V8 can't defer.
