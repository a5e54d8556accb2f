# The test of control's CPU shares needed a fast client

**Found by:** A full run of the tests at a load average of 200. Its message was lost.

**Cause:** Most likely the test's flood was too slow. At 30 listings a second no call was delayed in 15 s, and at 60 the first was after 6 s, on a build that is slower than a release. A starved Python makes fewer.
The neighbour's own deploy could also have used up its 40 ms. Control is right in both cases.

**Fix:** The flood is of the same cheap listings, but 100 at a time wait at each front-end, so the client's speed does not matter. Neither tenant has made a call before, so only those listings can use up the share.

**Tried:** A flood of calls that are costly to parse. It no longer showed that cheap calls are charged.

**Test:** `test_a_tenant_that_has_used_its_share_of_controls_cpu_waits_alone`.
