# A function was not told the log group that it had chosen

**Found by:** a model reading the code.

**Showed:** `AWS_LAMBDA_LOG_GROUP_NAME`, and so the handler's context, named the default group whatever `LoggingConfig` said.

**Cause:** The sandbox's environment built the name itself.

**Fix:** It asks the version.

**Test:** `a_function_is_told_the_log_group_that_it_has_chosen`.

**Cost:** Nothing.
