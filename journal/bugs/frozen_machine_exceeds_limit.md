# A machine that is frozen with its clock can take a function over its limit

Fixed from the moment when the thawed machine reaches its owner. Open until then.

**Found by:** The documents admitted it.

**Showed:** If a whole virtual machine is frozen past the end of a lease, the slot is given away, and the run goes on after the thaw. It went on to its end, for up to 15 minutes,
since the owner took the host's report of it for a run in good standing, and renewed its lease.

**Cause:** The guard's timer is frozen too.

**Fix:** A host may report a run that its owner neither has in a seat nor charges for. The owner then orders it killed (`HostCommand::Forfeit`). The simulator fails if that ever happens on a machine whose clock is right.

**The rest has no fix.** Take two histories that are the same until a machine falls silent with a run under way. In one it has lost power, and in the other it is frozen.

1. No other node can tell them apart for as long as the freeze lasts, and it may last for any time.
2. In the first, the slot must be given away in the end, or a function never has its whole limit again without an operator. So it is given away in the second.
3. A thaw restores every register and clock as it was, so the next instruction that the run's core executes is the run's own. No check can come before it.

**Tried:** Other clocks were weighed, and not built. Leases already use `CLOCK_BOOTTIME`, which counts a suspend that the guest knows of, and a pause where the hypervisor lets the counter run.
The time of day is the same counter plus an offset. It jumps only when NTP or a guest agent has heard from outside, which is no sooner than the owner's order, and an operator's step of it would kill sound runs.

**Test:** `a_machine_that_was_frozen_with_its_clock_kills_the_runs_whose_slots_are_free` in `crates/proof/src/stories/fencing.rs`, which `crates/sabotage` shows to fail without the order.
`a_machine_that_is_frozen_with_its_clock_takes_no_function_over_its_limit` in `known_issues.rs` is expected to fail. No test freezes a real machine.

**Cost:** One more message, from cluster version 11.
