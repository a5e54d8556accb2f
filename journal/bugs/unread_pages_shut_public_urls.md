# A dozen addresses could shut public URLs' larger pages

**Showed:** Twelve addresses left pages unread, and a newcomer's page of 100 KB got 502 after its handler had run.

**Cause:** Each took half of what the last had left, and unread answers never gave way.

**Fix:** Twice a second, an address that holds over twice what is free loses connections that have unread pages. A trusted proxy's HTTP/2 connection carries
other clients' results too, so there it loses only its own streams. The HTTP server has no call that resets a stream, but it resets one whose task is dropped before
the answer's end. So such a page ends with an empty frame, which is held back until the rest has been written.

**Test:** `test_pages_that_many_addresses_leave_unread_give_way`, `test_pages_that_are_left_unread_through_a_proxys_http2_give_way` and
`test_a_proxys_hoarders_lose_their_own_streams_and_no_others` in `tests/test_frontend_memory.py`.

**Cost:** When that memory is over three quarters full, the largest holders' connections are closed with whatever else they carry. A page through a proxy's HTTP/2
takes one more frame, and a few allocations.

**A bug in the fix:** A stream counted as an unread page from its start, so streams that were being read were cut off half way: 12 of 125.
It now counts only once its run has ended. `test_a_stream_that_is_still_being_written_is_no_unread_page` guards that. The cost is that an
unread stream keeps its memory for as long as its run lasts.
