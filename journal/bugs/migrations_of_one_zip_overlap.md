# Two control nodes could migrate one zip at once

**Found by:** It was on record in `journal/bucket.md`.

**Showed:** Garage lost two confirmed objects that each had two overlapping writes, one of them cancelled.

**Cause:** The second pass waited for other nodes' markers, but wrote whatever it found missing with no marker of its own, and
nothing checked those writes.

**Fix:** The second pass only reads. If it finds a zip missing, the node starts again from the first, under its marker. So every
write is followed by a read that begins after all writers have ended, and only then is the old copy deleted.

A second reading found two ways left. A write that was too slow for its call went on in the background, after its node had removed its marker. The marker now
stays until every such write has ended. And a marker was waited for only ten minutes, though a paused node can write later. That limit now holds only for a node that has left the cluster.

**Test:** `a_write_whose_call_was_given_up_can_be_waited_for`, and `tests/test_code_migration.py`. Its last test moves a real 0.1.0's code to three nodes of Garage, of which one hangs, and kills both
control nodes as they write. It does not make Garage lose an object. The one before it does that to a folder.

**Cost:** The old copies stay while a control node that was copying is down.
