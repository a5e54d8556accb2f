# Six wrong answers of CloudWatch Logs

**Found by:** A model testing the clients.

| Showed | Cause | Now |
|---|---|---|
| `FilterLogEvents` with `startFromHead=False` gave the oldest lines | It was ignored | The newest come first |
| `DescribeLogGroups` gave every group for `logGroupIdentifiers` or `logGroupClass` | They were ignored | They filter |
| A JSON pattern missed a line with half an emoji, or a number beyond `f64` | The whole line was parsed to a `Value` | Only the selected fields are |
| A stream's name matched as a prefix | The store knows only prefixes | Only a whole name matches, and `GetLogEvents` answers 404 for any other |
| A group that was just created got 404 | It had no function to read | It is empty |
| A deleted function's group could be read, but not deleted | A group needed a present writer | One that has readable lines exists |

**Test:** The last three in `tests/test_log_groups.py`.

**Cost:** A change to a group that has neither a record nor a writer reads the bucket.

**Not done:** `GetLogEvents` gives an empty page for a well-formed name that no stream has. Nothing stores streams, and one whose first line is on its way looks the same.
