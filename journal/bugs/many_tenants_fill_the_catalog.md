# Enough tenants at their bounds left no room in the catalog

**Found by:** It was on record in [the design](../control-plane-quotas.md).

**Showed:** Beyond 500 tenants at their bounds, a tenant that had next to nothing could add nothing. With a catalog of 1 MiB it took twelve.

**Cause:** The eighth that is kept for small accounts went to whoever came first.

**Fix:** A quarter of the catalog is split equally among the tenants that exist, up to 256 KiB each. What a tenant has not used of its part counts as taken when the others' limits are worked out.

**Rejected:** Splitting only that eighth. With 40,000 tenants, a few large ones would then have held everybody else to 3 KB, where they can share 128 MB.

**Test:** `test_no_number_of_tenants_takes_anothers_share_of_the_catalog`, and those in `catalog_share.rs`.

**Cost:** With many idle tenants, the large ones are stopped when up to a quarter of the catalog is still unused. A tenant that the operator adds to a catalog that is already full has no part until `catalog_mb` is raised,
since nothing stored may be taken away.
