# A partition stayed with a deposed leader

**Found by:** A model testing the triggers.

**Showed:** A leader lost Kafka's controller but not its clients. Records at the new leader did not run for 75 s, with `OK` and a
lag of 0.

**Cause:** A lane kept its leader until a call failed, and the old leader went on answering with nothing.

**Fix:** The coordinator and one more broker, in turn, are asked every 5 s, and a lane moves to any later epoch. All brokers that
the cluster names can be asked, and not only the bootstrap ones. An older epoch is believed only if no broker knows better.

**Test:** `test_a_partition_follows_its_new_leader_though_the_old_one_still_answers` in `tests/test_mapping_progress.py`.

**Cost:** One more connection every 5 s for a mapping whose cluster has several brokers.
