# Running an invoke again when its host is lost

**Decision.** For a function with the tag `lanternfish:retry-on-host-loss`, the caller pings the worker while a run lasts. If the link breaks or
a ping goes unanswered for 100 ms, it starts a second, ordinary call for the same version, and keeps waiting for the first. The first definite outcome is the answer.
This is a hedged request, triggered by silence and not by latency. The decisions are in `lease/src/hedge.rs`, and
[the guide](../docs/functions.md#when-a-host-is-lost) describes the behaviour.

## The problem

When a worker dies, its buyers get "outcome unknown". When it freezes, they wait for their whole timeout. That must stay the default, since a checkout must not charge twice,
but a checkout with an idempotency key gains nothing from it.

## What we considered

**Give up the first run, and retry within the same call.** This is the smallest change. But a worker that is silent for 100 ms is often only slow, and if the function is at its limit
the retry gets no slot. An invoke that would have succeeded would then fail *because* it had asked for more reliability. So the two runs race.

**Let the owner tell callers that a host is suspect.** It knows after 100 ms, from heartbeats. But it doesn't see a cut between the caller and the worker, it may be lost in the same
fault, and it would need a new message. The caller already has a ping. All runs on a link share one, and a link that carried anything in the last 40 ms needs none.

**Let the second run take over the first one's slot.** The limit would no longer be exact, as a frozen worker's sandboxes may still be running.

**Tell the owner which worker to avoid.** It already chooses last a worker that the caller can't reach, and that warning travels ahead of the second acquire on the same link.
The only change to messages is one flag in the grant, so that a front-end with an old catalog can't run a function twice that no longer allows it.

The subtle case is a refusal of the first lease that arrives after the second run has begun. A refusal normally proves that nothing ran, and may end in a 503, which SDKs retry.
Now it proves that only together with the second call's own error. 150 random seeds did not notice when we took that clause out, so it has a scripted history.

## Measurements

One local cluster with four workers and real Python sandboxes, on a 32-core machine that was busy with other work (load average about 50). One hundred clients in a closed loop invoked a
handler that sleeps 500 ms, with a 5 s timeout and a limit of 400. One worker got a signal after 4 s. Each row is one run of 7 s.

| Signal | Tag | Invokes | Failed | Slowest | Second run began after the fault: median, worst |
|---|---|---|---|---|---|
| `SIGKILL` | Off | 1,392 | 23 | 0.55 s | |
| `SIGKILL` | On | 1,358 | 0 | 1.02 s | 11 ms, 19 ms |
| `SIGSTOP` | Off | 1,247 | 23 | 5.0 s | |
| `SIGSTOP` | On | 1,353 | 0 | 1.14 s | 144 ms, 158 ms |

`make test-cluster ARGS="tests/test_host_loss.py -rP"` prints the same delay for a single invoke, which needs a cold start: 57 ms and 192 ms.

## A budget

At first nothing limited second runs but the function's concurrency. A worker that was only overloaded could miss a ping again and again, and each
time every eligible run on it was repeated, on other workers that were as busy. We found this by reading, and have not seen it in a sale.

A caller can't tell a slow worker from a frozen one, so a budget can't stop the first burst. It must let all of a lost worker's runs be repeated at once, and
stop that from going on.

| Option | Why not |
|---|---|
| Envoy's: second runs under way may be a fifth of the runs under way | One worker of four has a quarter of them |
| gRPC's: a bucket of fixed size, which successes refill | No one size suits both a sale and a small function |
| **Finagle's: a fifth of the first runs of the last ten seconds** | Chosen, as `tower`'s `TpsBudget`. A sale of one-second runs has saved up twice its concurrency |

Each tenant has its own, or one tenant's long runs could spend another's. A run that finds no room asks again at each later ping. A second run that
*replaces* a first, whose link has broken, needs no budget, since it does not add to the runs under way.

Nor does it apply once the worker has sent nothing at all for half a second. We first thought that only runs of over ten seconds would ever be held back. But a burst from idle has saved
nothing: of 100 such runs, 13 and 27 ended with an unknown outcome when a worker froze, where none had before there was a budget.
