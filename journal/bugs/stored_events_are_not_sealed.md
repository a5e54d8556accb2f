# Stored events were not sealed

**Found by:** It was on record in the manual.

**Showed:** The stores' disks had every queued event's payload, and every dead letter's error, in the clear.

**Cause:** Only etcd's records, code and logs were sealed.

**Fix:** A third format of the event log's messages leaves payloads and errors out of the records, and appends them sealed under a
key that is derived for the message. The stores have no `seal.key`. Earlier formats are still read, and what they hold is sealed
when it is next copied.

**Test:** `test_the_stores_disks_have_neither_an_events_payload_nor_its_error` in `tests/test_event_protection.py`.

**Cost:** 36 bytes and a pass of AES-GCM for each message that has events, from cluster version 11. Queued events are lost with
`seal.key`, and a store's disk can't be moved to another cluster.

**A gap in that fix:** A model testing the operator's tools found that a front-end which started while etcd was down wrote the earlier format.
It now takes the cluster version from its saved catalog (`test_nor_one_that_came_through_a_front_end_that_started_without_etcd`).
