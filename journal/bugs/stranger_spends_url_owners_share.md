# A caller of a public URL could use up its owner's memory

**Showed:** After one call to a public URL, a stranger's unfinished uploads on the same connections got the owner's signed invokes
429.

**Cause:** A request was first charged to whoever had last run something on its connection, and a public URL's call made that the
owner.

**Fix:** Every request starts as its address's, and only a signature makes a connection a tenant's. The memory of a public call
and of its unread answer stays the address's too, in a budget for public URLs. What is beyond an address's share goes to a second budget, by owner, so that clients behind one address can still call
other tenants' URLs.

**Test:** `test_a_caller_of_a_public_url_cannot_spend_its_owners_share` and
`test_pages_that_a_stranger_leaves_unread_cost_their_owner_nothing` in `tests/test_frontend_memory.py`.

**Cost:** Reasoned. A connection that has only called public URLs is closed after 20 idle seconds, as the documents always said,
and not after 350. Those of `frontend_trusted_proxies` keep 350.
