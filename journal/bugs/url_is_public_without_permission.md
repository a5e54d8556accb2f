# A URL with `NONE` is public without the permission that Lambda needs

**Found by:** a model reading the manual for unsafe defaults.

**Showed:** On Lambda such a URL answers 403 until a statement lets `*` call it. Here it answers at once.

**Cause:** `AuthType` alone decides until the function has a policy.

**Fix:** None yet, and none was tried. The manual of 0.3.0 promises this, so programs that create a public URL without a permission would stop working. A fix
would give each new URL an empty policy, have `lanternfish deploy` add the statement, and let deploy keys do that.

**Test:** `test_a_new_url_is_closed_until_a_permission_opens_it`, which is expected to fail.
