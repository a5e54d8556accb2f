# A restore brought back a shorter retention, and erased by it

**Found by:** A model testing stored data, by reading.

**Showed:** A group had a retention of one day at the backup, and of 30 afterwards. The restored cluster had one day, which hides and erases older lines at once. Raising it again brings none back.

**Cause:** The three days' wait after a new etcd held back only the cluster's retention. A longer wait would not have helped, since nothing knew of the 30 days.

**Fix:** Control nodes record each tenant's retentions in the bucket, within about a second. A restore gives each group the longer of the backup's and that record's, and says so.

**Test:** `test_that_cluster_has_the_later_lines_too_and_the_longer_retention`.

**Cost:** A small object for each tenant that has a retention. A restore does not undo a longer one. A change that is made while the bucket is down is recorded when it returns.
