# A URL's 16 KB of headers could become 15 MB, uncharged

**Showed:** Twelve unread responses grew a front-end with a budget of 16 MB by 198 MB.

**Cause:** The headers' JSON was bounded, but a name is repeated for each value of an array. Only an answer's body was charged.

**Fix:** Headers are bounded at 64 KiB as they are held, and charged with the body. An HTTP/2 answer without a body keeps its
charge until it is written. The event of a URL's request, which escapes can make six times its body, is measured and charged
before it is built.

**Test:** `test_a_response_whose_headers_would_expand_is_refused` in `tests/test_frontend_memory.py`.

**Cost:** Reasoned. A response of over about 400 header lines gets 502. An HTTP/2 answer without a body ends with an empty frame.
