# Bodies of waiting downloads were held uncharged

**Showed:** 300 GETs of a code `Location`, each with 1 MB, grew a front-end with a budget of 16 MB by 320 MB.

**Cause:** Nothing read the body while the call waited for its turn, so the HTTP/2 server buffered it.

**Fix:** A download with a body gets 413 before it waits. `CONNECT` over HTTP/2, whose bytes are buffered in the same way, is
refused.

**Test:** `test_a_download_takes_no_body` in `tests/test_frontend_memory.py`.

**Cost:** None for a client that keeps to the API.
