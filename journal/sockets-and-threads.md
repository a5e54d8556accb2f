# Sockets and threads: close what will reconnect, and let fork handlers restart the threads

[exact-copies](exact-copies.md) has replaced much of this decision: what is not recognized now causes a fallback.

**The decision.** Each clone makes its own copy of its template's listening and UDP sockets. It finds a connection closed, if the code that
made it is known to connect again or is the function's own. In Python, a template may have threads if a trial fork shows that their libraries stop or restart
them. We revive no thread of the function's. In every other case the version falls back to ordinary starts, and is told the package and the hook.

## The problem

Of thirty ordinary setups, eight fell back, because a tracing or database library had opened a socket or started a thread during init. Such a function's
sale collapses. The reason often named no library: "it has a socket open" was X-Ray's UDP socket. Priming makes this more common, since a handler that has run has connected.

## Connections

| Option | Verdict |
|---|---|
| Close every connection, as Lambda does | `SnapStart` is on in every project that `init` makes. A `psycopg` connection that is made at import would then fail in every invoke, and `pg` would end the process. Those functions work today, slowly |
| Close all but those of a list of clients that don't recover | A client that is not on the list breaks. A pool may also keep what must not repeat, such as MongoDB's session IDs, with which a server recognizes a retried write |
| Close them all if the function has an after-restore hook | Our own warning about random values tells people to add such a hook, for another purpose |
| **Note who connects, and close for a list of clients that recover** | Chosen. An unknown client costs a slow start |

None of the first three was built. The owner of a connection is taken from the stack at `connect`. A connection that native code made has no owner, and causes a fallback unless
the trial fork shows that a fork handler closes it, as gRPC's does. In Node, a file of over 16 KiB may be a bundle, so it does not count as the function's own code.
`ioredis` is recognized by its source, so in a bundle too.

A closed connection is a new TCP socket that has been shut down, under the old number and in the old epoll sets. The template closes its own sockets before it makes the first clone,
so none is ever inherited. Node waits for HTTP requests that are under way, because `const secret = fetch(...)` without an `await` would otherwise be rejected in every clone. A name that is being
looked up still prevents cloning, although its socket is UDP: the answer would be lost.

## Threads

