# No alert fired while an owner was cut off from etcd

**Showed:** With the placement nodes cut off, a rollback never reached invokes, and no alert fired.

**Cause:** `EtcdUnavailable` fires only when no node at all reaches etcd.

**Fix:** `OwnerCutOff` pages for an owner that can't reach etcd, and `NodeCutOff` raises a ticket for any node.

**Test:** "a spare that is cut off from etcd raises a ticket, and an owner pages" in `tests/alerts.test.yml`.

**Cost:** None.
