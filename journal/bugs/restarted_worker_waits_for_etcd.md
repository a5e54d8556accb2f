# A worker that restarts while etcd is down is not admitted

Open

**Showed:** Its hosts stay silent until etcd is back. The other workers go on, and nothing is lost or wrongly answered.

**Cause:** A restarted worker has forgotten its epoch, and may have reported to a successor of the owner that now calls it.
Only etcd can tell that owner that it has none (rule 5).

**Fix:** None. Three designs were thought through, and none was built. (1) A majority of the other hosts vouches for the
owner: unsafe, since a successor can count this host's earlier report towards its half, and take the host to be idle. (2)
Every other placement node says that it has seen no higher epoch: safe only if the owner knows all of them, which it does not
while one is being added, and useless if one went down with etcd. (3) The worker remembers its epoch until its machine
reboots: an old copy of its disk makes that wrong, and a cluster whose epochs were set back would be ignored even after a
restart.

**Test:** `test_a_worker_that_restarts_while_etcd_is_down_serves_again` in `tests/test_outages.py`, expected to fail.

**Cost:** None.
