# `LATEST` went by timestamps if the brokers could not be asked at its creation

**Found by:** It was on record in the README. A model testing the clients showed that a wrong password was enough.

**Showed:** A record that was sent after the creation, with an earlier timestamp, never ran.

**Cause:** The mapping was made without [its topic's ends](latest_skips_new_records.md), and Kafka keeps nothing else that says
which records came later.

**Fix:** Such a creation is refused, with the brokers' error. Only mappings from before cluster version 11 go by timestamps, as
they did in 0.3.0.

**Test:** `test_latest_is_refused_while_no_broker_can_say_where_the_topic_ends` in `tests/test_mapping_losses.py`. The test of a
mapping with no stored ends now makes one during an upgrade, in `tests/test_older_clusters.py`.

**Cost:** Unlike on Lambda, the brokers, their grant and their secrets must work before a `LATEST` mapping is made. A refusal
takes 3 to 8 s.
