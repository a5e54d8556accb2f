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
fault, and it would need a new message. The caller already has a ping. All runs on a link share one, and a link that carried anything in the last 20 ms needs none.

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

## In a sale

`lanternfish-lab run onsale --checkout python --snapstart --retry-on-host-loss --variant worker-freezes` reports `second_run_max_ms`, which was 306 and 372 against a target of 250.
We listed each second run's stages in two runs at scale 0.1, on a 32-core machine that was busy with other work (load average 31 to 84). They had two parts.

**Noticing took about 150 ms,** where the timeout is 100. The caller looked at the link every 40 ms, and pinged only after a whole interval without a message, so up to 80 ms
passed before the ping. It now pings exactly 20 ms after the last message. The timeout is the same, so a worker that stalls for less than 100 ms still causes no second run. These are
the second runs caused by ten pauses of each length, with one invoke under way:

| Pause, ms | 60 | 90 | 110 | 130 | 160 | 190 |
|---|---|---|---|---|---|---|
| Before | 0 | 0 | 1 | 1 | 8 | 10 |
| After | 0 | 0 | 6 | 10 | 8 | 10 |

So pauses of 100 to 160 ms now cause second runs that they mostly did not. A quiet link with such a run on it carries up to 50 pings a second, where it carried about 12.

**The queue on the other workers took up to 165 ms.** About 170 second runs arrive at once, and most are served by a sandbox that another run has just left, before a clone is ready. That
is not fixed. The burst was spread unevenly, from 9 to 20 starts on a worker, and we guessed that the owner gave too much weight to the runs that a host already has. With a quarter of that weight the spread was
no better (6 to 26, and 1 to 84 on an overloaded machine), so the weight stays.

| | Scale | Load average | `second_run_p50_ms` | `second_run_max_ms` |
|---|---|---|---|---|
| Before | 0.05 | 53 | 174 | 285 |
| | 0.1 | 31 to 84 | 251, 223 | 371, 376 |
| After | 0.07 | 58 to 127 | 133 | 229 |
| After, with the other weight | 0.07 | 124 to 317 | 137, 241 | 271, 677 |

These runs differ in scale and load, so they show only that the first second runs now begin about 40 ms sooner.

## Not on the same worker

A second run used to be sent to the silent worker itself, if the owner chose it and it was answering again. On a busy machine [the audit](audit-results.md#results) found 16 of 1,344 second runs in the
very sandbox of their first run, which had finished by then. Such a second run is now dropped. The invoke gets no other, even if its sandbox is killed later. If the first run has already ended
without a result, the second may still go to the same worker.

In that audit, 224 of 7,750 invokes (2.9%) ran twice with no fault on a worker or on their front-end, and 579 of 1,629 in the two and a half minutes when the machine was starved. We have no such figure for the slower ping.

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
