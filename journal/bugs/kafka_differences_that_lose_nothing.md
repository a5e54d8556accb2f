# Three ways of Kafka mappings that were listed as wrong answers

**Found by:** They were on record in the manual. A model judged each against P131, and changed none.

| What happens | Why it stays |
|---|---|
| An offset that is out of range restarts from the oldest record | Below the log, the records have expired and the oldest is the next. Beyond it, the log is another, and none of it is known to have run. Any later start could skip a record |
| Filters pass what is not UTF-8, or not in their format | Dropping it would commit a record that no filter has judged |
| A mapping commits without joining its group | Kafka refuses its commits while the group has members, so it overwrites none of theirs, and [shows that](failing_commits_are_shown_as_ok.md). Joining would hand some partitions to those members, whose records the function would never get |
