# Seven faults of the console

**Found by:** a model using the console in a browser.

**Showed:** See the table.

| Fault | Cause | Fix |
|---|---|---|
| Zeroes "in the last minute", just after errors | Counting begins when somebody watches | The heading says since when, and there are dashes until then |
| Back, after choosing a range, broke the page | There is no `hashchange` if the query changes too | It listens for `popstate` |
| A schedule whose function always fails had no "Last error" | That column is the trigger's own | The heading and a note say so |
| A local time stood beside another zone's name | | Times name their zone |
| A name of 64 characters pushed the buttons out | Cells did not wrap | It wraps |
| "Function not found" over a deleted function's log | The server answered a poll with no new lines by 404 | In the server |
| A filter that matched nothing left a box with no text | Only the style sheet had words for it | The page says so |

**Test:** `tests/test_console_pages.py`.

**Cost:** Nothing.

**Missed at first,** and found by a model testing the fixes in a browser: the table of functions did not wrap a long name, and that of triggers overflowed once a row had both its times. Both wrap now. `test_the_longest_name_wraps` covers the first; the second has no test.
