# Some of a sandbox's limits are only sampled

Open. No new fix was built.

**Found by:** a model reading the manual, which admits them.

| What | Why | Expected to fail |
|---|---|---|
| A sandbox that has used `/tmp` can pass `MemorySize` between two samples, by up to its `EphemeralStorage` | The kernel charges a tmpfs page to whoever writes it, and has one limit for both. [The other ways to keep them apart](../tmp.md) were rejected | `test_a_sandbox_that_has_used_tmp_is_held_to_its_memory_between_two_samples` |
| There, and always without root, a child that passes it ends its whole sandbox | The worker kills it, and not the kernel | `test_a_child_that_ran_out_of_memory_in_an_earlier_run_explains_no_later_death`, without root |
| A sandbox runs on for up to 0.8 s after its answer, and so always if it is invoked twice a second | Freezing at each answer would make every warm invoke wait for [the kernel's cgroup lock](../kernel-locks.md), which a neighbour's starts can hold | `test_a_daemon_is_frozen_as_soon_as_its_invoke_is_answered` |
| A template's init is never frozen | It passes on its running clones' calls. It has a sandbox's cap on CPU | None |
| One tenant can reach the machine's `tcp_mem` | That is one count for all networks, and cgroup v2 has no limit of its own for sockets | None, since it would slow every other test |

The first four stay within the tenant's grant of memory and its share of the CPU.
