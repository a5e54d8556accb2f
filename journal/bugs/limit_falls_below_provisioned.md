# `tenant limit` went below what is provisioned

**Found by** a model testing the operator's tools.

**Showed:** Six were provisioned, and a limit of three was accepted. Going down to five was then refused.

**Cause:** Two of the four changes that bear on it had no check, and the check also refused an improvement.

**Fix:** All four compare the excess before and after. A limit of 0 always passes.

**Test:** `test_layout.py::test_a_tenants_limit_goes_below_what_it_has_provisioned_only_to_stop_it`.

**Cost:** None.
