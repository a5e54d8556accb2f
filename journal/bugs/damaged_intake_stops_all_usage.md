# One damaged object of counts stopped everybody's usage

**Found by:** A model that tried suspected bugs.

**Showed:** One flipped bit failed every read of the shard, `usage`, compaction and backups.

**Cause:** Every read opens all intake, and each stopped at the first error.

**Fix:** Corrupt intake is left out whole, with its postings, so its minute is warned of. It is never deleted, and counts if it is
mended. Compaction merges around a corrupt table. A backup leaves out lost or corrupt objects, and names them.

**Test:** `crates/usage/src/tests/faults.rs`.

**Cost:** Compaction decrypts its inputs twice. A corrupt object is fetched again in each round until it is deleted.
