# Clones repeated `uuid`'s `v1` IDs

**Showed:** With `uuid` 14.0.3 or 3.4.0 and a priming event, about 550 of four clones' 800 IDs were duplicates.

**Cause:** Unsafe code was found by patterns that these releases don't match, and the draw was then excused by the package's name.

**Fix:** [The rule](../exact-copies.md): any draw that is not recognized as harmless, or accepted by the tenant, prevents cloning. The lists of safe packages and of unsafe code are gone.

**Test:** `test_any_other_library_that_drew_is_not_cloned_and_is_named` and `test_priming_that_leaves_state_which_cannot_be_renewed_is_left_out`.

**Cost:** A function that makes an ID at import has ordinary starts, and one that makes it while primed is cloned without priming, until it sets `LANTERNFISH_ACCEPTED_DRAWS`.
