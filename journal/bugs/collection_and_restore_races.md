# Three ways to lose code or a runtime, found by reading

**Showed:** Nothing: none of them was reproduced.

**Cause:** A search of an empty stream recorded a bound that JetStream takes for none, so a purge could take an upload that
raced with it. The collector read the clock after its repairs but judged by the catalog from before them. A restore replaced
the cluster's added runtimes with the backup's.

**Fix:** An empty stream yields no garbage. The collector reads the clock first, and then a current catalog. A restore keeps
the runtimes that are there.

**Test:** None of their own. The first two need a pause between two requests of one round.

**Cost:** One more read of etcd's revision in each round of collection.
