# A repeated deletion got 404 while the function still ran

**Showed:** With the owner cut off from etcd, deleting a URL, a permission or a function got 503 and then 404, and calls went on
running.

**Cause:** The first call was saved but not confirmed. The second found nothing to delete, and answered from its snapshot without
asking the owner.

**Fix:** `Caller::settle`. A change that is refused with 404 or 409 saves the account unchanged, on a snapshot on which it is
still refused, and waits for the owner. Uploads and alias moves, which check early, do the same.

**Test:** `test_a_repeated_call_is_refused_for_good_only_once_the_owner_has_the_first` in `tests/test_control_faults.py`.

**Cost:** Such a refusal takes as long as a change, counts towards the tenant's rate of changes, and is a 503 while there is no
owner.
