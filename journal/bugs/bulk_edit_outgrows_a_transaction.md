# Attaching bytecode, or activating versions, could outgrow a transaction

**Found by** a model reviewing the design.

**Showed:** Only in a unit test: 32 versions in as many groups of 48 KB versions made a change of over 8 MiB. etcd takes 10, and a change that it refuses is tried again for ever.

**Cause:** Two of three bulk edits counted versions, and not the bytes of their groups.

**Fix:** All three use `catalog::versions::Batch`, and resume in their next round.

**Test:** `attaching_bytecode_fits_a_transaction_however_large_the_versions`, in `control`.

**Cost:** None.

**The same review's lead that one stored record could stop every node has no trigger.** A mirror does stop at a record that it can't decode, and must, since skipping one could skip a revocation. But records are written from the types that read them, and those hold no free-form JSON, no floats and one checked string, a runtime's name. Newer forms wait for the cluster version, a restore checks that too, and damage is caught by the seal and by comparing members. A stored filter that does not parse now fails only its mapping.
