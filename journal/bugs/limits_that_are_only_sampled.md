# Some of a sandbox's limits are only sampled

Open.

**Found by:** a model reading the manual, which admits them.

| What | Why | Expected to fail |
|---|---|---|
| A sandbox that has used `/tmp` can pass `MemorySize` between two samples, by up to its `EphemeralStorage` | The kernel charges a tmpfs page to whoever writes it, and has one limit for both. [The other ways to keep them apart](../tmp.md) were rejected | `test_a_sandbox_that_has_used_tmp_is_held_to_its_memory_between_two_samples` |
| There, and always without root, a child that passes it ends its whole sandbox | The worker kills it, and not the kernel | `test_a_child_that_ran_out_of_memory_in_an_earlier_run_explains_no_later_death`, without root |
| A sandbox runs on for up to 0.8 s after its answer, and so always if it is invoked twice a second | Freezing at each answer would make every warm invoke wait for [the kernel's cgroup lock](../kernel-locks.md), which a neighbour's starts can hold | `test_a_daemon_is_frozen_as_soon_as_its_invoke_is_answered` |
| A template's init is never frozen | It passes on its running clones' calls. It has a sandbox's cap on CPU | None |
| One tenant can reach the machine's `tcp_mem`, unless the worker's systemd unit or the operator has raised it | That is one count for all networks, and cgroup v2 has no limit of its own for sockets | None, since it would slow every other test |

The first four stay within the tenant's grant of memory and its share of the CPU.

## Tried

Each was built into the worker, and compared with the same build without it, for a function of 128 MB on Linux 7.3 with cgroup v1.

| Tried | It gained | Why it was undone |
|---|---|---|
| The kernel's limit follows what `/tmp` holds, plus 16 MB, at each sample | That limit is then at most 16 MB above `MemorySize` while `/tmp` only grows | With the worker stopped for a second, a function that wrote 300 MB of its 512 was killed with `Runtime.OutOfMemory`, 3 times of 3 against none. It blames an honest function for the platform's stall |
| `RLIMIT_DATA` at `MemorySize` | Taking 160 MB failed at once, with no sample | It counts address space. Python could not start 20 idle threads, and the limit is for each process |
| Freezing at each answer, and thawing at each invoke | No sandbox runs on after its answer. The median invoke took 6.2 ms against 5.9 | While the cgroup lock was busy, a warm invoke failed with `OutcomeUnknown`, where none of four had. So any tenant's fork bomb would reach every neighbour's warm invokes |

## `tcp_mem`

**Fixed where the worker's systemd unit runs.** The manual had asked the operator to raise `tcp_mem` and `udp_mem` to all of the machine's memory, and now the unit does. Sockets are charged to their tenant, whose grant is then reached first.
`tests/vm/units` checks both values.

**Cost:** The machine's other programs lose that limit too.

A worker that is started by hand changes no setting of the machine's, and without root or in a container it could not. `lanternfish doctor` then fails its check.
