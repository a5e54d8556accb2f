# Nobody was paged when every front-end was down

**Showed:** With no invoke answered, only a ticket was raised.

**Cause:** Every page about invokes was computed from the front-ends' own counters.

**Fix:** `RoleDown` pages when no node of a role is up and ready.

**Test:** "one front-end that is down pages nobody, and the last one does" in `tests/alerts.test.yml`.

**Cost:** None.
