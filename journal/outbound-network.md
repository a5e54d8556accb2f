# Outbound network: init makes the connection and hands in the socket

**The problem.** A checkout calls a payment service. In our first measurements a veth pair for each sandbox cut one
kernel from 1,300 starts a second to 320, because every link change takes the one RTNL lock. Making it only on first
use would spare the functions that never connect, but the sale's function does connect, in every sandbox.

**What we measured.** Three designs, with one Python client and one server a veth away. A quiet 32-core AMD EPYC
virtual machine, Linux 7.3; median and range of three runs of `scripts/compare-networks.py` (added in a43c815, since
removed). The first is our real sandbox. The other two are the stock tools on a bare network namespace, with no policy.

| | Set-up for a sandbox | Set-ups a second, 16 at a time | Connect, ask, answer (µs) | One stream (MB/s) |
|---|---|---|---|---|
| No sandbox | | | 192 (190–194) | 1,901 (1,588–2,186) |
| **Handed-in socket** | none | | 605 (556–656) | 1,781 (1,776–1,993) |
| veth and NAT | 9.7 ms (8.8–10.4) | 228 (208–234) | 230 (199–237) | 1,971 (1,695–2,120) |
| User-mode stack (slirp4netns) | 3.6 ms (2.8–4.1) | 579 (539–623) | 604 (550–615) | 439 (417–452) |

About 5 ms of the veth's set-up is starting the `ip` program, so netlink would do better than this, though not better
than the 800 a second that we measured for bare pairs.

**The choice.** The handed-in socket costs 0.4 ms more for each connection, which a TLS handshake dwarfs, and nothing
for each byte or each start. It needs no root, no addresses to allocate, and no firewall rules on the user's machine.
The veth wins once a sandbox has made ten or twenty connections, but it needs all three, and it pays during the
stampede, when we can least afford it. The user-mode stack needs another process for each sandbox, and lost on
throughput.

**What it costs us.** No UDP but DNS. The socket that the tenant made is not the one that ends up
connected ([which matters to `epoll`](#sockets-that-join-an-epoll-set-before-they-connect)). And the tenant holds a socket of the machine's own network, which shaped the rest:

- The usual way to supervise a call is to check it and tell the kernel to go on. Then a second thread can swap the
  address, or `dup2` the machine's socket over a harmless one, after the check. So init never says "go on". It takes its
  own reference to the socket and its own copy of the address, and makes every `connect`, `bind` and `listen` itself,
  even those on loopback. `test_swapping_the_address_or_the_socket_after_the_check_gains_nothing` runs that race.
- A socket whose connection was refused can be used again: to listen, to connect by TCP Fast Open, or to list the
  machine's interfaces. Socket options, `ioctl`s and send flags are therefore filtered too.

We considered, and did not build, a locked packet filter on the socket in place of making every call ourselves. It
would have left bare SYNs and squatting on the machine's ports open.

**A wrong guess.** We expected `SSL_CERT_FILE` to be enough for every runtime. Node ignores it without
`--use-openssl-ca`; its test failed while Python's, curl's and Go's passed.

## Source ports

Every connection comes from the machine's address, so the security review noted that one tenant could take all the
ports towards a payment service. It could: four sandboxes that connected and hung up took 4,093 of 4,096. All but the
last of these were only weighed on paper.

| Option | Why not |
|---|---|
| Count each tenant's connections | Init hands the socket in and never learns when it closes, let alone when `TIME_WAIT` ends. Several workers share a machine |
| A small private range for each tenant | A sale has thousands of sandboxes on a machine, all calling one service |
| One window of half the range, placed by a hash | Two tenants' windows can all but coincide |
| `bind` to a chosen port, which any kernel can do | The kernel then keeps that port from every ordinary `connect`, to any destination, the worker's own included |
| **32 of 64 slices, picked by a hash of the tenant** | Chosen. `IP_LOCAL_PORT_RANGE` holds a socket to one slice, and init tries the next if that is full |

It keeps no state, and the kernel counts. Two tenants share 16 slices on average. The price is that a tenant alone on a
machine has 14,000 ports towards a destination where it had 28,000, and that it needs Linux 6.3. Forwarded DNS queries
each hold a UDP port for up to two seconds, which the review had missed. They now come from the same slices.

## Sockets that join an epoll set before they connect

Init finds the socket's registrations and moves them to its replacement. An epoll set knows a member by its open file and
its descriptor number together, so the handed-in socket was not a member. We had documented that as a limit, because
Python, Node and Go connect first. Netty registers first, so every client built on it timed out.

| Option | Verdict |
|---|---|
| Supervise `epoll_ctl` too | Every event loop would pay a round trip to init for each change. Not built |
| Hand in a socket of the machine's network at `socket()` | Init doesn't yet know whether the socket is meant for the sandbox's own loopback. Not built |
| Read `/proc/PID/fdinfo` of every descriptor at each `connect` | Three calls and some text for each descriptor. Kept only for kernels without `kcmp` |
| **Ask `kcmp(KCMP_EPOLL_TFD)` about each descriptor, and read `fdinfo` only on a hit** | Chosen. An ordinary connect pays one short call for each slot in its descriptor table |

The new registration has to be made under the tenant's descriptor number, which init may be using itself. So it is made on a
thread that has an empty descriptor table of its own. It is made after `connect`, because an unconnected socket reports a
hang-up. Nothing about access is decided from what is read, so a tenant that races it can only confuse its own sets. One
difference remains: a one-shot registration that had already fired is armed again for errors, as the kernel does on any add.

Netty 4.1.115's native transport made 0 of 50 requests before, and 50 of 50 after. With this and the route lookup below, a
connect to a neighbouring namespace went from 0.24–0.29 ms to 0.31–0.45 ms, and to 0.85–1.2 ms in a process with 700 open
descriptors (medians of 300 connects, on a busy 32-core virtual machine).

## Which addresses are the machine's own

Init asks the routing tables, as `ip route get` does. It used to try to `bind` the address, on the guess that only the
machine's own addresses can be bound. That misses an IPv6 `local` route, whose addresses are delivered to the machine but
can't be bound, and an IPv4 route through `lo`. It also refused everything when `ip_nonlocal_bind` was on.

A network's own NAT64 prefix looks like any public IPv6 range, and leads to private IPv4 addresses. Guessing from an
address's shape would refuse ordinary hosts: `2001:db8::9` would read as 0.0.0.9. So a worker learns the prefixes from
DNS64 (RFC 7050) and from a setting, and applies the IPv4 rules to the embedded address.
