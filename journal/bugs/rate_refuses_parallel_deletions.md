# Being over a rate made parallel deletions fail

**Showed:** A tenant that was over its rate of changes deleted 40 functions at once, and a third of the calls got 429.

**Cause:** Each deletion delayed the tenant's next by up to a second. Those behind it waited for one of the front-end's four
turns, and were refused after 10 s.

**Fix:** A deletion that writes no record, such as a function's, is not delayed: there can be no more of those than of the changes
that made them. Other deletions still are, and the front-end lets a deletion wait behind its tenant's own for as long as it takes.

**Test:** `test_no_rate_refuses_deletions_that_are_made_at_once` in `tests/test_quotas.py`.

**Cost:** Many deletions of tags or aliases at once, over a rate, each wait a second for every one before them.
