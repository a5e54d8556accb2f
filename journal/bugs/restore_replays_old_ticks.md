# A restore ran ticks from before the last hour

**Found by:** A model testing the operator's tools, by reading.

**Showed:** In a timetable that had been up for 5,000 minutes, a restored `rate(1 minute)` was due for all of those, where the manual says the last 60.
A one-time schedule that had run hours before the backup could run again too. It was not run on a real cluster, which would have to be up for over an hour.

**Cause:** The hour was counted back from when the dispatcher took the shard, or from the shard's first checkpoint, and not from the restore.

**Fix:** A restore stamps each timer with its time, and no tick is made up for that is over an hour older. The timer also gets a new revision, so that no checkpoint from
before the restore is taken to cover it.

**Test:** `a_restore_makes_up_for_the_last_hour_however_long_its_cluster_has_been_up` in `crates/schedules/src/timetable.rs`.

**Cost:** One more field in a restored timer, which older releases ignore.
