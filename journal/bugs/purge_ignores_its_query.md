# A purge with a query string deleted every dead letter

**Showed:** `POST /dead-letters/purge?function=a` deleted the letters of all functions, though a list takes its filter in that
way.

**Cause:** The filter is read from the body, and an empty body or a `null` field meant all.

**Fix:** A purge or redrive refuses a query string, an empty body, and a body whose only `function` or `id` is `null`. All is
`{}`.

**Test:** `test_a_filter_that_went_astray_does_not_mean_all` in `tests/test_dead_letters.py`.

**Cost:** An older command line sends `null` fields for `--all`, which now gets 400. Its other commands work as before.
