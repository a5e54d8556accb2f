# Unsigned headers took twenty times the memory that they were charged

**Showed:** 2 MB of HTTP/2 requests with 900 tiny headers each grew a front-end with a budget of 16 MB by 172 MB.

**Cause:** A request was charged 4 KiB whatever its headers, and kept them while the rest of its refused body was awaited.

**Fix:** Headers are charged as they are held, at 128 bytes for each and their text. A refused request is dropped before its body
is discarded.

**Test:** `test_a_requests_headers_count_as_they_are_held` in `tests/test_frontend_memory.py`.

**Cost:** Reasoned. One more pass over each request's and answer's headers.
