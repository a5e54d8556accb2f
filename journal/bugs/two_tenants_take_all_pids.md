# Tenants that grow in the same moment can take all of the pids that tenants share

Open only for tenants that do so within one round of 25 ms, until [pids are taken back](../neighbours.md#pids), and for source ports.

**Showed:** Under a limit of 400, two tenants' threads left a third none. With a small `pid_max`, one tenant can do so through several workers, and a few can take most source ports.

**Cause:** Each tenant may have two thirds of what all may, and the kernel's limits are static.

**Fix:** In each round, a tenant that has over an eighth is limited to what it holds and what is free, less the last 1/64 or 32. Clones now wait for free pids, as fresh starts did.
We had guessed that the worker's own threads filled the container. They were 35 of the 100 that are kept for them: the hogs simply reached the tenants' limit before any were taken back.

To close the rest, the limits would have to add up, since a fork can't wait. At a Node sale's peak under the usual `pid_max`, that leaves each of 400 tenants about four threads to grow by, so honest runs would fail on a machine with room.

Ports can't be taken back at all. If each tenant may use a part p of them, six hogs leave another p(1-p)^6, which is at most 5.7%, at a seventh. A lone tenant would then have 4,000 where it has 14,000. We built that: of 4,096 ports, a tenant that was alone could open 574 connections to one server, where it can open about 2,000. So honest functions failed with no neighbour at all, and it was undone.

**Test:** `test_two_tenants_threads_leave_room_for_a_third`, which used to fail now and then. `test_tenants_that_take_the_last_pids_within_one_round_leave_a_neighbour_some`, and the one for ports in `ports.rs`, are expected to fail.

**Cost:** Two readings and a write in each round, for each tenant whose sandboxes could take all that is free.

**Tried:** b1677e6 set each tenant's `pids.max`, ten times a second, to two thirds of what the others left. Two tenants then left room for a third, but four did not. And
under a limit of 400, a run beside one idle hog could start only 37 to 61 threads where it had 81, and one that was alone 117 to 150 where it had 197. So one neighbour could now fail an invoke that
had run, and it was undone. Pids can't be taken back without killing runs. More source ports would need an address for each tenant. Dividing `pid_max` among workers would leave a tenant about 150 Node sandboxes with the kernel's default.

## Several workers on one machine

**Fixed for threads and ordinary processes.** Each worker let a tenant have 5,461 tasks of a `pid_max` of 32,768, so on six it could take all. Now a tenant that is not small may grow, in each round, only by its worker's part of what
the machine has free, less an eighth. A sale that needs more than seven eighths now meets its own limit there. `a_tenants_threads_on_all_of_a_machines_workers_leave_an_eighth_of_its_numbers` tests the rule, with no kernel, since a real run would starve the machine.

Numbers that only dead leaders hold are in no count, and 28 workers' allowances for a small tenant still add up to all of it.

## While a worker is paused

**Fixed for one worker.** A limit that was lent for threads stays while its worker is paused, and the tenant can swap them for processes that hold three numbers each. `pids.max` can't tell the two apart, so no fixed limit can do: a Node sale of 2,300
sandboxes needs 20,700 tasks, and as many such processes would hold 50,600 numbers. But from Linux 6.14 on a pid namespace has a `pid_max` of its own, which counts exactly the numbers. The one that holds a worker's sandboxes gets seven eighths of the machine's, which is all that is ever lent.
`test_a_workers_sandboxes_can_hold_only_seven_eighths_of_the_pid_numbers` reads it there, since a real run would starve the machine.

Older kernels have no such count, and a container may forbid it. So the guard tries it once as it starts. If that fails, no more is lent than would fit in those seven eighths even as processes.
`unless_the_kernel_counts_numbers_a_limit_that_was_lent_for_threads_is_safe_for_processes` tests that rule. It had been expected to fail.

**Cost:** Only there, and only under a `pid_max` of 32,768, one tenant gets about 1,200 Node sandboxes on a worker, or 480 of Java, where it had 2,500 and 1,200. Lending nothing would have left it 743 of Node.
Having the guard lower the limit was not chosen: a limit below what a tenant holds fails all of its forks, at every brief stall of its worker.

Several workers' parts still overlap, and [dividing them](#tenants-that-grow-in-the-same-moment-can-take-all-of-the-pids-that-tenants-share) leaves each too few. `what_two_workers_of_a_machine_have_lent_for_threads_is_safe_for_processes` is expected to fail. Nothing is lent under the `pid_max` that systemd sets.

## Source ports before Linux 6.3

**Open.** Those kernels can't hold `connect` to a range. The other way is to bind each socket to a port of the tenant's share, with `SO_REUSEADDR`. We tried that with plain sockets, in a network of 200 ports.
After 200 ordinary connections to one server, another server could still be reached 200 times. After 200 bound ones it could not be reached at all, since `connect` passes over every port that has been bound.
So tenants would use up the ports of the nodes' own links, where now they use up only one destination's.
