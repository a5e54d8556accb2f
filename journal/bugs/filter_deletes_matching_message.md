# A filter deleted matching SQS messages that its parser refused

**Found by:** A model testing the triggers.

**Showed:** A matching body that also held `"\ud83d"`, `1e400` or 128 levels of nesting was deleted with no run and no error.

**Cause:** The body was parsed into a `serde_json::Value`, which holds less than JSON's grammar allows. Every failure was taken to
mean plain text, which no filter for JSON matches.

**Fix:** `fields.rs` checks the text as a `RawValue`, which has none of those limits, and builds only the fields that a filter
names. A name that comes twice matches by either value, and a list of objects or a byte-order mark is read too. What begins like
JSON and can't be read, such as Python's `NaN`, runs. So does a message that takes too many steps, which had held up its Kafka
partition for good, as had any over 2 MiB. A Kafka tombstone passes. A stored filter that does not parse is shown as a problem,
where it had ended the dispatcher.

**Test:** `test_a_filter_reads_any_json_and_names_with_dots` and `test_a_tombstone_passes_a_filter_and_header_bytes_are_signed` in
`tests/test_mapping_losses.py`. Also the tests of `filter.rs`.

**Cost:** A body is scanned once more for each level that a filter names. A malformed body that begins with `{` runs, where Lambda
would drop it.
