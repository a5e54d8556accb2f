# A moment of `SlowDown` failed a deploy

**Found by:** A model testing the bucket.

**Showed:** One second of it gave 503 after 0.3 s.

**Cause:** Three quick failures ended any call.

**Fix:** A throttled call backs off, with jitter, until its time is up.

**Test:** `a_throttled_call_backs_off_until_it_is_taken` in `crates/bucket/src/hedge.rs`.

**Cost:** A bucket that always throttles fails a call after 7 s.

**Tried in vain:** Looking only for the word `SlowDown`. A deploy begins with a HEAD, whose answer has no body, so any 503 counts.
