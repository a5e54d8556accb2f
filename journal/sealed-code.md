# Keeping a worker that is broken into from other tenants' code

Workers run strangers' code on a shared kernel, so they are the nodes most likely to be taken. We had thought that a
worker could fetch a zip only if it knew the hash. The [security review](security-review.md) asked NATS for
`code.TENANT.*.0`, and got "Invalid Publish Subject" and then the code. The error is only advice, which a client can turn
off.

## Hide the name, or seal the bytes

Only the last of these was built.

| Design | Why not |
|---|---|
| Unguessable names, and no wildcards | NATS's permissions can't tell a literal `*` from a name. And the [relay](code-distribution.md) tells each name to the workers above the asker, which don't run that code |
| A service of ours before NATS, which checks a signed lease | A hop more for every megabyte, and one more thing that a cold start needs alive. Relaying workers would still see the bytes |
| A key derived from the zip's hash, which a lease already carries | Nothing new to store, but `CodeSha256` is no secret: it is in CI logs and Terraform's state |
| **A key for each zip, which travels in the version that a cold lease carries** | |

The relay decided it. Its point is that workers carry code that is not theirs, so no rule about who may ask for what could
have worked. With the bytes sealed, it doesn't matter who has them. Cold starts still need neither control nor etcd, and
NATS's disks and a worker's kept zips give nothing away.

The key is an HMAC of the zip's hash under a secret of the tenant's (`store/src/parcel.rs`). A random key would have
made the same upload a different version, and counted it twice against the quota. The secret is in the tenant's record
and is not the cluster's `seal.key`, so that this still holds after a restore into another cluster. Each 1 MB chunk is
sealed by itself and opened while the next arrive. The hash is still checked, since a worker that has run the code has
the key and could forge chunks.

## What it costs

70d11fb against 8748be3, alternately, on a quiet 32-core AMD EPYC virtual machine with `lanternfish up --workers 4`. Each
figure is the median of ten first invokes, each of a new zip with one 20 MB file of random bytes.

| | Plain | Sealed |
|---|---|---|
| The fetch (`lanternfish_code_fetch_seconds`), ms | 121, 50, 55 | 54, 53, 54 |
| The whole invoke, ms | 201, 76, 79 | 97, 88, 88 |

The fetch is no slower, but the invoke is, by about 10 ms. We think that this is sealing the zip again for the worker's
disk. It is done beside unpacking, which for one file takes less time than that; for the sale's 2,000 files it takes
100 ms. We did not profile it.

## What else that certificate could do

- **Overhear.** All workers shared one inbox prefix. A random prefix is no cure, since a permission for
  `inbox.worker.*` also permits subscribing to that very wildcard. Each worker is now a NATS user. But workers join with
  no other node restarting, so one that a server does not know falls back on a shared user, which is denied the
  inboxes of the known.
- **Forge logs,** for any tenant whose number it had seen in an ARN or a URL. Logs are now kept under a random ID that
  also travels in the version.
- **Purge all logs.** NATS stores a message whose subject has a literal `*`. The quota took that for a tenant's name, found
  it over its limit and purged `log.*.>`. We found this by reading, while asking what the first wildcard's twin might be.

Events were already out of reach: workers are in a NATS account of their own, which imports two subjects.

## What sealing can't do

A worker that lies can offer empty hosts, and be sent cold leases and their keys. It has to wait for each function to
start cold, and its hosts show in `lanternfish status`, where before it could copy everything at once and unseen.
It can also fill the log store under made-up IDs. [docs/security.md](../docs/security.md#a-worker-that-is-broken-into)
says both.
