# A deleted function's own group took a retention that kept nothing

**Found by:** A model testing stored data, by reading.

**Showed:** A function wrote to `orders`, and was deleted. `PutRetentionPolicy` and `DeleteLogGroup` of `/aws/lambda/NAME` answered 200, and did nothing to the lines that are read under that name.

**Cause:** A group exists if it has lines, and that look also counted those which the name only shows for another group.

**Fix:** It counts only the group's own, so both calls get 404, as on AWS. The lines can still be read under either name.

**Test:** `test_a_name_that_only_shows_another_groups_lines_takes_no_retention_or_deletion`.

**Cost:** None.
