# One way to run a cluster

**The problem.** A launcher for laptops and another for fleets would leave the second untested. So `up` writes a cluster
file with one machine and goes through the same code as `configure`. The lab's network namespaces and real machines
needed nothing more than a number of hosts for each machine.

**No supervisor.** `up` starts processes and records their pids, with start times so that a reused pid is never
signalled. systemd does the restarting in production, and tests want a dead node to stay dead.

**Ports.** Asking the kernel for free ports races with other clusters, and gives ports that outgoing connections can
take while a node is down. Local clusters instead share a cursor in a locked file, below the kernel's range. It wraps
after some 400 clusters, and then skips whatever is bound.

**Starting.** A new cluster took 3.0–3.6 s in three starts of five, and 1.0 and 1.8 s in the others. A new etcd member
asks its peers whether it has run before, and waits for any that listens but is itself still starting. Started in turn,
five clusters took 1.1–1.7 s (32 cores, load about 70).

**Restarts with no failed invoke** needed less than expected.

- A placement node just dies. Its closed links start a takeover at once, and invokes wait for it. A hand-over is the
  same bid, made on request, so it added no rule to the protocol.
- A worker could have been drained through etcd, but then `systemctl restart` would fail runs, and so would any restart
  while etcd is down. It sets a flag in its heartbeat instead, and exits once it has been idle for 300 ms.
- A front-end can't close an idle HTTP/1.1 connection without racing the next request. So for a second it answers with
  `Connection: close`, and only then hangs up on the quiet ones.

**NATS's monitor** has no authentication, shows the names of tenants' functions, and speaks no Prometheus. It now stays
on the loopback, behind a companion process.

**Backups** are our records and code rather than an etcd snapshot, so that one restores into a cluster with other keys
and addresses. A restore can't know how far the old cluster's epochs went, so it adds the time of day, in milliseconds.
Adding a large constant would give two restores of one backup the same epochs.

**The guide was followed** on five 4-core virtual machines, a spare and an operator's, from the archive of `make dist`.
They had no `scp` and no systemd, so the units are tried in an emulated Debian machine instead (`make test-vm`), which
is where a bug in the start gate showed. Preparing for the guide added a `sync` after the copy, without which a power
cut could take a new machine's credentials. Under 300 invokes and about 800 events a second, a partition was handed
over, a worker drained, a store machine destroyed and replaced at a new address, and every other node restarted: none of
26,961 invokes failed, and none of 73,282 events was lost. Every disk was then emptied, and 964 functions restored from
a backup in 6 s. The dashboard's queries run against a real Prometheus in the tests, but nobody has looked at it in
Grafana.

**The guides were followed again for 0.2.0,** from the archive, with network and mount namespaces for the five machines and the operator's. They covered Garage's set-up, installing, draining, a hand-over,
a new partition, a tenant's move, an emptied store machine, five etcd members, a new authority and a restore. Systemd only verified the units.
One step was missing: the first commands ran before etcd had formed, so the guide now has `machine wait`. Their error named a front-end by its certificate's name, and now gives its address.
