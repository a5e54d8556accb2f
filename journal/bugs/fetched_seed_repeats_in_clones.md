# A seed that can't be told from a setting repeats in clones

Lambda's `SnapStart` does the same, so [the guide](../../docs/snapstart.md#random-values-and-the-clock) describes it. No rule can fix it and still clone an import that calls a service.

**Showed:** An import fetches a number from a service, and the handler steps a generator of its own from it. Every clone gives the same values, and nothing says so. The same goes for a seed from a file's contents, an object's address,
the log stream's name (in Python, only by way of a copy of the environment), or a time that the standard library or a recognized library has taken, as for a log record.

No list of watched routes can be complete. Of those that a review found, [most are now watched](more_seeds_repeat_in_clones.md). The rest are under Tried.

**Cause:** What an import has read is shared by design. A seed given to `random`, numpy or `srand` is seen whatever its source, but a generator of the function's own is only arithmetic.

**Test:** `test_a_seed_that_the_import_fetched_differs_in_clones` and `test_a_seed_from_what_ordinary_imports_also_read_differs_in_clones` are expected to fail.

**Tried:** [Many routes that only follow the clock](indirect_clock_seeds_repeat.md) are closed. The first test has the same code, settings and service as `test_clones_share_a_credential_that_the_import_fetched`, which must pass. They differ only
in the event of a later invoke, which uses the number as a credential in one and as a seed in the other. Whether to clone is decided before that event exists, so no rule passes both. Importing twice and comparing the answers does not help, since a credential
is new each time too. The other sources are like it: `copy` and `pickle` take addresses, whatever copies the environment reads the log stream's name, and every logger and HTTP client has the standard library take the time.
Refusing one refuses the frameworks and SDKs that `SnapStart` is for. That is why the tenant must turn it on.

Three more were tried, and each has a case in the second test:

- **`hash` of a string.** With `hash` wrapped, importing common packages hashed strings 961 times: in botocore, `charset_normalizer` (for `requests`), FastAPI and pydantic. Excusing `__hash__` methods still left
  attrs, SQLAlchemy and Django. They would all lose their clones, and `'a'.__hash__()` or a set's order would give the same seed unseen.
- **The log stream's name in Node.** `process.env` refuses a getter. With a proxy in its place, `structuredClone(process.env)` and passing it as a `Worker`'s data threw `DataCloneError` (Node 20).
- **The `Date` of a `vm` context that is a proxy,** or no plain object. It can be reached only through the function's own traps. Watching it failed working versions, whose trap answered `undefined` or refused
  the write, and showed a `Date` to one that records assignments. That was undone.

## Names from `tempfile`

**Fixed.** `tempfile.mkdtemp()` at import gave every clone the same name, with no warning. That draw was seen, and excused because each clone has its own `/tmp`. But a name can also become an object's key. It now counts as any draw does,
but for the file by which `gettempdir` tries a folder. Such a version falls back to a default template until the tenant accepts the draw. `a_python_draw_prevents_cloning_until_it_is_accepted` has the case.
