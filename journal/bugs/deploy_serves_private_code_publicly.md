# `deploy` served code that was meant for signed requests to anybody

**Showed:** Going from a public version to a signed one, unsigned requests ran the new code for a moment, or for good if the
command was cut off. A public canary opened the old, signed version.

**Cause:** The URL's access was set after the alias had moved, whatever versions it ran.

**Fix:** Access is tightened before the move and loosened after it, and not at all for a canary. `deploy` marks a version that is
not public in its description, and `rollback` (in the same transaction) and `alias` make the URL signed when they return to one. A
signed project is refused while a public URL leads to `$LATEST`. Versions from before this change have no mark, so going back to
one changes no URL.

**Test:** `test_code_that_is_deployed_for_signed_requests_never_answers_a_stranger` and
`test_going_back_to_a_version_takes_away_what_it_was_deployed_without` in `tests/test_commands.py`.

**Cost:** Strangers get 403 from a moment before the alias moves. A change of `url` now publishes a version, and so does the first
deploy after this change, unless the project is public.
