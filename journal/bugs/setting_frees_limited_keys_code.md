# A change of settings freed a limited key's code

**Found by:** a model testing keys, roles, secrets and domains.

**Showed:** The tenant's key repeated a function's `Role`, or a wider key changed its timeout (`wider_key_frees_narrow_keys_code`). The limited key's code could
then invoke everything.

**Cause:** One field stood for who deployed and for who chose the role, and each call overwrote it.

**Fix:** `Version::update_provenance` works out the boundary from who deployed the code and who chose the role, which are stored apart. Nothing else sets it.
Settings that can bring code (variables, handler, layers, runtime and command) narrow it to what both keys cover. Others leave it. Code also gets its key's
limits back when its role is taken away.

**Test:** `tests/test_code_boundaries.py`.

**Cost:** A stored field. Code that a limited key deployed under a given role before 0.4.0 has no record of that key.
