# A front-end that was cut off from etcd went on allowing recursion

**Showed:** 15 s after `Terminate` had been acknowledged, a loop through that front-end still ran 20 times. It would as well have refused
what had since been allowed. A dispatcher did the same for a run as a destination.

**Cause:** Both read the setting from their own catalogs, and nobody checked it.

**Fix:** Neither reads it. They count every run, and say in the invoke's `Pass` when it is one too many. The owner then refuses it, unless
its catalog allows recursion. For a destination's record that happens when its turn comes to run.

**Test:** The first two in `tests/test_cut_off_settings.py`.

**Cost:** The protocol is `lanternfish/8`. A refusal takes a round trip to the owner. Functions that allow recursion are counted too, so
they take room in the trace header, and count towards [its 1,000](long_chain_is_stopped_early.md). A loop that is under way stops as soon as it is
forbidden, and not 16 runs later.
