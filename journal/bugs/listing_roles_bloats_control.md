# One ListRoles took 337 MB

**Found by:** a model testing odd input and quotas.

**Showed:** 400 roles with padded trust policies made a page of 74 MB.

**Cause:** A page was bounded only by its count, and the items before the marker were described too.

**Fix:** `model::take_page` ends a page at 1 MiB, and describes only what is on it.

**Test:** `test_a_page_of_large_roles_ends_early`.

**Cost:** A page may have fewer items than were asked for, as on AWS.
