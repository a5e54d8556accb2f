# The guide waited for an alert that had not fired yet

**Showed:** The guide let an operator touch a second store once `CopiesMissing` was clear, which it is for the first 15
minutes.

**Cause:** The alert was the only sign that the procedure named. It was also clear when no node reported its gauges.

**Fix:** The guide names the gauges, which fall at once. The alert also fires when they are absent.

**Test:** `test_the_guide_never_takes_a_silent_alert_as_leave_to_go_on` in `tests/test_monitoring.py`, and "copies count as
missing while no node can tell" in `tests/alerts.test.yml`.

**Cost:** None.
