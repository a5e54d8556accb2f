# A stream that the platform lost was not counted or logged

**Found by:** A model that checked a record of clients' calls.

**Showed:** A worker was killed under five streams, and there was no `UnknownOutcomes` and no line in a front-end's log.

**Cause:** An invoke was counted and logged when its call ended, which for a stream is when it begins.

**Fix:** The relay counts the stream's ending, and its body logs a failure, by the same functions as other invokes.

**Test:** `test_a_stream_whose_worker_is_lost_ends_in_an_error_and_is_not_run_again` in `tests/test_streaming.py`.

**Cost:** A copy of the function's name for each stream.
