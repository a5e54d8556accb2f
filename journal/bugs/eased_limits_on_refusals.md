# Two tests had stopped bounding how long a refusal takes

**Showed:** A32. A deleted URL could take 60 s to be reported as gone, where it had 5, and a 429 could take 30 s, where it had 6.

**Cause:** The limits were dropped when those tests were changed to wait for conditions. Neither had failed on them.

**Fix:** Both limits are back, and the system meets them unchanged.

**Test:** `rush` in `tests/test_limits.py`, and `test_an_alias_has_a_url_of_its_own_that_goes_with_it` in `tests/test_urls.py`.

**Cost:** None.
