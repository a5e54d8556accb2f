# A trust policy's conditions were ignored

**Found by:** a model reading the manual for unsafe defaults.

**Showed:** A role that trusted Lambda only for another account, or for one function, served every function.

**Cause:** Conditions were thought to protect nothing here.

**Fix:** `StringEquals` on `aws:SourceAccount` is enforced. Any other condition on Lambda or Scheduler is refused.

**Test:** `test_a_trust_policys_conditions_are_enforced_or_refused`.

**Cost:** A module with `aws:SourceArn` in a trust policy no longer applies. A stored role with such a condition goes on ignoring it, so that an upgrade stops
no function.
