# One error from a token server failed a pull, and a late challenge was ignored

**Found by:** A model testing outside services.

**Showed:** After one 503 or 429 from the token server, a public image "wanted a login". So did one whose registry challenged only at the manifest.

**Cause:** `oci-client` drops the token server's status, and logs in only at `/v2/`.

**Fix:** We make the four kinds of call ourselves, with `reqwest`, in `oci/client.rs`. Every answer is judged by its status. One that asks for another try gets three within 3.2 s, which also covers the call that resolves
a tag, and then the pull begins again. A challenge is followed once at any call, which replaces the timer that renewed tokens. A server that the registry redirects to can't ask for the password.

**Rejected:** Keeping the library, and only logging in ourselves. It hides a later challenge's header, and takes no TLS settings, which [a self-signed certificate](trusted_self_signed_server_is_refused.md) needs.
We already worked round its panic on a malformed token. So digests are now ours to check, and have tests of their own.

**A gap in that fix,** found by a model testing it: a registry whose `/v2/` always answers 501 had worked, and was now "unavailable". That call only looks for a challenge, so any answer will do.
A server that hangs up is now also tried once more.

**Test:** `test_a_deploy_outlasts_a_bad_moment_of_any_step` and the five after it, in `tests/test_container_images.py`.

**Cost:** About as much code as the workarounds took, and four dependencies fewer.
