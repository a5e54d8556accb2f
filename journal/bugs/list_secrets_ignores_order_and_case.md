# ListSecrets ignored order and case

**Found by:** a model testing the clients.

**Showed:** `SortOrder=desc` gave the oldest secret first, and the filter `description` minded case.

**Cause:** Neither was implemented, and neither was refused.

**Fix:** Lists are sorted by `SortBy` and `SortOrder`, and filters match as botocore's model describes. An unknown key or order is refused. ListSecretVersionIds
has pages.

**Test:** `test_secrets_are_sorted_and_found_as_on_aws`.

**Cost:** The default order is by creation, and not by name.
