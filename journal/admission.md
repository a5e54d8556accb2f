# Admission by measured pressure

**The decision.** A worker samples which runs are runnable, and lets a tenant have about two runnable threads for each core that it gets. The rest queue, and are
refused on arrival if their measured cost says that the queue is too long. [docs/overload.md](../docs/overload.md#when-cores-run-out) has the rules.

## The problem

At e08104c9 a run was refused only for seats, memory or the queue of starts. The kernel shares cores equally, so at twice a worker's capacity every run was slowed until it timed out.
With handlers of 0.1 or 0.2 s and timeouts of 3 s, two cores served 5 to 22% of their peak, and 147 of 150 healthy events of 0.5 s became dead letters. A reservation that happened to fit gave 99%.
