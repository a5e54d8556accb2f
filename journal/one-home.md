# What the design review's lists became

**The problem.** A review of 0.1.0 listed code that was written by hand, matched errors by their text, or was kept only for old programs. [Fair sharing](fair-sharing.md) has an entry of its own.

| Listed | Now |
|---|---|
| Pulling images; patching pip; S3 | `oci-client`; `uv`; `object_store` |
| `sock_diag`'s messages | `netlink-packet-sock-diag`. It lacks only the attribute for a cgroup's ID |
| HTTP/1.0 to NATS's monitor and etcd's peer port | `reqwest`, and `hyper` over the link that we have already authenticated |
| Provoking Go's collector | [Deleted](bugs/idle_nats_holds_too_much_memory.md) |
| The lab's probe in `model` | In `lab`, so it is not shipped |
| A clone's steps, a doubtful commit, a registry without TLS, NATS's state | Types, or fields of JSON |

## What stays, and why

| What | Why |
|---|---|
| Reading single fields of `/proc` in workers and inits | `procfs` serves the commands, the stores and the lab. It parses a whole file, where these want one field many times a second, or read a `status` whose name a tenant chose |
| Matching the text of `uv`, `npm`, esbuild, etcd's alarms and one NATS error | They give no code for those cases |
| The command line's search for "nothing was changed" | That phrase is how a 503 tells any client, since Lambda's errors have no field for it. Without it the command assumes that something may have changed |
| The lab's own types for a cluster's status | `upgrade --from` and `--binary` drive another release |
| `[no public URL]` in versions' descriptions | It is stored data, and Lambda's versions have no tags |
| A workload, witness and record for each of the short and long audits | They share the command, the cluster and the faults' tools. Their checks ask different questions of different records, and a merge may ease none |
