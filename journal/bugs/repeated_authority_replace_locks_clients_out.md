# `authority replace` began again after a cut in its last round

**Found by** a model testing the operator's tools.

**Showed:** The copy of `ca.pem` that a client had taken no longer worked.

**Cause:** One state meant both that the last round was under way, and that it was done.

**Fix:** A file marks a replacement as unfinished. It lists the machines that have the new certificates, so a repeat does begin again if one of those has since been removed.

**Test:** `test_layout.py::test_a_replacement_of_the_authority_that_is_cut_short_in_its_last_round_is_only_finished`.

**Cost:** None.

**The first fix missed** that `configure` signs too, as a model found by testing it. A machine that was added after a cut was not shut out. `configure` now adds to the list.
