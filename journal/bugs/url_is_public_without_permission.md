# A URL with `NONE` was public without the permission that Lambda needs

**Found by:** a model reading the manual for unsafe defaults.

**Showed:** On Lambda such a URL answers 403 until a statement lets `*` call it. Here it answered at once.

**Cause:** `AuthType` alone decided until the function had a policy.

**Fix:** Every request that Lambda would accept now gets Lambda's rule: a URL that it creates with `NONE`, or changes to that, is marked as needing the statement. Two kinds keep the old rule, and no program for Lambda can send either.
One is from `lanternfish deploy`, of this release or the last, whose file says `url = "public"` and whose key may be unable to add a permission. The other is for a function with no role. URLs that are open stay so.

A model testing invokes then found that `deploy` printed a URL that the API had left closed. It does not open one, since that may be meant, but now says that it is closed.

**Rejected:** Giving each new URL an empty policy. That outlives the URL, and would have closed one that `deploy` later made in its place.

**Test:** `test_a_new_url_is_closed_until_a_permission_opens_it` and the next two.

**Cost:** A program that was written for 0.3.0, and opens a URL for a function with a role, must add the permission. Terraform's provider does so by itself when it creates the URL. We did not try a change to `NONE` in place. The rule waits for `upgrade finish`, since older front-ends don't know the mark.

## Functions with no role

0.4.0 left their new URLs public at once, since closing them stops every program that opens one by the API, and protects none that was written for Lambda. But a placeholder role is what most first deployments have, so that was an unsafe default.
From cluster version 12 they get the same mark, and only `deploy` is excepted. An unsigned request to a closed URL is told which permission is needed, in the same words whether its `AuthType` is `NONE` or not.

**Cost:** Such programs must add the permission. Some forty of our own tests were among them.
