# A dozen addresses could shut public URLs' larger pages

Open for a trusted proxy's HTTP/2 connections.

**Showed:** Twelve addresses left pages unread, and a newcomer's page of 100 KB got 502 after its handler had run.

**Cause:** Each took half of what the last had left, and unread answers never gave way.

**Fix:** Twice a second, an address that holds over twice what is free loses connections that have unread pages.

**Test:** `test_pages_that_many_addresses_leave_unread_give_way` in `tests/test_frontend_memory.py`.

**Cost:** When that memory is over three quarters full, the largest holders' connections are closed with whatever else they carry.

**Tried:** The HTTP server has no way to reset one stream whose answer it has queued, and closing a proxy's HTTP/2 connection would
lose other clients' results. So those are left alone, and a test that is expected to fail shows it. A proxy that uses HTTP/1.1, or
that reads whole answers, is not affected.

**A bug in the fix:** A stream counted as an unread page from its start, so streams that were being read were cut off half way: 12 of 125.
It now counts only once its run has ended. `test_a_stream_that_is_still_being_written_is_no_unread_page` guards that. The cost is that an
unread stream keeps its memory for as long as its run lasts.
