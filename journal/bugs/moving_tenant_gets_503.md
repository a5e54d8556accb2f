# A tenant that is moving can get 503

Open.

**Showed:** The documents admitted both cases. While it has runs left behind, its excess gets 503 and not 429. And if etcd fails just as the
old owner lets go, it is not served until etcd is back.

**Cause:** The new owner knows only a bound on the runs that are left, and a 429 must rest on runs that are known to be alive. The old owner
can't grant while the write that gives the tenant away may have committed.

**Fix:** Not fixed. Both answers are true, and say that nothing ran.

**Tried:** Each attempt made its test below pass, and broke a promise.

- Counting the runs that are left behind as alive gives the excess 429. But they may have ended, and in seed 5 a client with nothing else in
  flight got 429 (`NoFalse429`).
- Letting the old owner serve until it sees its write keeps the tenant served. But the write may have committed, and in seed 59 both owners
  granted (`WithinTheLimit`).

What remains is a protocol between two owners, for a recount and for letting go. It would trade a true 503, in a move that an operator
chose, for new ways to pass a limit, and was not built.

Three more were thought through, and not built.

- *The caller asks the old owner to recount.* Runs that are left behind only end, so any that it finds were alive when the new owner counted its own. That gives a true 429 and risks no limit, but needs two new messages and a second kind of recount.
- *The old owner serves until it sees its write, which leaves the whole limit behind.* The gap then only moves to the write that lowers that number.
- *Half of the limit moves first.* One owner or the other then always serves, unless the limit is one. Callers would have to try both, and every change would need both to acknowledge it.

**Test:** `a_tenant_that_has_just_moved_gets_429_for_its_excess` and `a_tenant_is_served_if_etcd_fails_just_as_it_is_handed_over` in
`crates/proof/src/stories/known_issues.rs`, expected to fail.