| Option | Verdict |
|---|---|
| Revive them, as we do [Node's own](node-clones.md) | In a prototype `ddtrace` made one trace ID in all ten copies, and `Math.random` repeated inside a `Worker`. It would need a setting, and gains three setups. Not built |
| Accept the threads of any package that has registered a fork handler | A handler may only reset a lock. `concurrent.futures` has one, and its idle workers are still gone |
| A list of libraries | It can't know a release that we have not read |
| **Fork once as a trial, and compare the threads** | Chosen. A thread must have been stopped by a handler, or have a successor that runs the same function in the child |

A library that forgets its threads and starts others only when needed looks like one that lost them. AnyIO is the only one that we accept by name. Sentry's worker thread is not accepted: by our reading, the dead
thread stays first among the waiters of its queue, and would take the wakeup for the first event. OpenTelemetry and `ddtrace` drop their queues in a child, so the template flushes them first.

**Handlers that were registered with `pthread_atfork` run too early for us.** gRPC's start threads as the child's `fork` returns, when a clone is not yet in its cgroups and its init requires it to have one
thread. They also stop and restart the parent's threads at every fork, and a process that has entered another pid namespace can't start a thread. So the process forks once, and the child serves as the template from inside
the first of its fork handlers, which is ours. Clones come from `_Fork`, which runs none. Each returns from our handler in its own sandbox, and libc runs the rest. The parent replaces itself with a small
program that waits, since init watches its pid. A process that has no threads takes the old path, and pays for none of this.

## Results

Each setup was deployed with `lanternfish deploy` and its newest packages to a cluster with one worker, and got 20 invokes at once. The receivers were Redis 7, Postgres 15, the collector of
`tests/harness`, and a stand-in for MongoDB that only answers. X-Ray's UDP went to a socket in the same sandbox, since UDP can't leave one. Every setup, before and after, gave 20 distinct IDs and delivered all of them.
The thirty were made for this measurement. `make test-cluster ARGS=tests/test_client_libraries.py` runs fourteen pinned setups of the same kinds.

| Setups | Before | Now |
|---|---|---|
| Python: Django, FastAPI, Flask, SQLAlchemy, pymongo, pandas, Sentry, Powertools | Cloned | Cloned |
| Node: Express, NestJS, Hono, Drizzle, OpenTelemetry, pino, sharp, bcrypt with argon2, Sentry on Node 24, Mongoose, dd-trace | Cloned | Cloned |
| Python's `redis` and Stripe, and Node's Stripe with the AWS SDK, each after a request at import | Fell back | **Cloned** |
| Python's OpenTelemetry, Powertools with `Tracer`, `ddtrace` 4.16, Google Cloud's clients; `ioredis`, connected | Fell back | **Cloned** |
| psycopg's pool; pino with a transport; Sentry on Node 22 | Fell back | Fall back. Each is named, and is cloned with the hook that is shown |

That is 27 of 30, where 19 were before. It was 22 when we first counted, because no server answered then. SQLAlchemy, pymongo, Drizzle and Mongoose connect in their first invoke here. **SQLAlchemy, pymongo, `pg` and Mongoose all still fall back if they
connect during init,** as do `ddtrace` 3, `confluent-kafka`, and Python's Sentry once it has sent an event.

These are the median waits of those 20 invokes, in ms, from three alternating runs. The 32-core virtual machine was shared, at a load of 60 to 270, so they show only the size of the change.

| Setup | Before | Now |
|---|---|---|
| OpenTelemetry | 447, 494, 427 | 100, 557, 82 |
| Powertools with `Tracer` | 549, 457, 410 | 61, 59, 74 |
| `ddtrace` | 859, 1,146, 937 | 136, 288, 134 |
| Google Cloud's clients | 898, 966, 820 | 172, 203, 183 |
| `ioredis` | 381, 375, 308 | 255, 206, 359 |

`ioredis` gains little, because each clone's first command waits for the client's retry delay: the handler took about 150 ms. The parent that waits for a threaded template has 2 MB of its own memory.

## Wrong guesses

- **That every thread needs a successor.** `ddtrace` stops all of its native threads before a fork, and starts its writer in the child only at the first span.
- **That a thread which is gone after the trial was stopped by a fork handler.** A chain of `threading.Timer`s also replaces its thread, and would have been cloned without it. Only native threads are now excused in that way.
- **That a pool's connection is always idle.** A response that `urllib3` or `httpx` had not finished reading looked empty in every clone, with no error. It now causes a fallback.
- **That the nearest caller outside the standard library owns a connection.** In an `asyncio` task that is whoever runs the loop, so `nats-py`'s connection was closed as the function's own, and every invoke failed.
- **That a Node clone could wait for its pools to notice the closed connections.** The function's timers then ran before its after-restore hooks. The clone now destroys those sockets itself.
- **That gRPC needs `GRPC_ENABLE_FORK_SUPPORT`.** Versions 1.68 and 1.86 passed the trial without it.
- **That Sentry's `registerEsmLoaderHooks: false` avoids its thread on Node 22.** It did not, so the advice is to call `init` in an after-restore hook.

## What it does not catch

- A native library that stops its threads at a fork and never starts them in the child, or one whose threads replace themselves during the trial.
- A thread that is blocked while it holds a lock that its library does not reset. The template waits only until Python's threads are not running.
- What OpenTelemetry's metrics counted during init, and the spans that a Node tracer had queued in a template that was not primed, which every clone sends.
- By our reading, a command whose answer `ioredis` is still waiting for, which every clone would send again.
- A function's own connection that it never makes again. It gets a warning, and then fails as it would on Lambda.
