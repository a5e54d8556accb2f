# Five places guessed what a call does

**Found by:** a model reviewing the fixes to access, after [a rate had refused deletions](rate_refuses_deleting_secrets_and_rights.md).

**Showed:** By reading. `HEAD` was served wherever `GET` was, and on a mapping's tags it reached the code that removes them. `BatchGetSecretValue` passed for a change, so a front-end that dropped its answer
said that the change was saved. Purging dead letters did not count as a deletion, and could get 429 behind the tenant's other calls.

**Cause:** A limited key's rights, the rates, and a front-end's lane, queue and stand-in answer each had a rule of their own: by method, by a name's first word, or by a part of the path. Any new handler was open to every key that is not limited.

**Fix:** `model::operations` has a row for each call: which key it needs, whether it reads, changes or removes, and its lane. All five go by it. Control refuses a call without a row, and no handler can learn
who is calling without one. An operator's calls are checked there too.

**Test:** `test_a_call_that_is_not_in_the_table_of_operations_is_refused_though_a_handler_would_take_it`, and the table's own.

**Cost:** `HEAD` on the management API gets 400, as it has no such operation. A front-end chooses its stand-in before it reads a body, so IAM's reads, whose forms name them, still get that of a change.
