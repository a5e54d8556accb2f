# Surviving the loss of a zone

**Problem.** When the owner's zone lost power in mid-sale, 56% of buyers got 503 though most seats were free, for as long as the account's
longest timeout. Allowances added up to twice the limit and were rounded up on each host, so a third of the hosts were charged two thirds
of every limit, and all of a limit of 200 on 300 hosts.

## How long: leases that lapse

A lease lapses 20 s after it was granted or last renewed ([rule 6](../docs/protocol.md#the-rules)). The price is that a run dies when
its partition has no owner for 20 s, which we had promised would not happen. Three simpler rules are unsafe. Each is a clause in
`crates/sabotage`, and takes a function over its limit:

- *Any answer from an owner renews.* An old owner that is cut off with its zone goes on answering. It needs proof.
- *Any owner with proof renews.* etcd confirms a successor while its predecessor still has most hosts, and is counting on a lapse. It must be alone.
- *A host has one deadline.* An invoke that waited for an init through the lapse starts after the next renewal, beside the run that took its slot.

## How much: allowances that follow demand

Demand must be recorded before it is used, and a sale must rise while etcd is down. So the levels are a quorum register on the hosts,
which is available exactly when promise 9 applies. In the simulator, with a limit of 300 on 15 hosts, and each option made by a temporary switch in `owner/demand.rs`:

| | Dealt exactly, always twice the limit | Levels in etcd | **Levels on the hosts** |
|---|---|---|---|
| Usable after the owner's zone is lost, with 0 runs before | 100 | | 250 |
| With 100, 150 | 100, 100 | | 250, 244 |
| With 200, 225 | 133, 151 | | 225, 219 |
| A ramp to 300 in 10 s while etcd is down | All start at once | Stops at 150 | All start at once |
| 300 in one instant while etcd is down | All start at once | Stops at 150 | 132 wait, at most 29 ms |
| A warm grant, 10th percentile of 4,000, six runs | 0.55–0.74 µs | | 0.60–0.79 µs |

Levels in etcd were not built. That column is an owner whose raises are never confirmed, as they would not be in an outage. In the
first column, 133 and 151 are runs that had already begun. The times are from a busy machine, where medians varied threefold: levels cost perhaps 70 ns,
and the preference for the caller's zone was lost in the noise.

A zone that is cut off may really go on with its third of the runs, so no design serves a sale above 75% of its limit during those 25 s.
A fixed slack of one would leave two thirds with no register, but a limit could then not be used in full while any host is down. That was not built.

**A wrong guess.** We expected the level to follow the pool's total. It followed the fullest host: a ramp's spares piled up unevenly, and each start
that was steered away from a full host raised it. In `lanternfish-lab run zone --scale 0.05 --seed 1899761896`, 5.9% of buyers failed in the worst case.
Spares are now placed within the level, and a start raises it only to reach a template. The same seed then gave 0.5%. Those are one run each, at a load
average of 50 to 70, and the two changes were not measured apart.

## Not done

- A small pool always has twice its limit, so a limit of 1 or 2 can get nothing for 25 s. Less would make an idle function's first invoke wait for a quorum.
- Planned hand-overs even out placement nodes, not zones.
- Five etcd members. The [start gate](start-gate.md), and believing what two members say, are argued for three.

## A spare that was passed over

`test_failover` found functions with more sandboxes than their limit: in 5 of 8 runs beside other work, and in none of 8 at e917dc1. When the chosen seat needed a higher demand level,
the owner took a seat within the present one, unless that traded a warm sandbox for a cold start. It counted a spare that was still starting as cold, and so started a second one.
It now waits the round trip for the level in that case too. None of 8 runs then had one too many, but 3 of 6 did beside a build, at a load of 72, by a cause that was not found.
In those three no sandbox was started or lost after the faults. So the scenario was wrong to take every sandbox beyond the limit for a replacement, and it now subtracts those that were
started before the first fault. With none of those it is as strict as before. Otherwise as many real replacements can hide from the roll call, though not from the count, and nothing tests for starting too many. A fourth run there did lose 4 sandboxes and start 338, which it still reports. The sales were timed before this change.

A second reading found that the first fix was too wide. It made any ramp wait for a level, and so could fail an invoke near its deadline, though a spare that is passed over below the limit is simply used by the next.
It now waits only if the version has as many sandboxes as its limit. There were three more causes:

- A spare on a worker whose starts wait for over 500 ms was passed over for a new start elsewhere. At the limit the invoke now takes the spare. A story failed before this.
- A spare whose lease was given back unsent was taken for an empty seat, until its host said otherwise. It is now taken to be starting. This was found by reading, and its story passed before too.
- A spare on a worker that seems silent, or that a caller can't reach, is passed over. That is rule 7 at work, and it stays: a starved caller can't tell a slow worker from a dead one.
  Runs never exceed the limit, and a reservation's surplus is stopped after 200 ms idle.

So the scenario is right to allow for extras. Its subtraction could hide as many replacements as there were extras that never served, and it now [calls each sandbox by name](flaky-tests.md#starved-on-purpose) instead.
