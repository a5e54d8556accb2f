# Five tenants' large images took all of a small worker's loads

Fixed for images of up to 1 GiB. Open for larger ones, and for long pulls.

**Found by:** a model reading the manual, which admitted it.

**Cause:** A small worker loads ten images at once, and a tenant may have two of those, each for minutes.

**Fix:** Two places are kept for images of up to 1 GiB unpacked.

**Test:** `a_small_image_does_not_wait_for_other_tenants_large_ones`.

**Cost:** Two fewer large images load at once.

**The rest** was not built. Large images, and pulls that take over a minute, still wait their turn in the order of arrival. Each holds a thread and memory, so only some can be under way. Taking turns within one would need it to stop and go on,
which a pull can't, since its layers are compressed streams.
