# `deploy` served code that was meant for signed requests to anybody

**Showed:** Going from a public version to a signed one, unsigned requests ran the new code for a moment, or for good if the
command was cut off. A public canary opened the old, signed version.

**Cause:** The URL's access was set after the alias had moved, whatever versions it ran.

**Fix:** Access is tightened before the move and loosened after it, and not at all for a canary. The loosening names the alias's
revision, so it fails after a rollback or another deploy. `deploy` marks in a version's description that it is not public, or that
it is public after one that was not. `rollback` (in the same transaction) and `alias` make the URL signed when they move to a more
private version. A signed project is refused while a public URL leads to `$LATEST`.

**Test:** `test_code_that_is_deployed_for_signed_requests_never_answers_a_stranger`,
`test_going_back_to_a_version_takes_away_what_it_was_deployed_without` and
`test_only_a_move_to_a_more_private_version_closes_a_url` in `tests/test_commands.py`.

**Cost:** Strangers get 403 from a moment before the alias moves. A change of `url` now publishes a version, and so does the first
deploy after this change, unless the project is public. A URL's settings take a field that is not Lambda's, `AliasRevisionId`.
