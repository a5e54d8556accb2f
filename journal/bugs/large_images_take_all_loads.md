# Five tenants' large images took all of a small worker's loads

Fixed for images of up to 1 GiB. Narrowed for larger ones, and for long pulls.

**Found by:** a model reading the manual, which admitted it.

**Cause:** A small worker loads ten images at once, and a tenant may have two of those, each for minutes.

**Fix:** Two places are kept for images of up to 1 GiB unpacked.

**Test:** `a_small_image_does_not_wait_for_other_tenants_large_ones`.

**Cost:** Two fewer large images load at once.

**A second attempt** narrowed the rest, and did not end it.

| | Before | Now | Still fails |
|---|---|---|---|
| Tenants whose large images fill the smallest worker's loads | 4 | 8, as each loads one at a time | `and_so_do_eight_tenants` |
| A pull of 5 minutes behind five of 30, on a simulated clock | 35 minutes | 6, by a third lane of two pulls for up to 8 minutes | `and_one_of_a_quarter_of_an_hour` |

That costs a tenant its second large load, and a control node the memory of two more pulls.

**Why some wait stays:** Each load and pull holds a thread and memory, so only so many can be under way, and one more tenant must wait or take another's place. A pull can't stop and go on within a layer, which is one compressed stream and may be the whole image. Spooling layers to a disk, which control nodes don't use for pulls, was not tried.
So taking its place begins it again, and if newcomers always may, a long pull never ends. Until a pull has ended, a slow registry and a large image look the same.
