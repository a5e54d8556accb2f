# ListSecrets stopped a control node for all tenants

**Found by:** a model testing odd input and quotas.

**Showed:** Four lists with 15,000 values in a filter held up another tenant's changes for 14 to 19 s.

**Cause:** Filters had no bounds, and ran on the thread that serves all calls.

**Fix:** Filters have AWS's bounds. Reads of Secrets Manager and IAM go through `Caller::scan`, which gives each tenant one other thread.

**Test:** `test_names_and_filters_are_bounded_as_on_aws`.

**Cost:** Each such read crosses threads.
