# A front-end that had been broken into could have a store write to any subject

**Showed:** With a front-end's certificate, a request whose reply subject was under `code.` or `log.` had its reply stored there. The code stream keeps one message for each subject, so this should overwrite
a tenant's sealed code on that store (not tried). A stream made with `republish` writes there too. [security.md](../../docs/security.md#internal-links) says that each role is admitted to its own subjects. It promises no more of a
stolen front-end, which can read and write etcd, and so can already change any function.

**Cause:** NATS's permissions cover neither reply subjects nor what a stream's configuration says. A front-end created the event streams, which was how an empty disk got them.

**Fix:** Each server's companion makes the streams, and front-ends and dispatchers each have an account of their own, which imports only their subjects. Mappings in those accounts remove both obstacles below.
JetStream's calls are renamed before the server can answer "not enabled". And a creation becomes a call that succeeds and changes nothing, so 0.3.0's clients work unchanged. New clients still ask
for it, for 0.3.0's servers.

**Tried:** Front-ends were given an account of their own, as workers have, importing only the creation of streams, new events and the dispatchers' heartbeat. That closed the route by replies. But the server answered
each creation with "JetStream not enabled for account" as well, and events were refused. And a stream with `republish` still wrote under `code.`, so it was undone. A fix must also take the creation of streams
from front-ends, and then a store with an empty disk takes no event until another role has reached it. Dispatchers have all of JetStream's API, and so the same reach.

**Weighed earlier:** Each server's companion could create the streams, which frees front-ends for an account of their own. But 0.2.0's front-ends give up a server on which they can't create them, so that must wait for
a release that need not run beside those. etcd's own roles could make both read-only. Neither helps much while front-ends hold `seal.key`, and with it the operator's key to the API. They would first have to get only
keys that are derived for one day.

**Test:** `test_a_front_end_cannot_have_nats_write_beyond_its_subjects` and `test_neither_a_stream_nor_a_reply_takes_a_role_beyond_its_subjects` in `tests/test_links.py`. Both failed before.
A small `upgrade --from` the build before, with its rollback, failed none of 18,855 invokes and lost none of 7,682 events. An earlier run, at load averages of 300 to 600, had four 503s and was cut short.

**Cost:** Each batch of events crosses between two accounts in the server. An empty disk takes no event until its companion runs. Both roles can still write to etcd, as the documents say.
