# Bytecode that came during a sale took its templates away

**Showed:** It was found by reading, in a search for the cause of [a sale that failed](../default-sale.md#before-the-release).

**Cause:** A zip that control has no time to compile at upload is compiled in the background. The owner then dropped all of the version's templates at once, so that their clones would not go on without bytecode. Until the new zip had been fetched and imported, every start was a fresh process, at twenty times the CPU.

**Fix:** The owner only sends the new record. A worker that sees more bytecode than its template was built with builds a successor, and clones the old one meanwhile. If the successor fails or is evicted, a version that is at work keeps the old one.

**Test:** `starts_are_clones_all_the_while_that_a_template_with_bytecode_is_built` and the three after it, in the scheduler.

**Later:** A sale that opened before any template existed [gained nothing by this](../slow-cores.md#a-sale-before-its-bytecode), so [standby no longer waits for bytecode](../standby-templates.md#two-gaps).

**Not built:** Dropping them only while the version is idle. A sale could still open in the gap, and a version that is never idle would never get its bytecode.
