# Exact copies: clone only what is recognized

**The decision.** A template is cloned only if everything that it holds is known to be copied exactly. Any other thread, child, descriptor, pending work or random
draw makes the version fall back to ordinary starts, with the reason. There are no warnings in place of that, and no package is excused by its name. A tenant may accept
draws with `LANTERNFISH_ACCEPTED_DRAWS`. `lanternfish init` no longer turns `SnapStart` on. [The guide](../docs/snapstart.md) has the rule as tenants see it.

## The problem

A template used to be cloned unless something that was known to be wrong was found. Thirteen bugs in [bugs/](bugs) were each something that was not known, or an excuse that was
wrong: clones repeated UUIDs, charged a priming order 120 times, sent Redis commands again, hung, or died for ever while `SnapStart` said `On`.

## What needs no accepting

A few draws need no accepting. They are recognized by the source around them, so a release that changes it falls back: the AWS SDKs' ID for each request, boto3's idempotency
tokens, the `ObjectId`s of `mongodb` and of Mongoose 6 and later, the keys that Fastify, core-js, `rich` and Python's OpenTelemetry API make for their own use, what `cuid2` (so superagent) draws as it
loads, and the seeds of Rust's hash tables.

`uuid`'s `v4`, `nanoid` 3 and 5, `uid/secure`, `uuidv7` and `dd-trace`'s
trace IDs must be accepted, but do not repeat, because each clone refills their pools of random bytes. No other buffer is ever changed.

Some readings need no accepting: the standard library's own, and, by the source around them, those of the AWS SDKs, X-Ray, `dateutil`, `requests`,
`httpx`, axios, Fastify, `lambda-api`, lodash, `loguru`, `ObjectId`, OpenTelemetry's exporter for Node, and Node's loggers Powertools, `pino` and `winston`.

A native library of yours prevents cloning if it reads the clock during init (`clock:NAME`, as `regex` does), or if its file shows that it can draw without being seen (`unseen:NAME`): it uses the runtime's
OpenSSL, the processor's generator or cycle counter, or a system call of its own. Nor can the template see what a child process or a `Worker` draws, so one that has run during init prevents cloning
even when it has ended (`unseen:processes`, `unseen:workers`). Python's `ctypes.util.find_library`, `platform.platform` and `platform.processor` each run a program.

Nor can it see a call through `cffi` or WASI (`unseen:cffi`, `unseen:wasi`). Python code that reads `AWS_LAMBDA_LOG_STREAM_NAME` during init prevents cloning too (`log-stream`).

Only some lines of those libraries are recognized, so priming with aiohttp, morgan, Fastify's logger, the SDK's presigner, or Powertools' metrics or `inject_lambda_context` needs a name accepted.

## The exceptions

| Exception | How it is recognized | Tested with |
|---|---|---|
| An idle HTTP connection | It is in a pool of `urllib3` or `httpcore`, or has the mark that Node's agent or undici gives an idle one | `test_client_libraries.py` |
| OpenBLAS's threads | They are gone after the handlers of `pthread_atfork` have run | numpy, in `test_snapstart.py` |
| A `random.Random()` that has no seed, such as aiohttp makes | Each clone seeds it again | `exact_copies.rs` |
| The AWS SDKs' request IDs, the keys of Fastify, core-js, `rich` and OpenTelemetry, `cuid2`'s fingerprint, `bson`'s counter and five bytes | By the source around the draw | `test_repeated_ids.py`, `test_applications.py` |
| Readings of the clock by SDKs, HTTP clients, frameworks and loggers | By the source around them, or because each priming call makes them again | `test_repeated_ids.py`, `test_client_libraries.py`, `test_snapstart.py` |
| The seeds of Rust's hash tables, such as pydantic's | `GRND_INSECURE`, or 64 bytes for a library that contains `ahash` | `test_applications.py` |

The pools of `uuid`, `nanoid` and their like are still refilled, but no longer excuse a draw. They hand out IDs, and `hyperid` keeps one as the prefix of all of its own.

## What it cost

These are the fourteen setups that `tests/test_client_libraries.py` had. Ten were cloned before, and two still are with no change. A setup that falls back pays
for its whole import in each sandbox.

| Setup | Before | Now, unchanged | With a hook or an accepted draw |
|---|---|---|---|
| Powertools' `Tracer`; Node's `http`, `https` and `fetch` | Cloned | Cloned | |
| `requests` and `httpx`, after a call at import with an ID of the function's own | Cloned, with a warning | Falls back | Cloned, if that draw is accepted |
| Node's OpenTelemetry, with a span at import | Cloned | Falls back | Cloned, if its draws are accepted |
| `ioredis`, and its bundle | Cloned | Falls back | Cloned, with hooks that quit and connect. The bundle was not tried |
| Python's `redis` | Cloned | Falls back | Cloned, with a hook that disconnects, if its pool's label is accepted |
| Python's OpenTelemetry over HTTP | Cloned | Falls back | Cloned, if it is started in an after-restore hook |
| The same over gRPC; `ddtrace` | Cloned | Falls back | Not tried |
| psycopg's pool, a `pino` transport, `node-redis` and its bundle | Fell back | Fall back | Not tried again |

The lab's two checkouts are cloned and primed as before. FastAPI, Express, Fastify, Mongoose and both AWS SDKs are cloned unchanged. NestJS (through `uid`), `pymongo`, Python's `redis`,
the OpenAI SDK and `dd-trace` draw as they load, and Litestar starts a thread, so these now fall back. `uid` and `pymongo` do keep state from which they make IDs. A primed handler that makes an ID of its own,
or that starts a thread, as FastAPI's synchronous routes do, is cloned without priming.

## What it does not catch

- A seed that can't be told from a setting, such as a server's answer. [That bug's page](bugs/fetched_seed_repeats_in_clones.md) has the routes, and a test that is expected to fail.
- Work in a list of the function's own, or in a scheduler other than asyncio's and Node's.
- A draw among over 2,000 accepted ones of its size from one function of Node's, of which only a sample is traced.
- Whatever follows from a draw that the tenant has accepted.
