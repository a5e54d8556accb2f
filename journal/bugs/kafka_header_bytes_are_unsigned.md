# Kafka's header bytes had the wrong sign

**Found by:** A model testing the triggers.

**Showed:** `ø` came as 195 and 184. Lambda's libraries for Go, Rust and .NET read only -128 to 127.

**Cause:** They were written as `u8`.

**Fix:** They are written signed.

**Test:** `test_a_tombstone_passes_a_filter_and_header_bytes_are_signed` in `tests/test_mapping_losses.py`.

**Cost:** A handler that passes them to Python's `bytes()` must mask each with 255, as on Lambda.
