# A lease names a seat, not a sandbox

**The decision.** A lease names a seat and its serial. Since [the scheduler](scheduler.md), a seat is only a permit, and the worker picks the sandbox.

**The problem.** A lease must be usable once, leases reach a host out of order from many front-ends, and the owner
has 200 bytes for each resident sandbox. A cold lease also names a sandbox that does not exist yet.

These options were weighed on paper; only the last was built.

1. *Sandbox ids, and one serial counter for each host.* The host must remember which serials it has seen, with gaps
   for every lease still on its way or lost. The owner needs a map from id to sandbox, and cold starts and
   evictions are further exchanges, each with its own races.
2. *The host picks the sandbox; the owner only counts.* The owner's counts of idle sandboxes are then guesses
   between reports, and a wrong guess is a cold start.
3. *Seats.* A host is a row of 400 seats, each with its own serial. The owner has at most one lease out for a seat,
   so "higher than the last" is the whole single-use check.

With seats, eviction is no separate act: a cold lease on a seat that holds another version's idle sandbox replaces
it. Every message about a seat carries its serial, so one that is late or doubled changes nothing. A report is the
row itself. The owner's idle lists are threaded through the same array, so a lease allocates no list node.

A cold lease carries the whole version, environment included, through the front-end. Having the worker ask for it
would save some bytes on a rare path, and add a round trip and a way to be stuck when the owner dies in between.

**The price.** Finding the longest-idle seat on a full host is a scan of its 400 seats. It happens only on a cold start.
