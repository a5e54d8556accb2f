# Sandboxes that were started during an upgrade wrote to the wrong log group

**Found by:** A model testing the operator's tools.

**Showed:** After `upgrade finish`, a busy version's new lines still went to the group of `$LATEST`, and were hidden with it.

**Cause:** An owner of 0.3.0 does not send a version's group, so the sandbox's stream had no tag for life. Untagged lines were given to the function's earliest group.

**Fix:** An untagged stream still has its version's number, and belongs to that published version's group. That puts 0.3.0's own lines right too.

**Test:** `an_untagged_stream_belongs_to_its_published_versions_group` in `crates/control/src/logs/membership.rs`.

**A gap in that fix,** found by a model testing stored data: once that version was deleted, such lines belonged to the earliest group again, and were hidden with it. Its deletion now records its number with its group,
for up to 16 groups at once and 1,000 versions in each. The same test shows it. Of a version that was deleted under 0.3.0 nothing is stored that names its group, so its lines stay where 0.3.0 showed them.

**Another,** found by a model testing the operator's tools: such a sandbox was told that its group was "", the mark for a group that was not sent. It is now told `/aws/lambda/NAME`, as in 0.3.0
(`a_version_from_an_older_owner_names_its_own_group`). Its lines have no tag until it is replaced, so a deletion hides them and does not erase them.
