# A few bytes kept megabytes in a front-end, uncharged

**Showed:** Fifty unread one-byte answers, each after a prelude of 6 MB, held 298 MB. So did 120 uploads of 65 KiB that announced
6 MB.

**Cause:** The answer's body was a slice of the whole result. An upload reserved all that it announced, and the kernel backed that
with huge pages.

**Fix:** The body is copied. An upload reserves at most four times what has come, and is charged for what it reserves.

**Test:** `test_a_few_bytes_do_not_keep_megabytes_in_memory` in `tests/test_frontend_memory.py`.

**Cost:** A large upload is copied a few times as it grows, in all about a third of its size more.
