# 4 MB of JSON took 622 MB on a control node

**Showed:** One CreateFunction with an unknown field full of tiny objects raised the node's peak by 622 MB.

**Cause:** The 67 MB that are meant for `ZipFile` were open to every field, and unknown fields are built as trees.

**Fix:** The zip is cut out unparsed, and the rest may have 256 KiB like any other call. Every body is also refused, before it is
parsed, if its tree would take over 2 MiB.

**Test:** `test_json_that_would_swell_is_refused_unparsed` in `tests/test_bad_input.py`.

**Cost:** Reasoned. An upload's text is scanned once or twice more, off the main thread.
