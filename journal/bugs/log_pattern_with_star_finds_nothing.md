# Valid log patterns silently found nothing

**Found by:** Models testing the clients and the bucket.

**Showed:** `{ $.latency = * }`, `$.tags[*]` and escaped quotes gave no line (`log_filter_with_quotes_finds_nothing` too).

**Cause:** The parsers took syntax that they did not know for plain text.

**Fix:** Selectors are parsed step by step, with wildcards and quoted names. Quotes can be escaped, a `*` works anywhere in a
value, and integers are compared exactly. Other selectors, and regular expressions in any place, are refused.

**Test:** The tests in `pattern.rs` and `json_pattern.rs` of `function_logs`.

**Cost:** An unquoted term that begins with `%` or `{` gets 400.
