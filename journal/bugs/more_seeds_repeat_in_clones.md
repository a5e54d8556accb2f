# Seeds from seven more routes repeated in clones

**Showed:** Every clone had the same value, and nothing said so, from `os.stat(...)[8]`, `performance.toJSON()`, `performance.nodeTiming`, a new `File`'s time, a module that `cffi` has
generated, the log stream's name in Python, and in priming `vars(context)` and the remaining time.

**Cause:** They were not watched.

**Fix:** They are. The log stream's name counts (`log-stream`) only in code that names the variable, so a copy of the environment does not. A module that `cffi` has compiled
does not count, since its calls are watched as any native code's are. [Some routes remain](fetched_seed_repeats_in_clones.md).

**Test:** New cases of `test_a_reading_of_the_clock_at_import_prevents_cloning_until_it_is_accepted` and `test_priming_may_read_the_clock_or_its_requests_id_once_that_is_accepted`,
`test_a_module_that_cffi_has_generated_prevents_cloning`, `test_the_log_streams_name_at_import_prevents_cloning` and `test_a_copy_of_the_environment_does_not`.

**Cost:** An import that uses one of these starts as usual until the name is accepted. That includes a `File` that was given its time, and unpacking the status of a file in `/tmp`.
A handler that asks for its remaining time in priming is cloned unprimed until then.

`context`'s log stream is watched in priming too, so a handler that reports it is cloned without priming until it accepts `log-stream`. Three of the tests' own handlers did, and now read it only in a real invoke.
Others that were seen to lose their priming are Middy and Powertools' `inject_lambda_context`. An import loses its clones if it only asks whether Python's environment has the log stream's variable,
runs OpenTelemetry's Lambda detector, or adds a `Blob` to `undici`'s `FormData`.
