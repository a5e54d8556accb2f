# On slow cores, a hostile neighbour makes a sale refuse buyers

Open.

**Found by:** the lab's hostile sale, on a machine whose host took much of its CPU.

**Showed:** 16 to 18% of buyers failed. On a quiet machine none does.

**Cause:** [Clones are made too slowly](../slow-cores.md): 110 to 145 a second, where the sale needs 200. Each takes the kernel's cgroup lock, and waits there for cores that have stalled.

**Tried:** [Five changes](../starts-made-ahead.md#beside-the-hostile-tenant-with-36-of-each-core-stalled) to how starts are made and shared left 16 to 18%. Cutting the hog to a third of its share of the CPU was a cure, and breaks P160.

The last idea was to let buyers wait for a start for 10 s of their 30, and not 3. We built that, and ran the real owner and scheduler in the simulator, with a fixed rate of starts.

| Starts, as a share of what the ramp needs | Buyers who failed | With the longer wait |
|---|---|---|
| 55% | 20% | 20% |
| 65% | 11% | 11% |
| 75% | 4% | 4% |
| 85% | None | None |

So the model agrees with the machine, and **waiting gains nothing.** A buyer who waits holds a slot, and the function's limit is reached first. No order of serving can do better: at 110 starts a second, the sandboxes that exist can
serve 21,800 of 30,000 buyers by the end, and the limit has room for 2,100 more to wait. Only faster starts or a higher limit would help.

**Test:** `a_sale_that_needs_sandboxes_twice_as_fast_as_they_are_made_refuses_nobody` in `crates/proof/src/stories/sales.rs`, expected to fail. It shows the refusals, and not the kernel's part in them.

**Cost:** None, since the longer wait was not kept.
