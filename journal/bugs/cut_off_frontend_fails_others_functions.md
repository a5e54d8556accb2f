# One front-end that was cut off failed functions that the others could serve

**Found by:** a model testing invokes under faults, after the fixes to access.

**Showed:** After a change of roles, a third of a tenant's sandboxes failed every call, through all of boto3's retries.

**Cause:** The 503 left the connection open, and workers went on choosing that front-end.

**Fix:** While it is cut off, such a 503 closes the connection. The front-end then answers workers half a second late, so that they take another.

**Test:** `test_functions_leave_a_front_end_that_is_behind`.

**Cost:** The first tries still fail. If every front-end has failed a call while etcd is down, each new connection of a function takes half a second longer.
