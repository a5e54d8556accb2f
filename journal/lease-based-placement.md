# What others learned about lease-based placement, and what we took

**The problem.** A million invokes a second must each find an idle sandbox of one exact version in well under a
millisecond, under an exact concurrency limit, while hosts and placement nodes fail. Ten partitions make that
100,000 leases a second each, lasting 0.3 s. Nothing can be written to a disk or a quorum at that rate and latency,
so the state must be soft, and the question is what keeps it safe.

This is a reading note. The figures are the sources' own, some of them from second-hand accounts; we measured none.

| Source | What it shows | What we do |
|---|---|---|
| AWS Lambda (Firecracker, NSDI'20; Brooker, "Ten Years of AWS Lambda") | The front-end obtains a sandbox and sends the payload straight to the worker. A separate counting service has a budget of 1.5 ms. Its in-memory router was replaced because its state was costly to rebuild | The same direct path. We count where we lease, in one hop, because their counter alone takes three times our whole budget. We keep soft state, and so had to measure a rebuild early (`failover`) |
| Lambda's outage of June 2023 | Sandboxes were allocated that the front-end never used | An unused lease is revoked at the host: when its caller says so, when its caller's link breaks, and after 2 s regardless |
| Dirigent (SOSP'24) | Rebuilding from workers' reports works. It tolerates stale routing and was not tested with a deposed leader | The rebuild, but with fencing, since a stale route here is a double booking |
| Gray and Cheriton, "Leases" (SOSP'89) | Terms need bounded drift, not clocks that agree | A lease ends on the host's own clock |
| Chubby (OSDI'06); Kleppmann on fencing | A paused holder outlives its lease, so the resource must check a sequencer. A new master assumes the worst of those it has not heard from | The host checks epoch, incarnation and serial. A successor charges each silent host the most it could hold |
| GFS (SOSP'03), Borg (EuroSys'15) | Don't persist locations: ask. Let the master call, to avoid a storm. Tasks outlive the master | A new owner calls the roster. Losing placement kills nothing |
| Lifeguard; Envoy's outlier detection | A slow observer should doubt itself, and ejections need a cap | Silence is counted only while the observer is running, and suspecting over a tenth of the workers takes ten times as long |
| OpenWhisk; Fission's issues 1939 and 3719 | Splitting a limit among routers throttles below it; counting loosely overshoots, or gives false 429s after disconnects | One owner counts all of a tenant's limits, and only the host's word frees a slot |
| Knative's autoscaler | Decides every 2 s, and queues meanwhile | Too slow for a ten-second ramp. A lease that finds no idle sandbox is itself the order to start one |

**A design that was dropped before any code.** The first draft leased each *host* for 10 s and killed its sandboxes
when that lapsed. A randomized model broke a promise in 1,718 of 300,000 runs with network partitions alone, and an
owner dying during an etcd outage would have killed all 120,000 sandboxes of a cell. An end time on each lease needs
no renewals and no mass kill. Its price: a host that vanishes holds its runs' slots until their timeout.

[docs/protocol.md](../docs/protocol.md) states the result.
