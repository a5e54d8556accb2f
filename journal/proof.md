# Proving the protocol

**The problem.** The protocol had been attacked only as a separate model, with perfect clocks, no links and no 429s.
The state machines in `lease` had never run. Faults on a real cluster give a few histories a minute, and none twice.

## What was built

One `World` holds the real state machines, and can be cloned and hashed. Random seeds, the model checker and
hand-written stories all drive it, and one judge watches all three. The judge knows what clients and handlers see.
It does not look inside an owner, so it can't share an owner's mistake.

| Run | Size | Result |
|---|---|---|
| `simulate --from 1000000 --seeds 100000`, at 12b4141 | 41 simulated days, 6.3 million faults and changes, 856,000 takeovers, 198 million invokes (48 million succeeded; most clients ask for more than their limit) | Nothing broken; 77 CPU-minutes |
| `simulate --from 3000000 --seeds 40000`, at 7407950 | 16 simulated days, 2.5 million faults and changes | Nothing broken, after [two fixes](slow-starts.md#a-full-cell-emptied-itself) that these seeds found |
| `check` | Seven scopes, 5.3 million distinct states | Nothing broken; about 3 CPU-minutes |

## What it found

No seed or state ever broke a limit, ran an invoke twice or ran a stale version. We had expected the bugs to be
there, in the quorums and allowances. They were in the part that had never been modelled: whether a refusal is *true*.
In the first 2,000 seeds, 65 gave a false 429 and 6 killed a run early. Each trace below is now a story. Seeds
change their meaning with the code, so their numbers are left out.

**1. A host that came back during a recount counted as having answered.** The limit is 3, with two other invokes.

```
0.698 call57 is granted host2/0#4; host2 is cut off, and the offer lapses
0.778 the lease is given back, but host2 can't be told
0.817 call57 asks again. The recount goes to host1 and host5
      host2 is heard again, and its slot now counts as "known to be alive"
0.830 host1 answers; call57 gets 429
```

A run now counts only if its host has been heard without a break since before the recount began.

**2. A lease lost on its way to a caller was a run for two seconds.** This was most of the 65.

```
11.444 nothing passes from the owner to caller0 and caller2. Their requests still arrive, and are granted
12.220 call819 asks through caller1, with nothing else in flight. The limit is 1
12.221 the host answers the recount: it has nothing to free. 429
```

We weighed asking the callers in each recount, which is exact but makes every 429 wait for the slowest front-end; and
counting only leases that have reached their host, which under overload is never all of them. Instead a recount first
revokes the pool's leases that are over 250 ms old; revoking one that is running does nothing. The judge excuses that
window, and `docs/protocol.md` admits it. Larger sweeps then found three more ways to strand a lease, each about once
in 1,500 to 30,000 seeds: its function had changed pool; it was given back to the newest owner and not to the deposed
one that granted it; and it was granted to a waiter whose caller had already gone.

**3. A late heartbeat set the owner's idea of a host's clock back.** That is the safe direction for limits, which is
why it was written so. But a lease's end is on that clock.

```
23.120 host0's report arrives, over a second late
23.145 call288 is granted there, with a timeout of 1 s
       it is killed as "timed out", 0.28 s after it arrived
```

A heartbeat now lowers the bound only if it *proves* it too high, and no lease is written on a clock that has not been
read by a round trip under 400 ms. Having the host refuse a lease that is shorter than its run's budget was simpler,
but would refuse for ever on a link that is slow for ever.

**4. A partition with an empty roster never got its host back** (once in 30,000 seeds).

```
30.334 host1 is not on the roster, so no new owner calls it. It complains, and epoch 10 answers
30.339 the same complaint is all of an empty roster, so a candidate takes epoch 11
35.159 host1's patience runs out. It complains, and epoch 11 answers
35.162 epoch 12 ...
```

A candidate now waits 300 ms if nobody on the roster is complaining, by when a live owner has answered.

**5. By reading, not by a check:** with 4,096 invokes waiting for a recount the next got 429 at once, even at a limit
of 20,000. It now needs the waiters alone to fill the pool. No test reaches this.

**6. A late order stopped a new sandbox** (seed 1000001201, once in 12,000 seeds after the scheduler was rewritten). An order to
end a seat's keep-alive was held up on its link. Meanwhile another seat's invoke took the idle sandbox, the first seat was given
the replacement, and the order then stopped that. The order now names the keep-alive, and the host checks it against its own clock.

**Receipts would not have been enough.** The design had the front-end hand over the worker's receipt for leases granted
near the limit. A run granted at 1 of 10 gets no receipt, and can end when the other nine are taken. Without the
recount, `a_run_granted_far_from_the_limit_causes_no_429_when_it_ends_at_the_limit` gets its false 429.

## Can the checks fail?

Switches inside `lease` would have put dead branches in the code that matters most, and patching and rebuilding for each
clause takes some 20 s apiece. So `sabotage` builds one copy with a switch around every quoted clause. All 75 are
noticed, in about 10 s. Seventeen are left to the seeds or to the model checker, and the rest have a story each.

The first survey was humbling: 600 seeds missed 20 of the 60 clauses listed then. Uniformly random faults hardly
ever leave a deposed owner with a majority, a customer and a change to miss, all at once. Two compound faults
were added, a schism and a change whose record is held up.

The holes of the first draft are now found by chance as well as by their stories:

| Hole | Clause taken out | First seed to fail, of a sweep from 0 |
|---|---|---|
| Two live owners | `end-times` | 12 |
| A forgetful worker | `ask-etcd-before-admitting` | 71 (missed before) |
| Disjoint quorums, after a lost reply | `both-rosters` | 515 (missed before) |
| Disjoint quorums, by an early change | `fence-before-roster-changes` | 399 (missed before) |
| Invisible allowances | `keep-old-allowances` | 26 |
| The wrong owner acknowledges | `step-down` | 19 |
| Self-destruction | `sandboxes-outlive-owners` | 1, in the first survey |
| Double charge | `no-5xx-once-sent` | 10, in the first survey |
| Suspicion feeds overload | `suspect-yourself-first` | Only its story: it costs time, not a promise |

Three of the host's checks (idle, allowance, end) were never missed by any seed, because a correct owner never tries
them. That is why there is a model of one host against an owner that sends anything.

One clause is not on the list, because nothing breaks without it: a report must quote the number of the call that asked
for it. On an ordered link that replaces its predecessor, any report is fresh enough. It stays as a guard against a
mistake in the code that handles links.

## The judge's own mistakes

It counted a client's other invokes when its request last reached *any* node, so a copy that arrived late at a deposed
owner hid them. The model checker found that within two seconds. It now counts them at the node that refused.
It is still too strict about stray leases in two rare
ways, both of which led us to real bugs: it takes a lease as returned when any node is told, and it counts an invoke
with one stray lease and one real one only once until the real one runs.

## The model checker and time

The state machines hold real times, so no state would be met twice if time flowed. Six scopes stop time and try every
interleaving; one lets it pass in strides. Each further move costs 3 to 21 times the states, so a history has at most
four to six moves. The checker found nothing in `lease` that the seeds had not. Its worth is that for those small
races, "never" means never.
