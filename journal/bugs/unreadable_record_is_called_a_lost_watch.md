# A record that could not be decoded was logged as a lost watch

**Found by:** a model reading the code. No cause of such a record is known, so the test writes one to etcd.

**Showed:** Every node's catalog stopped at the revision before it, while the nodes said that they were ready, and logged that they had lost a member's watch.

**Cause:** The watch had one kind of error. It then began again before the same transaction, so even deleting the record did not help until etcd was compacted.

**Fix:** The node names the record in its log and at `/ready`, which fails, and sets `catalog_unreadable`. It reads the whole catalog every 5 s, and goes on once it can. It serves from its old catalog meanwhile.

**Test:** `tests/test_unreadable_record.py`.

**Cost:** A record that no front-end can read makes all of them unready. A load balancer must then pass calls to all, or to none.
