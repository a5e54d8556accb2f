# A grant that had failed opened a URL after its removal

**Showed:** AddPermission got 503 when its commit stalled, RemovePermission then got 404, and the late commit made the URL public.

**Cause:** A commit that is given up stays valid until the tenant's record is next written, and a 404 wrote nothing.

**Fix:** As [retried_delete_gets_404_too_soon](retried_delete_gets_404_too_soon.md). A node whose commit is in doubt also keeps
trying to save the account unchanged, so the doubt ends as soon as that node reaches etcd. A read through another node
[ends it too](change_in_doubt_lands_after_its_read.md).

**Test:** `test_a_grant_that_was_in_doubt_does_not_land_after_its_removal` in `tests/test_control_faults.py`.

**Cost:** See there.
