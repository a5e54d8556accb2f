# Removed workers slowed first starts for good

**Showed:** After six of eight workers had left, 18 and 23 of 24 fetches of code took over 250 ms, where 0 and 2 had.

**Cause:** The relay's tree still had them. A silent peer was passed over for 10 s, and the next fetch then waited for it again.

**Fix:** It is passed over until it answers a probe, which runs in the background. In one run, 4 of 24 fetches were slow: each worker still waits once for each peer that has left.

Building the tree from a live list was not tried. Workers whose lists differ for a moment could each take the other for their parent, and the list would go to every worker at each takeover.

**Test:** `a_peer_counts_as_silent_until_it_answers_a_probe` in `crates/worker/src/code/relay/silent_peers.rs`.
