# Journal

One file for each decision: the problem, what was tried, the numbers, and the wrong guesses. A design that lost is
gone from the tree; where it was built, its file names the commit.

**The protocol**

- [lease-based-placement](lease-based-placement.md): what others learned, and what we took. Start here.
- [seats](seats.md): why a lease names a seat, and not a sandbox.
- [offers](offers.md): send a run at once, or ask the worker first?
- [leases-ahead](leases-ahead.md): leases fetched before their invokes. Exact, and not worth it.
- [moves](moves.md): moving a tenant or a host to another partition, under load.
- [hand-overs](hand-overs.md): moving a partition off a starved owner, and evening out the placement nodes.
- [failover](failover.md): how overload deposed owners, and takeovers at full size.
- [second-runs](second-runs.md): running an idempotent invoke again when its host is lost.

**Speed**

- [baseline](baseline.md): the commit that gains are measured against.
- [warm-path](warm-path.md): where a warm invoke's CPU goes, run queues for brief runs, small invokes beside large ones, and the targets that we missed.
- [links](links.md): what carries messages between nodes, and why it is not gRPC.
- [link-count](link-count.md): two ways to bound the number of links.
- [batching](batching.md): spacing a link's writes by its queueing delay, in place of a setting.
- [lease-latency](lease-latency.md): an owner's long steps, busy polling, and a tail that is the machine's.
- [cold-starts](cold-starts.md): what an ordinary start costs, and why we first decided against forking.
- [templates](templates.md): importing a handler once, and forking sandboxes from it.
- [standby-templates](standby-templates.md): keeping templates in proportion to the concurrency limit, so that they exist before a sale.
- [priming](priming.md): running the handler in the template, and other ways to make a clone's first invoke cheap.
- [scheduler](scheduler.md): one pool for each version, and one eviction policy.
- [one-budget](one-budget.md): sharing seats, memory and start permits by tenant, and who chooses what to evict.
- [kernel-locks](kernel-locks.md): keeping cores idle beside a tenant that burns everything, and tenants off the cgroup lock.
- [sale-bottlenecks](sale-bottlenecks.md): page faults, a hostile neighbour and cgroup removal, once starts are clones.
- [bytecode](bytecode.md): compiling Python at upload, in a process that can only compute.
- [runtime-images](runtime-images.md): pinned root file systems, and how a blank sandbox gets one.
- [code-distribution](code-distribution.md): getting a 20 MB zip to every machine within a second.
- [slow-starts](slow-starts.md): a long queue of starts, and a kernel full of sandboxes.
- [stampede](stampede.md): who waits when a sale opens, and why.
- [region](region.md): the whole workload on many machines, and what gave way.
- [overload](overload.md): fair queueing and backpressure at five times capacity, and why refusing is not enough.
- [invoke-cost](invoke-cost.md): a second try at half a million a second on one machine, which gained 5%.
- [streaming](streaming.md): flow control for streamed responses, and why a stream's start ends its call.
- [run-reports](run-reports.md): START, END and REPORT without a cost on every invoke.

**Storage**

- [configuration](configuration.md): how a tenant's change reaches the data plane.
- [start-gate](start-gate.md): keeping an old or damaged etcd disk from voting.
- [replication](replication.md): three copies of code and events, without consensus.
- [event-queue](event-queue.md): a fair queue for many tenants, as a log of batches.
- [event-fairness](event-fairness.md): a bound for each tenant on events and logs, and a repair that failed in silence.
- [event-attempts](event-attempts.md): which failures use up an event's attempts, and what bounds the others.

**Isolation**

- [sandbox-processes](sandbox-processes.md): why every sandbox has an init of its own.
- [outbound-network](outbound-network.md): three ways to let a function connect out.
- [calls-from-functions](calls-from-functions.md): letting a handler invoke other functions without giving it a key.
- [work-for-sandboxes](work-for-sandboxes.md): charging a tenant for the worker's time, memory and descriptors that its sandboxes use.
- [node-clones](node-clones.md): forking Node with its threads, and sharing its compiled code.
- [sockets-and-threads](sockets-and-threads.md): cloning functions whose libraries connect or start threads during init.
- [exact-copies](exact-copies.md): cloning only what is known to be copied exactly, and what that costs.
- [repeated-ids](repeated-ids.md): libraries that keep random state, which every clone would inherit.
- [sealed-code](sealed-code.md): keeping a worker that is broken into from other tenants' code and logs.
- [revocation](revocation.md): refusing a revoked key at a front-end that can't hear of it.
- [signed-requests](signed-requests.md): why a captured request could be altered, and the one form that stops it.
- [control-plane-quotas](control-plane-quotas.md): one tenant's share of etcd, the catalog, the code store and control's CPU.
- [floods](floods.md): bounding what one client can cost a front-end.

**Running it**

- [operating](operating.md): one way to run a cluster, on a laptop or a fleet.
- [deploy-surprises](deploy-surprises.md): ignored files, variables, canaries and rollbacks in the command line.
- [console](console.md): live figures for 40,000 tenants, and signing in without a cookie.

**Checking it**

- [proof](proof.md): simulating and model-checking the protocol, and the bugs that were found.
- [adversary](adversary.md): a simulated tenant that acts at random, and the holes that it found in the one budget.
- [checker](checker.md): what the lab can know from outside, and second opinions on changed fault tests.
- [real-checkouts](real-checkouts.md): how the lab measures a sale with real packages, and what each figure leaves out.
- [audit](audit.md): failing real machines without commanding them, and where the outside check was itself wrong.
- [long-audit](long-audit.md): faults of over a minute and half-alive nodes, and why a planted violation was once missed.
- [flaky-tests](flaky-tests.md): finding the tests that depend on luck, by pausing nodes under them.
- [fuzzing](fuzzing.md): each parser, what is asserted of it, and for how long it ran.
- [security-review](security-review.md): what an independent reviewer broke, and what is still open.
- [template-review](template-review.md): attacking templates and clones, and the lock that a tenant could hold.
