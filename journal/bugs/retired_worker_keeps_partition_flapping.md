# A retired worker that ran again deposed every owner

**Showed:** Both workers of a partition were retired and came back, and one was resumed. There were 79 takeovers in 64 s, and no invoke was
served.

**Cause:** No owner answers a retired host, so it complains for ever, and any complaint made candidates count the retired hosts as against
the owner.

**Fix:** Candidates ignore a retired host's complaints.

**Test:** `a_retired_worker_that_runs_again_deposes_nobody` in `crates/proof/src/stories/routine.rs`.

**Cost:** None.
