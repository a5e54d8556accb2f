# Plain HTTP was served to other machines by default

**Found by:** a model reading the manual for unsafe defaults.

**Showed:** Secrets and signed requests, which can be replayed for five minutes, crossed the network in the clear unless the operator forbade it.

**Cause:** `frontend_requires_tls` was false by default.

**Fix:** It is true. Every loopback address counts as this machine.

**Test:** `test_plain_http_from_another_machine_is_refused_unless_the_operator_allows_it`.

**Cost:** A cluster whose clients or load balancer use plain HTTP must set it to false before the upgrade. The lab and the audit do.
