# A stranger could choose the host that a handler was told

**Showed:** With `Host: ID.lambda-url.attacker.example:4444` the URL was served, and the handler got that domain and port.

**Cause:** All that followed `.lambda-url.` was ignored, and then copied into the event.

**Fix:** The handler is always told the URL's own host: the domain and port of `function_url_base`, or without it `localhost` and
the front-end's port.

**Test:** `test_a_caller_cannot_choose_the_host_that_the_handler_is_told` in `tests/test_urls.py`.

**Cost:** An operator who serves URLs under a domain must set `function_url_base` for handlers to be told it, as the documents
already said.
