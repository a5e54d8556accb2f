# Java's start script altered the function's settings

**Showed:** Variables named `options` or `memory_mb` reached the handler with the script's values, and a quoted option in `JAVA_TOOL_OPTIONS` was split at its spaces.

**Cause:** The script assigned to variables that might be exported, and repeated the function's options on the command line.

**Fix:** It assigns to none, and leaves a default out when the function has set that option.

**Test:** `test_java_gets_the_functions_variables_and_options_as_they_were_set`.

**Cost:** The two Java images are new, and are built or unpacked again.
