# Damage beneath the page cache was found for ever and never mended

**Showed:** A bit flipped on a store's medium while the file was cached. The store closed and reopened its streams every 3 s,
mended nothing, and was called whole in between.

**Cause:** The scrub reads the disk itself, but the mending read the page cache, which still had the right bytes.

**Fix:** Mending reads both. If they differ it writes the better one back and reads it again, and sets the file aside if the disk
still differs.

**Test:** `test_damage_beneath_the_page_cache_is_repaired` in `tests/test_damaged_stores.py`.

**Cost:** A store's start reads its disk once more, bypassing the cache.
