# A message that its run reported as failed was deleted

**Found by:** A model testing the clients.

**Showed:** `ReportBatchItemFailures` was turned off during a run, which then reported a failure. The message was deleted.

**Cause:** The setting was read only when the run ended.

**Fix:** A report counts if the setting was on at either the run's start or its end, for queues and topics.

**Test:** `test_a_runs_report_of_a_failure_counts_though_reports_are_turned_off_meanwhile` in `tests/test_mapping_losses.py`.

**Cost:** None.
