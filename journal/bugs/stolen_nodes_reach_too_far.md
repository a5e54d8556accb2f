# A node that is broken into reaches further than its work needs

Open, but for [a worker's false hosts](stolen_worker_presents_false_hosts.md) and [two rights that nothing needed](#rights-that-were-removed). Each attempt below ran on a small cluster of one machine.

**Found by:** It was on record in [the security review](../security-review.md).

## A worker

**It can attract any function.** An honest worker with idle seats is given cold starts, with their code and variables. A stolen one that runs the same program, and copies what arrives, sends the same bytes. So no rule of placement can
tell them apart. Only proof from the hardware, or workers that are kept for one tenant, would.

**It can speak for any function of a tenant that it has served,** since its proof is for the tenant. A tenant's functions share a partition, so a proof for each would gain only the time that attracting the others takes.

## A front-end or a dispatcher

**No fix is possible for a front-end's reach over tenants.** It must check any tenant's signature while etcd and control are down, and after a restart. SigV4 is symmetric, so what checks a signature can make one. A derived key is no narrower,
since `Invoke` and `UpdateFunctionCode` are signed for the same service. So whoever has its disk can replace any tenant's code, and read its secrets, through the API. Keys for one day would bound that in time, but an outage of a day would then stop every invoke.

**Tried: etcd's own roles.** Certificates already name their role, so we enabled etcd's authentication on a running cluster.

| Rights | Result |
|---|---|
| Front-ends only read. Dispatchers also write `trigger-notes/` | The cluster served, and a front-end, a dispatcher and a member each restarted. Both roles' writes were denied. But each still read the operator's key, and opened it with its `seal.key` |
| The same, and dispatchers can't read `key/`, which they never use | That read was denied. The dispatcher never became ready again |

The first takes nothing from an intruder, since the operator's key makes every change through the API, and deletes tenants too. It would add state that etcd's hashes don't cover, and in which damage makes a member refuse everyone. So it was not kept.

The second fails because a mirror reads and watches all keys as one range, which etcd allows whole or not at all. It does so in order that every revision arrives, and a stall can't pass for quiet. A watch with a hole in it sees nothing of a change to a key alone.
What might work, and was not built, is to move those records beyond the watched range, with a marker inside it. That is a new stored layout, which 0.3.0 can't read. It would keep keys from a dispatcher, which would still have every tenant's secrets for its mappings,
and could still invoke anything.

## The seal key

It can't be replaced in place. **Tried:** a backup, restored into a new cluster with `--seal-key`. The tenant's key and function worked there, and its record opened with the new seal key and not with the old. So that does replace it, at the cost of
an outage, after which [queued events are dead letters](backup_has_no_queued_events.md).

A new key by itself takes nothing back. A stolen node has already read all that the old key opens for it, and [replacing the authority](../../docs/upgrades.md#replacing-the-certificate-authority) keeps it from reading more. What must then be replaced is
tenants' keys and secrets. Replacing the seal key in place would also mean writing every log and all history again, and was not built.

## Certificates never expire

**Tried:** Every node was given a certificate that expired within a minute. Invokes went on afterwards, over the links that were open. Then a worker was restarted: it never became ready, and invokes got 503. `authority replace` had not finished three minutes later.
So an expiry shows nothing when it passes, and turns the next ordinary restart into an outage.

**An expiry alone gains nothing.** If renewal needs the operator, a cluster that is left alone dies like that. If it does not, a node renews with what it has on its disk, and so does whoever has a copy. Only the operator knows that there was a theft, and replacing the authority is how they say so.
Control nodes could renew short certificates for all but the nodes that the operator has shut out. That would make shutting one out cheaper, but would put a signing key on running nodes, and make a long outage of control stop every restart. It was not built.

## Rights that were removed

A model read every message that a worker, front-end or dispatcher may send, for those that no honest node of this release or of 0.3.0 does.

- **A worker could pose as another node in the books of usage.** A node's watermark is a batch whose ID is a checksum of its name, and control stored any batch that it was sent. So one node could say that another's counts had arrived,
  and hide the warning that a bill is short. Control now leaves such batches out. The test is `minutes_are_overdue_while_every_node_is_silent_or_a_worker_that_has_had_leases_is` in `crates/usage`.
- **A dispatcher could give workers addresses of front-ends,** which they then dialled for functions' calls. A worker now hangs up on it. The test is `test_only_a_front_end_may_tell_a_worker_where_to_send_its_functions_calls`.

Neither has a cost, and neither touches the reach described above.

## What has had no attempt

| Could work | Why it was not built |
|---|---|
| A worker hears of private networks only for its partitions' tenants | Runs stay behind when a tenant or a host moves, and a wrong refusal would cut them off |
| A certificate from before 0.4.0 presents only the hosts in placement's topology | That topology may be older or newer than the worker's, so an honest worker could be shut out. Replacing the authority does it |
| Proofs for each function, keys beyond the dispatchers' watch, renewal by control, and a seal key that is replaced in place | Each is a new mechanism or stored layout, as above |

Attraction has an argument and no test, since a stolen worker that copies what it is given is the unchanged program.

**Test:** The last three in `tests/test_known_security_issues.py`, expected to fail.
