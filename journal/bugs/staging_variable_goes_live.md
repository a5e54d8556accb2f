# A variable that was deployed to one alias reached the others

**Showed:** `FAKE_PAYMENTS=1`, deployed only with `--alias staging`, went live with the next deploy to `live`.

**Cause:** Variables were merged with those of `$LATEST`, which all aliases share. So staging also got live's variables, replaced its secrets, removed them with `--unset`, and left its own behind when its trial failed.

**Fix:** `cli/src/tenant/variables.rs`. Each deploy lists what it chose in `LANTERNFISH_DEPLOYED`, by 36 bits of a digest of each name and value. For a listed variable, the next deploy takes what its own alias runs with. All others are shared, as before.
With no list, as after 0.4.0, a variable that only another alias has stops the deploy.

| Other ways | Why not |
|---|---|
| Compare `$LATEST` with the aliases' versions, and keep no list | A secret that was set by hand and then tried on staging looks like staging's own. One of the two would be lost, or both refused |
| Put `$LATEST` back after a deploy to another alias | An interrupted deploy leaks, and so do two folders that each name their own alias |
| A list in a tag or the description | They hold 256 characters, a tag does not change at the same moment, and a key that may only read would see digests of values |

**Left:** The list can't know what an older release does after it, nor whose a variable is that staging got from 0.4.0 and that its file no longer has. The changelog gives the steps.

**Test:** `tests/test_deploy_variables.py`, and the unit tests beside the code.

**Cost:** 20 bytes of the 4 KiB, and 6 for each variable of the file. A call for each alias. A function with variables gets one new version after the upgrade.
A secret that is set by hand, and replaced by staging's file before live's next deploy, never reaches live.
