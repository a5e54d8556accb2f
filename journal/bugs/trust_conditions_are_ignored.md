# A trust policy's conditions were ignored

**Found by:** a model reading the manual for unsafe defaults.

**Showed:** A role that trusted Lambda only for another account, or for one function, served every function.

**Cause:** Conditions were thought to protect nothing here.

**Fix:** Conditions that `aws:SourceAccount` or `aws:SourceArn` equals or is like a value are enforced, whenever the role is used. The source is the function, or a schedule's group. Any other condition on Lambda or Scheduler is refused.
One that an earlier release stored is never met.

**Tried:** At first only the account was enforced, and stored conditions went on being ignored, so that an upgrade would stop no function. That left them open, and refused modules with `aws:SourceArn`, which 0.3.0 had accepted.

**Test:** `test_a_trust_policys_conditions_are_enforced_or_refused` and the next, and `a_stored_trust_policy_counts_only_if_its_conditions_are_known_to_be_met` in `iam`.

**Cost:** After an upgrade, a role whose trust has another kind of condition, or an ARN from AWS, allows nothing until that is mended. Its functions still run.
