# The promises page said that a large flood breaks promise 10

**Showed:** A24. In the lab's `real_worker_http2` and `real_worker_http1`, 2,207 and 1,270 invokes of other tenants had failed
when a flood's cold starts filled the host.

**Cause:** Those figures are from an older build, and the page still quoted them.

**Fix:** None was needed for what the lab shows now. `real_worker_http2` twice and `real_worker_http1` once, at their defaults and
at load averages of 20 to 50, refused about 400,000 of the flood's invokes each, and no other tenant's invoke failed or was late.

**Test:** `lanternfish-lab run overload --cases real_worker_http2,real_worker_http1`. It is not part of CI.

**Cost:** None.
