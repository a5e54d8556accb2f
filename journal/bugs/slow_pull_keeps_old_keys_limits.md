# The tenant's image kept a limited key's bounds after a slow pull

**Found by:** a model testing keys, roles, secrets and domains.

**Showed:** The tenant replaced a limited key's image. If the pull took over 5 s, the new image got 403 from other functions.

**Cause:** The boundary was kept for the old image during the pull, and nothing lifted it afterwards.

**Fix:** The last deploy's limits are stored, and installed with the image.

**Test:** `a_pulled_image_has_the_limits_of_the_key_that_named_it` in `control`.

**Cost:** None.
