# The security review of templates

**Who made it.** A member of the project who had written none of the code for templates, clones or bytecode. It was not
an outside audit. The method was to read all of that code as a tenant who controls every instruction in a template and its clones, then make
the attacks that seemed possible, and keep them as tests. They ran on Linux 7.3 with cgroup v1 controllers, and in the emulated
machine of `make test-vm` (Linux 6.1, cgroup v2). Kernel exploits and side channels were out of scope.

Nothing got out of a family, and nothing read another tenant's memory, files or logs. One tenant could stall others, have
them evicted in its place, and escape its CPU cap. The first of these stayed possible in one configuration, until [the loan was removed](kernel-locks.md).

## Found

| Attack | What happened | Fix | Test |
|---|---|---|---|
| Write to a lent cgroup file from a process that its siblings starve of CPU, and then finish the handshake properly | It sleeps holding the kernel's cgroup lock. Other sandboxes' thaws went from 3 ms to as much as 870 ms, and every check passed | The clone's init moves the clone, and tenant code gets no file. [Not the default everywhere](#the-loan) | `a_clone_gets_no_cgroup_file…` |
| Have a clone send the template a 300 MB memory file, and then be evicted | No live sandbox was charged for it, so a worker with a limit of 200 MB stayed over it for good. The tenant that seemed largest would be refused or killed instead. An evicted template's pages were lost from view in the same way, with no ill will | A family's whole memory is divided among its live members, and measured again at every shortage | `test_memory_that_a_template_keeps…`, `a_dead_templates_memory…` |
| Start a thread after init has counted them, and only then join the cgroups | Cgroup v1 moves one thread and lists the whole process, so the check passed. The other thread was outside the clone's memory limit and CPU cap | The worker counts threads after the files have come back | `a_clone_cannot_leave_a_thread…` |
| Without root, open a lent file again through `/proc/self/fd` | By reading: the tenant's user owns it, and the epoll set does not see the new file. Only systemd's `nsdelegate` would refuse the writes | Files are not lent without root | |
| Crash the bytecode compiler | By reading: a core limit of zero does not stop a dump that is piped to a program, so a tenant's source could reach the machine's disk | The limit is one, as in sandboxes | |

The attacks in the first three rows were run before their fixes, and worked.

## The loan

A clone was always lent its cgroups' files, because moving it from outside waits for an RCU grace period with the cgroup
lock held: 17 to 52 ms in twelve lone moves on Linux 7.3, against 0.1 ms for a process that moves itself. The authors knew
that a hostile clone could cause that wait too. They missed that it also chooses who else wants its core while it holds the lock.

Twelve frozen sandboxes were each invoked once, while another function started clones one after another. The attack went
with the loan. It used only 19 of the 256 processes that it may have, and 1.5 s of the 2 s.
We ran it only in the emulated machine, since it stalls everything else on the kernel.

| The other function | Its cgroup files | Invokes, in ms: median and worst |
|---|---|---|
| Honest | Lent | 3 and 16 |
| Honest | Not lent | 4 and 24 |
| Hostile | Lent | **410 and 871** |
| Hostile | Not lent | 6 and 20 |

These were weighed and not built:

| Option | Why not |
|---|---|
| A shorter loan | On a busy machine honest clones would miss it, and a sale would fall back to ordinary starts. An attacker would stay just under it |
| No more loans for a tenant whose loan was slow | The same, and one more mechanism |
| Forbid `nice`, or allow a template fewer processes | The file can be passed to a sibling, which has 256 processes of its own |
| Step the clone through its writes with `ptrace` | One honest write can be starved as well, and every start would pay for twenty round trips |

So no use of the lock by tenant code is safe, and the only fix is not to lend. That costs nothing on Linux 6.1, where a process that moves
itself waits just as long, or with `favordynmods`, where nobody waits. There the worker no longer lends. On Linux 7.3 without that option it
would add the wait to every lone start, which has a target of 25 ms in all, and to the thaws behind it. There the worker still lends,
and warns, and `lend_cgroup_files=false` turns it off. We don't know which kernel between those two first spared a process that moves itself.

## Read or tried, and found sound

- **The template's two capabilities.** Of the calls that the filter allows, they matter only to `setns` and to forged socket credentials.
  Both reach only the family's own namespaces, and both are tested.
- **Our processes in the family.** The spawner and the clones' inits are in the machine's network and share the tenant's user ID, but are
  undumpable and hold capabilities that the template lacks. So it can't read them, enter their namespaces, or change their priority. It can
  stop or kill them, which harms only its own clones.
- **Freezing and killing.** A stray process stays in the template's cgroup, which is frozen and killed with the template. The guard kills a family like any sandbox.
- **The worker's side.** Tenant code gets the channel only after the last receipt, and can't send descriptors on it.
- **Promise 7.** A template holds one version. Its helpers are forks of a spawner that has never seen a tenant's code or data. A clone's cgroup is reused only within its family.
- **Bytecode.** A tenant could upload any `.pyc` file anyway, so taking over its own compiler gains it nothing. The compiler's answers
  are bounded in size and time, and results are reused only within an account.
- **Node's compile cache** comes only from the version's own init, and is keyed by tenant and version.

## The two permissions for watching an import

A model that wrote neither read `seccomp.rs`, `jail.rs` and `watch.c`, and ran `only_a_family_may_watch_itself_and_that_reaches_no_other_sandbox` on Linux 7.3. It did not read the kernel's source. It found no way to another tenant.

