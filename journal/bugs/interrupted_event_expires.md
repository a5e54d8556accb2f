# An event that its function had never failed expired after 255 interruptions

**Found by:** A model that compared the manual with P36.

**Cause:** [It was meant](../event-attempts.md#two-of-those-choices-were-wrong) to stop an event that brings down every worker. But an interruption does not show that the handler got the event.

**Fix:** The default maximum age applies only once the function has failed the event.

**Test:** `an_event_that_never_ran_expires_only_if_its_tenant_says_so` in `crates/dispatcher/src/policy.rs`.

**Cost:** Such an event is tried once a minute until its tenant sets a maximum age or deletes the function.
