# Two releases side by side

**The problem.** A rolling upgrade from 7454c13 failed every invoke for 30 s while each node said that it was ready. And 308637b changed
an encoding without raising the version, which no test noticed.

## Encodings

| Option | Verdict |
|---|---|
| A self-describing encoding | Not built or measured. Tags would be paid for on every invoke, and rules would still need a version |
| Freeze each variant, and append a changed copy | One new field of `Version` would copy `Grant`, `Run` and two commands |
| A small `SandboxSpec` for workers | Spares only the fields that workers don't read. Left for later |
| **Fields that name their versions,** as Kafka's do | Chosen. One type serves both. serde passes no context, so the version is a thread-local, set once a message |

Hand-written samples can miss a nested variant, and `serde-reflection` wants each nested enum listed by hand. So a deserializer makes
the samples. A wrong guess was that bytes alone would do: two variants that trade places leave the same set of bytes, so names are compared too.

An old control node would drop unknown fields from a record that it rewrote. We don't carry such fields along. They are stored only after
the cluster version is raised, and an old node exits on reading that, which etcd's order puts first. Nothing checks that a new field does wait.

## Readiness

"Linked to every peer" would let one lost node take all front-ends from the load balancer. So one link to each needed role is enough, unless
more peers reject the node than accept it. Placement nodes need no link, so that no roles wait for one another. The rollout's own gate is
stricter: all nodes ready, and all hosts serving.

## The rollout

Each role drains itself on SIGTERM, so systemd's restarts are as safe as ours, and a rollout that is killed leaves no order to undo.
An etcd node is the stock server, with no page of ours. Putting its release in `argv[0]`, to be read at `/debug/vars`, failed: our
client port serves only gRPC. So the release is in a second advertised URL, which the peer port lists at `/members`.

Tests need a second release, and a second build would cost CI minutes. The lab's program stands in, with one more protocol version and
no other change. So changed fields are tested only between two ends of a link, in `wire`'s tests.

A machine is shut out by a new authority and not by a revocation list, which etcd, NATS and our links would each have to enforce.

## Outages that reported success

A model that had written none of this followed the runbooks on six network namespaces, with Garage, and HAProxy's default checks.

| What it did | What happened | Now |
|---|---|---|
| Applied a bucket key with a typo | All 21 nodes restarted and were ready, and the command succeeded. Every deploy then failed | Each machine tries the bucket before any node is restarted |
| Upgraded two front-ends while the first had a run of 25 s | The second stopped before HAProxy had put the first back, and nothing was answered for 2 s | The next waits until the last has had an invoke, or for 30 s. A fixed pause would slow every rollout |
| Replaced the authority while a removed machine's front-end ran | That front-end had the first worker with a new certificate shunned, so the command could never finish | It accepts shunned hosts |
| By reading: a `--via` that reaches one machine for all, or a folder that was not copied | The other nodes would be passed over as up to date | A request names its machine and the cluster file's digest, and every node's release is asked at the end |
| By reading: a release whose sandboxes fail | Its workers would be ready, and their hosts serving | The gate reads restarted workers' `lanternfish_worker_failing`, and the front-ends' error rate |
| By reading: a rollback while nodes are ready and a partition is not served | It would wait for a healthy cluster for ever | `--force` |

The error rate is compared with that at the command's start, since a fixed limit would block a rollback. A tenant whose errors jump by a tenth of all
invokes can therefore stop a rollout, which goes on when it is run again. An idle cluster shows no errors, so try a release on one that has traffic.

## From a real 0.3.0

`lanternfish-lab run upgrade --from` a build of 4340c6d8 ran once, with seed 223307777, on a lightly optimized build of 8e5e4885 and a small change to the expiry of logs. An upgrade, a rollback and a second upgrade took 53 to 61 s each.
None of 255,566 invokes failed, none of 32,349 events was lost, and the longest wait was 209 ms.

At 5cd45507, with seed 986659746, the upgrade and the rollback failed no invoke, and **the second upgrade failed 1,626** of the run's 378,185. The lab found no violation.
The machine's load passed 100 at about that time, from other checks, but the failures were not traced.
