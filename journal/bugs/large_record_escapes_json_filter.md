# A JSON record of over 64 KiB escaped a filter

**Found by:** a model comparing us with CloudWatch, whose events take 1 MB.

**Showed:** `{ $.level = "ERROR" }` did not find an error that quoted a request of 100 kB, since it was stored as two halves.

**Cause:** One constant was both the size of the output's socket and the longest line.

**Fix:** Any line or record of up to 1 MiB is one event, in the log and in telemetry. A byte that is not UTF-8 becomes three, so the log store now splits a text that has grown past that, where it used to cut one.

**Test:** `test_a_record_or_line_of_a_megabyte_is_one_event` and `test_a_line_that_outgrows_an_event_as_it_is_made_valid_text_loses_nothing`.

**Cost:** A worker may hold 1.5 MiB of a sandbox's unfinished lines, in place of 0.5. Two threads that print records of a megabyte at the same moment may have one split. Until `upgrade finish`, events are split at 256 KiB, since older control nodes refuse larger batches.
