# etcd's start gate

**The problem.** Raft assumes that a disk remembers. Stop C, write to A and B, kill both, and give B yesterday's disk:
B and C elect a leader that never saw the writes. With the gate switched off, `lanternfish-lab run disks` shows it.
Control denied a function that it had acknowledged, and the cluster never served again. With one flipped bit in B's
database, a function was lost too. (Starting all three together, and B alone, happened to pass, once each.) NATS needs
no gate, because its servers don't vote: see [replication.md](replication.md).

One constraint shaped the rest: a node's pid must be the engine's, so that pausing it pauses etcd. The gate therefore
decides everything beforehand and then `exec`s. A companion process stays beside it, and can only send it through the gate again.

## Who may start

| Design | Why not |
|---|---|
| Wait for all three, compare logs, start the best two, then admit the third | The plan. But the first to start is no longer there to be compared with, and "one runs and two restart" needs a case of its own |
| A counter on each disk that peers remember | It misses a copy that is newer than its last tick |
| Keep the old disk, and force a new term first | Does nothing for an empty or damaged one, so it would be a second mechanism |
| **Start if ahead of any other node that waits; else rejoin as a new member once the others commit** | Chosen |

Only the last was built. It came from listing the first one's cases and seeing that they all say one thing: *the node
that is furthest behind never starts by itself.* If a stale disk does start, it is ahead of a sound one, so it holds all
that the two of them committed. Anything else is on the third, and the laggard can't start to outvote it. No node has to
know who is running. `gate/tests.rs` checks this over every combination of short logs.

The plan was to rejoin as a learner and be promoted. Nobody is left to promote it after `exec`, and it isn't needed: a
new member has promised nothing, and both others committed its joining. So strictly it may vote before it has caught
up, but under a new identity, whose vote can lose nothing. Every lone restart takes this path, sound disk or not, since
a disk can't show that it isn't old.

**The price** is that with one node down, restarting a second stops changes until the first is back. The gate says so in
its log, and `node trust-disk` overrules it.

## Finding damage

etcd checksums its log but not its database. The first idea was for gates to compare digests of their databases. That
fails in exactly the case above: only A and B have the write, they differ, and C agrees with both. So each sealed value
carries a CRC that needs no key, and the gate reads the B+ tree itself, checking its layout.

That seemed complete until a test flipped 500 random bits in a real database, kept those that went unnoticed, and
started etcd on the result.

1. In 3 runs of 6, etcd never came up: bits in its own bookkeeping. A node that gets through the gate and dies leaves
   the third waiting for ever. Checking each field would tie us closer to etcd's format, so the gate now *tries* etcd on
   the disk, cut off from its peers, and believes the result.
2. Then 2 runs of 24 failed. A changed member ID loads, but never wins an election; it is now checked. And a deletion
   has no value to carry a checksum, so a flip in its key brings the record back. A deletion must now name a key that
   exists. 48 runs of 48 then passed.

The trial brought a bug of its own. It listened on `localhost`, and on a machine with no `/etc/hosts` all three sound
disks were called damaged, and the cluster waited. It now uses an address, and a failure that is plainly the machine's
stops the node instead of condemning its disk.

That rule left two holes: a deletion whose key is flipped into another that exists, and a flipped deletion within a
compaction that a crash cut short. For a while the test stepped round both, which was the wrong way to make it pass.
Every key now ends in a checksum of its own, which closes both with less code, and the test has its neighbouring keys
and unfinished compactions back.

Damage under a running member was at first not looked for. That [lost code](bugs/flipped_key_deletes_code.md), and
[spread to the other disks](bugs/rolling_restart_spreads_etcd_damage.md). Members are now scrubbed.

## Results

On one 32-core machine that was busy with other work (load about 60), `lanternfish-lab run disks` ran 26 cases in two
minutes: old, empty and twice bit-flipped disks in three orders of return, and a full disk, for each engine. Nothing was
lost in either of two runs, the slowest repair took 2.3 s, and none of the second run's 23,447 invokes failed.
Restarting one etcd node took 0.7–1.0 s, and a whole stopped cluster 1.7–1.9 s.

