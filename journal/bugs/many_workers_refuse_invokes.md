# With 1,000 worker processes, a region answered late and refused invokes

The late answers are fixed. The refusals are open.

**Found by:** the lab's `region`, [on many machines](../many-machines.md#the-region), at a million invokes a second.

**Showed:** 6,611 answers were late or missing, and 10% of invokes were refused.

**Cause:** [A front-end's link thread was full](../full-link-thread.md), and its queue had no bound. With so many links every message is a packet, and the machines' software tunnels were full as well.

**Fix:** That queue is bounded. [The run was repeated](../many-machines-0.3.0.md#the-region), and none of 35 million answers was late. 1.8% were still refused, nine tenths of them by six of the 60 front-ends.
The lab gives each front-end an equal share, however little CPU or network it has, and one that is offered more than it can carry must refuse.

**Tried:** [Fewer offers on a saturated network](../full-link-thread.md#fewer-offers-on-a-saturated-network) gained nothing. [Shared links](../link-count.md) are kept, and routing by partition lost. Twice the front-ends took their tunnels only from 90% to 81% of a core.

On one machine, 50 worker processes at 10,000 invokes a second refused none of 730,000, with no violation. So the number of workers alone refuses nothing at that size. The full size can't be run there.

**Test:** `a_full_link_thread_is_given_a_neighbours_invoke_next_and_never_sees_the_floods_excess`, and the lab's `test_overload`.

**Cost:** A full link thread refuses its excess at once.
