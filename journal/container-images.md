# Functions from container images

A fifth of Lambda's users deploy images, of up to 10 GB. Our code path held a whole zip in memory, kept only `/usr` and `/etc` of an image, and
connected wherever it liked. Unless a number is given, an option below was weighed and not built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who pulls | Control, once, into the bucket | Each worker: a start would need the registry, and 3,000 machines would have the tenant's login |
| What is stored | Parts of up to 16 MiB, each an ordinary blob. Sealing, quotas, collection, backups, presigning and the relay needed no change, and a shared layer gives the same parts | One object, which needs streaming in all of those. A file system image: mounting takes root, and has the kernel parse a stranger's bytes. Zips: no hard links, and no file larger than a part |
| Where layers are interpreted | In a model of the tree in control's memory, which yields steps with plain paths. Workers replay them under `RESOLVE_NO_SYMLINKS` | On control's disk: 10 GB for each pull, beside etcd. On workers: a bad image would be accepted, and then fail every start with 503 |
| How a pull is confined | A client, at first `oci-client` and [now our own](bugs/token_servers_error_fails_pull.md), through a proxy of our own on the loopback | Checking the URI's host: redirects and token realms lead anywhere. The library takes no resolver, and reads manifests and errors whole, so the proxy also bounds bytes |
| A pull that outlasts its call | Saved as in progress, under a lease that another control node takes over | Making the call wait: SDKs give up after 60 s |
| A loading image that fills the cache | Neighbours overdraw the cache by what it has beyond its share. The disk's bound of twice the cache still holds | Limiting images to half of the cache: the default would refuse Lambda's 10 GB. Cancelling the load: on a busy worker it would never end |
| A worker's memory for loads | An image queues for it with each part | Once for the whole image, as first built: six tenants kept all zips waiting. A room for images alone: more memory, and small images wait for large ones |
| Slow registries | Two lanes of four pulls, and a minute in the first | One lane of eight, as first built: eight tenants stopped all pulls. A least rate: 10 GB at 6 MB/s still takes 30 minutes |
| The sandbox's root | `pivot_root` at launch, so that spare blanks serve images too | Mounting each of the image's top folders: the common root is shared and read-only, so it can't gain `/app`. `chroot`: the runtime's process has no capabilities by then |

**Wrong guesses.** We gave the proxy a password, but `reqwest` drops it at a redirect over plain HTTP; nothing that can reach the loopback gains by the proxy, so it has none.
Falling back on HTTP after any failure of TLS turned "unknown certificate" into a baffling 400, so only an answer that is not TLS does it.
The library unwraps a token into a header, so a registry that sent one with a newline ended the control node. It also fetches tokens by itself in mid-call, so
checking the first was not enough: the client that pulls now has a fixed token, or else a fixed Basic login, which is empty for an open registry.
Our preloaded library would stop every program of an image with an older glibc, so a worker first compares their symbol versions.

**Not done.** Images get no templates, since their runtime is not ours. A worker fetches all of an image before the first start, where Lambda loads blocks on demand.
AWS's own base images could not be reached, so the tests use one of the same layout, with AWS's `awslambdaric`.
