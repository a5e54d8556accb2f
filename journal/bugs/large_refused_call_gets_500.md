# A large call that was refused could get 500

**Showed:** A third of the calls of 900 KB got "A control node failed" in place of their 413.

**Cause:** Control answered and closed with the body unread, and the front-end saw its write fail first.

**Fix:** Control reads the rest of every body before it answers, with the timeouts of
[frozen_frontend_blocks_uploads](frozen_frontend_blocks_uploads.md).

**Test:** `test_a_call_that_is_refused_before_its_body_is_read_gets_that_refusal` in `tests/test_bad_input.py`.

**Cost:** Such a refusal waits until its body has crossed to the control node. Any management call with over 256 KiB that is not a
POST or PUT gets 413.
