# A URL sent a result's JSON text as its body

**Showed:** A page with half an emoji arrived as a quoted JSON string. A 403 with a `NaN` beside it arrived as a 200, with its
cookie in the body.

**Cause:** A failure to parse was taken for "not a string" or "not a description".

**Fix:** Half of a surrogate pair becomes U+FFFD. A result that begins with `{`, names a `statusCode` and can't be parsed gets
502.

**Test:** `test_a_result_that_is_not_strict_json_is_never_sent_as_it_is` in `tests/test_urls.py`.

**Cost:** None.
