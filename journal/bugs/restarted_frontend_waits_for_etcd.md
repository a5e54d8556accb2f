# A front-end that restarted while etcd was down served nothing

**Showed:** It did not listen until etcd was back, though owners and workers were serving.

**Cause:** It had no keys to check signatures with, and no URLs.

**Fix:** It keeps those on its disk, sealed, and looks for changes every 100 ms, plus a second for each MB of the copy. If etcd is out of reach 5 s
after its start, it serves from that copy until it has the catalog. It is then no different from one that was cut off, and the copy has revision 0, so the owner checks every
key and URL in it, however old it is. A key or URL that the copy lacks gets 503. On an empty disk it [still waits](restarted_worker_waits_for_etcd.md).

**Test:** `test_a_front_end_that_restarts_while_etcd_is_down_serves_what_is_still_allowed` in `tests/test_outages.py`.

**Cost:** Reasoned. A front-end's disk now has the access keys, sealed with a key that is on the same machine. The file takes some 400 bytes for a tenant and 1 KB for a function
with a URL, and is rewritten when one of those changes. A front-end that starts with no path to etcd is ready all the same, and `lanternfish_etcd_reachable` shows it.
Until it has the catalog, it takes most functions' timeouts for 3 s while it waits for the owner.
