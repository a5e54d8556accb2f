# While commits were refused, a new partition was never read

**Found by:** A model testing the connectors.

**Showed:** Another consumer joined a mapping's group. A partition that was added then was not read.

**Cause:** The refresh came after the commit, whose failure began everything again.

**Fix:** The commit comes last.

**Test:** `test_refused_commits_are_shown_and_hide_no_new_partition` in `tests/test_mapping_progress.py`.

**Cost:** None.