| Question | Answer |
|---|---|
| Can `PR_SET_SYSCALL_USER_DISPATCH` get a call past the filter? | No. It tried `unshare` in both kinds of clone. From an exempt address, and with a selector that lets calls pass, it got `EPERM`. With no selector it got `SIGSYS` |
| Can a high half of the option smuggle another? | No. The filter compares the low 32 bits, and the kernel takes an `int` |
| Can the selector's address read the kernel's memory? | The kernel checks it as it does any pointer of a call. This is the one new argument that it parses |
| Does `PR_SET_TSC` reach a helper or a neighbour? | No. It is the thread's, and its children's. No init is a descendant of a template, and init's own filter refuses both |
| Does either need, or widen, the template's capabilities? | No. A clone has none, and can use both |
| Do they only take abilities away? | Not quite. `PR_TSC_ENABLE` is allowed too, so a family would get the cycle counter back from an operator who had started the worker without it. We promise no such thing |
| Can a tenant end its own watch? | Yes, since the selector is in its memory. It then only spoils its own clones |

Clones keep both, since a filter can't be narrowed without letting them install one. So these calls succeed in a clone, and give `EINVAL` in a fresh process.

## Still open

- Since runtimes became images, `make test-vm` has [passed only in parts](sandbox-processes.md#why-the-emulated-runs-kept-failing).
- A template's init is never frozen. It is one thread, plus one for each of the template's own calls, and counts towards its tenant's share of the CPU.
- A clone that is broken into can use up what the kernel counts for its family's user, and so make its siblings' timers or pipes fail.

## What guards a family

**A template runs the tenant's code with more privilege than a sandbox has.** It holds `CAP_SYS_ADMIN` and
`CAP_SYS_CHROOT` in the family's user namespace, and the family's filter also allows `capset`, `setns` into pid, mount
and network namespaces, and `PR_SET_SYSCALL_USER_DISPATCH` and `PR_SET_TSC`, by which a thread has its own system calls and cycle counter fault. Clones keep these two, which reach no other process but the caller's children. It still refuses `mount`, `unshare`, `chroot` and `ptrace`. That user namespace owns only the
namespaces of the clones, which our own processes build. So a hostile template can enter, read and kill its own clones, which
run its own code anyway. A flaw in the filter would be worse here than in an ordinary sandbox, where the capabilities are gone too.

A clone gets no invoke until it is in its own cgroups and these checks have passed:

| A hostile template could | What stops it |
|---|---|
| Leave a thread or a process outside some of its cgroups | The clone's init moves it, and tenant code gets no cgroup file. Afterwards the clone must have one thread, and in every hierarchy the cgroup must hold exactly the clone and its init |
| Name another process as the clone | The pid comes from the kernel, must be in the clone's namespace, and is the one that is checked |
| Keep its capabilities, namespaces or session | The clone's init checks them. This catches mistakes, since a template could act for its clones anyway |
| Have its spare clone, which is made ahead of a start, use CPU or memory | The spare has passed these checks and has a clone's limits. It is frozen like any idle sandbox, and its memory counts as the family's |
| Keep its init busy, which is never frozen | That init has a sandbox's cap on CPU, and reads at most 2 MB about `epoll` sets for one `connect` |
| Stall, or stop our processes in the family | The worker allows 10 s for the fork and 2 s for the rest |
| Start other processes in a clone's namespace | They stay in the template's cgroup, and die with the clone. If one keeps a killed clone from ending for 5 s, the template is killed |
| Keep dead clones' memory alive through descriptors | Whenever a clone ends, the family is held to the sum of its live members' limits, socket buffers included. A dead clone's unread event counts too |
| Hide memory, so that others are evicted in its place | When memory is short, all that a family holds is divided among its live members, a dead template's pages included |

After any failure the worker kills the template and that clone, and the version falls back to ordinary starts. The other clones are spared.

**A tenant can still slow other tenants' starts through the kernel's locks.** Moving a clone into a cgroup waits for every process on the
machine that is forking or exiting, and a move that follows a quiet moment also waits 15 to 50 ms for the kernel's RCU. Other starts wait behind it,
and so does the thaw of a frozen sandbox. [These keep that wait short](kernel-locks.md):

- A clone is built and moved outside its tenant's CPU cgroup. On pure cgroup v2, what its init allocates until then, such as its namespaces, is
  therefore charged to the worker's sandboxes as a whole, and not to the tenant. Tenant code can't make that grow.
- A tenant can't starve one of its own processes by priority or by pinning, and one that fills the machine is made to leave cores idle.
- An ordinary sandbox's init does build its namespaces at its tenant's priority, though ahead of that tenant's other sandboxes, and any process can be short of CPU inside a system call.
  Before Linux 6.18 a CPU quota can also pause it there. We have not measured a hostile tenant on those kernels.

The mount option `favordynmods` is meant to remove these waits. [We have tested only part of that](../docs/operations.md#sizing).

**Compiled code.** Python's bytecode is made at upload, on a control node, by a process that can only allocate memory and
answer ([why](bytecode.md)). Node's compile cache is made by a version's own sandbox before its first invoke, and
goes only to sandboxes of that version. The worker does not parse it, and holds up to 6 MB for each version that has a sandbox or template. A Java version's [class archive](../docs/fast-starts.md#java) is made in a sandbox of its tenant's, and passed on in the same way.
