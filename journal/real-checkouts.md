# Measuring a sale with real checkouts

**The lab's headline sale uses a Python handler that loads boto3, requests and pydantic, and uses all three in every invoke.**
A Node handler does the same with the AWS SDK, axios and zod. The CPU time of a purchase counts as added wait, priming is off
unless asked for, and every purchase is verified. [crates/lab/README.md](../crates/lab/README.md#the-sale) defines the figures.

## The problem

Every earlier sale used a handler that imports next to nothing, so its figures said little about a real tenant. These are the
new handlers outside any sandbox, in single runs on a busy 32-core machine:

| | Import, ms of CPU | First purchase | Third purchase | Peak resident, MB |
|---|---|---|---|---|
| Python 3.11, bytecode cached | 360 | | | |
| Python 3.11, no bytecode | 750 to 810 | 4.6 to 5.5 | 1.2 to 1.7 | 63 |
| Node 20 | 330 to 440 | 35 | 2.4 | 76 |

Node's first purchase costs 35 ms because the SDK and axios compile and load much on first use. A clone that was not primed
pays that too.

## Decisions

**The purchase is added wait.** The handler could sleep until its *start* plus the meant time, which would absorb the purchase.
But a clone's first invoke is slow because it copies pages and compiles code, and that is the platform's cost. So the handler buys
first and then sleeps in full. The floor of the added wait is therefore 1 to 3 ms, and the breakdown shows it as `handler`.

**Requests stop where they would be sent.** A stand-in server would add the sandbox's outbound network and another process to every
figure. Each library has a hook for its transport, so serializing, signing and parsing are real, and only sockets are left out.
The lab verifies the SDK's signature with the verifier that the front-end uses.

**A sandbox draws its name at its first run.** A name drawn at import is the same in all clones, and the checker would see one
sandbox running many invokes at once. An after-restore hook could redraw it, but the handlers must also run on builds without
hooks. Node's handler draws it with `Math.random`, so the checker also notices if clones repeat one another's random numbers.

**The generator runs at real-time priority.** A ramp that needs more CPU than the machine has delayed the generator too, and
its lateness counted against the platform. Only `onsale` asks for this, because closed loops at real-time priority would take
cores from the cluster that they measure. The lateness is reported with every sale.

**CPU time is read from each process's clock.** `/proc/PID/stat` rounds down to 10 ms, so a thousand clones that had each used
8 ms would have added up to nothing. This also makes `cpu_us` a little higher than before wherever there are many young sandboxes.

**A clone is "ready" when it has answered a health check.** From outside, a sandbox can be started without an invoke only through
provisioned concurrency, which takes another path. The figure includes one trivial invoke, so it errs on the high side.

**Handlers report their own CPU time.** The share of the CPU that went to finished starts needs the cost of each start that
finished, apart from those that were abandoned. Cgroups give only the sum of both. A handler's first answer carries its process's
CPU time so far, which leaves out building the sandbox, so the share is a lower bound.

**Lost warm sandboxes are counted with functions that never overlap.** Counting the busy bystanders' cold invokes would not do,
because a prewarmed sandbox can take an invoke while the old one is still there. Twenty functions are called once before the
sale and once after it, and must answer from the same sandbox.

**A slow worker has a CPU quota.** It gets 40% of an equal share of the cores, in periods of 10 ms, together with its sandboxes.
This is milder than a machine that loses 60% of every core to a neighbour: work that fits in the quota is not slowed at all.
`slow_worker_throttled_s` shows whether the quota was reached. Busy real-time threads on the worker's cores would be closer to
the real thing, but on one machine they would also slow the other nodes. We did not build that.

**Stages come in a `Server-Timing` header, on request.** Histograms on each node can't say where the time of the *slowest* invokes
went, because their tails belong to different invokes. Tenants can ask for the same header. A public URL does not give it, since
exact times help an attacker.
