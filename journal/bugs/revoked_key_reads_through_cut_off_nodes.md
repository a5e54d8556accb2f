# A revoked key could read logs and dead letters through nodes that were cut off

**Showed:** With a front-end and a control node both cut off from etcd, a tenant's revoked key still read logs, dead letters,
figures and the list of functions.

**Cause:** Those reads are meant to work while etcd is down, so they went by the control node's own catalog.

**Fix:** Control asks etcd, and after 50 ms the tenant's owner as well, which has every revocation that was acknowledged. It
takes the first answer.

**Test:** `test_a_revoked_key_reads_nothing_there_either_and_a_good_one_does` in `tests/test_revocation.py`.

**Cost:** One read of etcd's revision for each such call, or 50 ms while etcd is down. With etcd and the owner both out of
reach they get 503. One new message between control and placement.