In 70 rounds of killing one to three members at random moments during a rejoin or a restart, nothing was lost or stuck.
Twice both others were killed just as the newcomer started; its etcd exited, and had to be started again.

Power cuts, which drop unsynced writes, on three 4-core virtual store machines, with two more for workers and one for
`lanternfish-lab run disks --cluster FILE`. Events were held in the queue until the audit.

| Run | Cuts | 202s | Functions created | Lost | Longest without a 202, a change |
|---|---|---|---|---|---|
| Sync in about 1 ms | One machine; all; one, and then all | 44,855 | 473 | 0 | 10.0 s, 7.9 s |
| Disks capped at 600 operations a second | One; all, a second after its return; all | 7,655 | 203 | 0 | 10.6 s, 10.2 s |

The machines were off for 3 to 4 s in each cut of all three.

## Five members

The first rule needed every other member, which with five would have given up what five are for. It now needs a majority of the whole cluster
without this node, which for three is still both. A member that is away is then not checked before the join; it is scrubbed when it returns.

We expected that the second rule would need a node to be ahead of two that wait. One is enough. A majority that lacks an acknowledged write is
exactly the bad disk and the two that never had the write. Each of them can pass only if another of them waits, so one always does. A test tries
every set of logs and of waiting nodes. Two bad disks are not covered.

The third rule is off for five: two joins that were cut short would let each other through, and the other three commit without it.

etcd exits if the membership changes between a member's addition and its start. A zone can hold two members, so they join in the order of their names,
and one waits up to 10 s for the other. A lock in etcd would be exact, but every key there must be a sealed record. If the order fails, the loser exits and is
started again. Growing from three uses the same rule, since a new node is one with an empty disk. With one survivor of five, [`trust-peer` is needed twice](bugs/trust_peer_guide_fails_with_five.md).

**A hole, found by reading.** That argument covers logs, and not votes. Of five, the bad disk may have helped to elect a leader that has yet to write an entry. If one of its
other voters then restarts and waits with an equal log, the bad disk can pass, forget its vote, and elect a second leader of that term with the two that never voted. With three,
the one that waits would be needed for that majority. It takes a disk that is rolled back, and another restart, between an election and its first entry.

| Fix | Verdict |
|---|---|
| Be ahead of two that wait | Not built. Four of five could then never start by themselves |
| Copy the waiting node's vote into this node's log | Not built. It costs no availability, but the gate would write etcd's format |
| **Be ahead of a waiting node by vote, as well as of one by log** | Chosen |

The argument for logs then holds for votes: a majority that never voted for the winner is the bad disk and the two non-voters, and the last of those by vote stays at the gate.
The two witnesses may differ, so at most two nodes stay, and five always start. A log with an entry of the current term counts as having voted. Otherwise a member that joined after the election
would be last by vote in an ordinary restart. `gate/order.rs` tries every election, log and set of waiting nodes, and fails with the order by log alone. `three_of_five_that_have_not_voted_do_not_start_without_one_that_has` does so with real members, one of which is killed with a vote in a term that has no entry.

The first version changed the form in which a gate shows its disk, and let votes break ties among three members. The previous release could not have read it, so a cluster that stopped
halfway through an upgrade would have stayed at its gates. The vote is now an added field, and three members ignore it.

## A trial that never ends

Once, in the test that flips random bits, etcd took 77 GB while it loaded a database that had passed our checks. That disk was not kept, and we don't know which bit did it.
Pointing a bucket at the root page, or changing an empty bucket's kind of page, made etcd die or go on as usual. So the trial now ends an etcd that takes more than 1 GiB and eight times its files, and counts the disk as damaged.

## Scrubs in 0.2.0

A disk is scrubbed every 5 s, or a second for each 2 MiB of its database and log if that is longer. A scrub reads the disk itself, beneath the page cache.
It checks every record in a copy of the database, and compares them with the other members'. A member that fails restarts as soon as the other two, or of five any three others, are up and sound.
A node that restarts alone gets a fresh copy from the leader, but keeps its own if either of the others is damaged.
The time of the file `data/etcd-N/SCRUBBED` is when that disk was last found sound.
