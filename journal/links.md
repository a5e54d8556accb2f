# Links between nodes

**The problem.** A warm invoke crosses two links in each direction, at a million a second. They must be authenticated,
must not queue a small invoke behind a 6 MB one, and must tell a dead peer from our own pause.

**Not gRPC.** It would give us TLS and multiplexing, but at the price of an HTTP/2 stream for each call, and with no
order between calls, which the lease protocol relies on. A link is a length and a postcard message; sending appends to
a buffer, which is written once the thread's ready tasks have run. So batches grow with load. A timer delays them only
while they [queue on the way](batching.md).

**Identity.** A shared secret would let a worker, where strangers' code runs, pose as anything. So each node has a
certificate with its name and role, and etcd and NATS take the same ones. The first version dialled only addresses in
the static topology, which would have made adding a worker need a restart of every front-end; an unknown address may now
be answered by any worker. The protocol's version is the ALPN name, so a mismatch fails in the handshake.

**Dropping encryption within a machine** has one trap: a TLS reader may swallow plain bytes that follow the handshake.
The listener therefore sends one byte once it has read the caller's last record, and sends no session tickets.

**Order.** The plan was that any large message might be overtaken. But a host's report can be large, and must not be
overtaken by the news that follows it. So `send` is strictly ordered, and only a message's *cargo* is cut into parts of
64 KiB. `TCP_NOTSENT_LOWAT` keeps the kernel from building the same queue again below us.

**Silence** is counted in beats of our own timer, and only while we are waiting to read. A process that is stopped for
a minute has missed one beat. Pings are one-way and carry the sender's patience, so an end that is too busy to read
still shows that it lives, and the two ends need not agree on a limit.
