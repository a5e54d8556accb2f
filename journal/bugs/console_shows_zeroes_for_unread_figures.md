# The console showed zeroes and green badges for what it could not read

**Showed:** Every row had 0 invokes if a past range could not be read, and that stayed for minutes. "control: 2 of 2 ready" stayed green with both nodes stopped.
Of the same kind: charts called their last point "now", "Running" was 0 with no owner to ask, "Nothing is running" covered cells that gave no answer, and a dead letter whose store was out of reach was called gone.

**Cause:** A row's missing figure was taken for 0, and a failed read only raised a banner.

**Fix:** Only the reader of a figure can say that it is 0. `every`, through which all polling goes, greys out and dates the views of a read that fails or is 5 s late, lets them withdraw claims of health, and tries again within 2 s.
A 403 or 404 is shown in its view, and is no outage.

**Test:** `tests/test_console_outages.py`, in Chromium.
