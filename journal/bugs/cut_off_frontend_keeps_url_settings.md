# A front-end that was cut off from etcd served a URL by its old settings

**Showed:** 15 s after an origin's removal had been acknowledged, that front-end still admitted it, in answers and in preflights. It also
kept the old `InvokeMode`, and gave 403 for a URL that had been opened.

**Cause:** The owner [checked](../revocation.md) only that the URL existed and, for an unsigned call, was still public. Preflights and
refusals never reached it.

**Fix:** The `Pass` has a digest of the URL's settings. An owner with a newer catalog and other settings refuses, before anything has run. The front-end
then gets the settings from etcd, or after 50 ms from the owner, and tries once more. It asks in the same way before it answers a preflight, or
refuses a caller of a private URL. So the URL goes on working, by its new settings, at a front-end that is cut off and while etcd is down.

All else on an invoke's way was the owner's already, or is only a hint: the timeout until the grant, and a dispatcher's pacing. The CORS headers on a
refusal that the front-end makes by itself, such as 413, are still from its own catalog. Such an answer holds nothing of the function's.

**Test:** The last two in `tests/test_cut_off_settings.py`.

**Cost:** Reasoned. The protocol is `lanternfish/8`, with up to 12 bytes more in an acquire. A preflight, and a refusal by a private URL, wait for a read
of etcd, which callers share. Without etcd they take 50 ms and a question to the owner, which counts as the tenant's; so does each call of a URL whose
settings that front-end has missed. With neither etcd nor an owner they get 503. So does a caller with a wrong AWS signature, on a URL that was opened without the
front-end's knowing, since its body was used up in the check.
A request during which the settings change twice gets 503: 5 of 674 did, under updates that came back to back.
