# The guide's `trust-peer` did not bring five members back

**Found by** a model testing the operator's tools.

**Showed:** With one survivor, changes still failed after the step. A second `trust-peer` lost nothing.

**Cause:** Two of five are no majority, and the guide spoke only of three.

**Fix:** The guide gives the second step.

**Test:** `test_five_etcd_members.py::test_five_members_are_filled_from_the_one_that_is_left`. The program is unchanged, so it passed before too.

**Cost:** None.

[The second leader in one term](../start-gate.md#five-members) is still tested only in a model. etcd appends a new leader's first entry in the step that elects it, so no signal from outside can be aimed at that window.
