# A reassigned domain ran its former tenant's function

**Found by:** a model testing keys, roles, secrets and domains.

**Showed:** After a front-end's pause of under a second, 32 and 36 of 40 requests went to the old tenant.

**Cause:** The pass had only the URL's ID, so the owner could not check the domain. A withdrawal waited for no owner. A host name that was moved between two
functions had the same fault.

**Fix:** The pass has the host name, and the owner checks that it still leads to that URL. A withdrawal is confirmed with the owner. A front-end that learns of
another URL in mid-request starts again with it, if it is public and the request has no body, and otherwise answers 503. It had gone on with the key and event
of the first URL.

The pass also has the event's format, which a tag chooses and which an old catalog got wrong in the same way.

**Test:** `test_a_front_end_that_is_cut_off_serves_nothing_that_was_withdrawn`.

**Cost:** A field in protocol 11. `domain withdraw` gets 503 while the tenant's partition has no owner.
