# A script on one tenant's URL can set cookies for another's

Open. Only a browser can stop it.

**Found by:** It was on record in the manual.

**Showed:** In Chromium, a page set `document.cookie` with the URLs' common domain, and another tenant's page got that cookie.

**Cause:** Function URLs are subdomains of one domain, and a browser lets a page set cookies for any parent that is not on the Public Suffix List.

**Why no fix is possible:** Setting the cookie sends no request. The next request has only its name and value, exactly as if the second tenant's own script had set it. So a front-end that drops the one, as by signing the cookies that it sends,
drops the other. A `sandbox` policy on every page would take cookies and storage from every tenant's scripts. That leaves a registered domain for each tenant, or a place on the list, and only an operator can get either.
[The manual](../../docs/security.md#the-endpoint) has the steps.

**Test:** `test_a_script_sets_no_cookie_for_another_tenants_url`, expected to fail.
