# Fencing needs fresh listings, which the guide never asked for

**Found by:** A model reading the design. No loss was shown.

**Cause:** The holders of logs and the rounds of usage write a claim and then list. `docs/bucket.md` asked only that a write show in the next read, and allowed any replicated file system.

**What is so:** Linux's NFS client checks a folder with the server whenever it is opened, unless it is mounted with `nocto`. So listings are fresh. What it does cache is a name's absence, which could hide a shard's first claim.

**Fix:** The guide asks for fresh listings, and names both options. Nothing checks a mount's options, and no NFS was tried.
