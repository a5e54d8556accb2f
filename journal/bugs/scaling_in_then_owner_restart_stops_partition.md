# A scale-in, and then the owner's restart, stopped a partition

**Showed:** Three of five workers got SIGTERM and stopped in good order. If the owner restarted within 30 s, the partition stayed down until an operator retired them.

**Cause:** A successor needs half of the roster, and stopped hosts stayed on it for 30 s.

**Fix:** Stopped hosts leave the roster at once if they are all of it, or if they are over a third of it and more than one. That is in the very write that records the last stop, since a worker exits as soon as it hears of that.
It is the ordinary change of roster, so its safety rests on no new rule, and a successor of 0.4.0 reads it as it is.

| Option | Why not |
|---|---|
| Take every stopped host off at once | Each restart of one worker would raise the others' allowances, move small pools away from their sandboxes, and leave a partition of two resting on one host |
| Take them off when over a quarter | The loss or restart of one zone in three would do the same |
| Leave them on, and count majorities among the others | It is a second kind of roster, with its own joint majorities, on which owners of both releases would have to agree |

**Test:** `crates/proof/src/stories/scaling_in.rs`, the model checker's scope `scale-in`, the seeds from 900,000,000 on, two clauses in `crates/sabotage`, and `tests/test_fleet.py`.

**What is left:** Workers that stop while etcd or every placement node is down can't be recorded, and count as lost.
