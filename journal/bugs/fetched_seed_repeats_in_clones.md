# A seed that can't be told from a setting repeats in clones

Open. No rule can fix it and still clone an import that calls a service.

**Showed:** An import fetches a number from a service, and the handler steps a generator of its own from it. Every clone gives the same values, and nothing says so. The same goes for a seed from a file's contents, an object's address,
the log stream's name, or a time that the standard library or a recognized library has taken, as for a log record.

No list of watched routes can be complete. A review found these, none of which a package that it tried uses: `os.stat(...)[8]`, `hash` of a string, `performance.toJSON()`, `performance.nodeTiming`, a new `File`'s time, the `Date` of a `vm`
context that is no plain object, a module that `cffi` has generated, and in priming `vars(context)` and the remaining time. Some could be watched one by one, and are not yet.

**Cause:** What an import has read is shared by design. A seed given to `random`, numpy or `srand` is seen whatever its source, but a generator of the function's own is only arithmetic.

**Test:** `test_a_seed_that_the_import_fetched_differs_in_clones` and `test_a_seed_from_what_ordinary_imports_also_read_differs_in_clones` are expected to fail.

**Tried:** [The routes that only follow the clock](indirect_clock_seeds_repeat.md) are closed. The first test has the same code, settings and service as `test_clones_share_a_credential_that_the_import_fetched`, which must pass. They differ only
in the event of a later invoke, which uses the number as a credential in one and as a seed in the other. Whether to clone is decided before that event exists, so no rule passes both. Importing twice and comparing the answers does not help, since a credential
is new each time too. The other sources are like it: `copy` and `pickle` take addresses, whatever copies the environment reads the log stream's name, and every logger and HTTP client has the standard library take the time.
Refusing one refuses the frameworks and SDKs that `SnapStart` is for. That is why the tenant must turn it on.
