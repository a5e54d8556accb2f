# A version that had no room for its template went live untried

**Showed:** Beyond its tenant's share of templates, `deploy` moved the alias to a SnapStart version whose import fails. The version stayed `Active` even once its template had failed.

**Cause:** [Having no room](version_without_template_stays_pending.md) was recorded as a fallback, and a fallback is taken for a version that starts.

**Fix:** It is a state of its own, with the reason code `Idle`, like any version that no worker has tried. `deploy` leaves the alias, and the version becomes `Failed` if its init then fails.

**Test:** `test_broken_code_that_had_no_room_for_its_template_does_not_go_live`.

**Cost:** Beyond that share `deploy` fails at once, for good code too, until old versions are deleted or the alias is moved by hand. A version's record has one more state.
