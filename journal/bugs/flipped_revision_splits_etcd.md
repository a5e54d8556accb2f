# A flipped revision made one etcd member skip a tenant's changes

**Showed:** A bit flipped in a record's `mod_revision`. That member failed every later change of the tenant, which the other
two committed. Nodes that followed it denied a new function and deleted its code, or answered 429 to a saved change.

**Cause:** Each member judges a transaction's comparisons by its own disk, and the outcome was taken from one member.

**Fix:** The outcome of a commit is read from two members, whatever the first one said
([flipped_key_deletes_code](flipped_key_deletes_code.md)). The companions compare revisions every second, and scrub at once
when they differ.

**Test:** `test_a_member_that_judges_changes_differently_is_outvoted` in `tests/test_etcd_damage.py`.

**Cost:** See [flipped_key_deletes_code](flipped_key_deletes_code.md).
