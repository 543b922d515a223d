# Explicit history: the id, verification and the bootstrap

**Problem.** A restart, a restore of volumes and a second bootstrap leave the same disks. Each wrong guess got a rule of its own: a creation id that coordinators hid until a shard had formed, the suspension of later servers, two timeouts of 5 s, and a list of founders.
Five known issues stayed open ([manual-1 and manual-2](../bugs/manual-1.md), [bootstrap-3](../bugs/bootstrap-3.md), [founder-1](../bugs/founder-1.md), [operator-10](../bugs/operator-10.md)), each with a proof that no fix exists.
The proofs assumed that a server must serve after a cold start without asking anyone, that a cluster must form beside an absent server, and that a shard may take data before all its founders have recovered. This design gives up those three.

[The manual](../../docs/concepts/histories.md) has the rules. This file has the choices.

## Where the id lives

| Option | Verdict |
|---|---|
| Only in the topology, as the creation id was | A node must change its history before any log can commit, and a replacement of damaged stores would forget it. |
| **In `identity.properties`, written synchronously** | Chosen. It blocks the logic thread for one small file, once for each history. |

**Wrong guess.** I first let an empty coordinator take the id from the topology that it applies. In a child history it replays entries of the parent, so it would have joined the parent and been refused. It now takes the id that its leader has announced,
and a heartbeat with a topology carries the sender's record for the same reason.

## What different histories exchange

| Option | Verdict |
|---|---|
| Keep the connection, and filter by message type | A foreign process with a member's node id would take that member's link, and the arbiter of duplicates could make one of them exit. |
| **Only the handshake, which both endpoints see** | Chosen. It has the id, the parent, the marker and the flag `verified`, which is all that a node needs to adopt a child. The dialer repeats it at least once a second. |

A change of status is announced on every open connection. Closing them instead would have cost an election at each bootstrap, because followers campaign when the leader's connection closes.
The old code did neither when both ends had connected empty, so by reading, two empty nodes that then joined different creations stayed connected. `HistoryHandshakeTest` covers it.

## Who may be admitted at a cold start

"Admit an unknown peer only if it is verified" deadlocks: nothing is verified until a leader reaches the witness shards, and an outdated member refuses that leader (race `no-introduction`).

| Option | Verdict |
|---|---|
| Admit after 5 s without a leader | The old rule, and the cause of manual-2. |
| A coordinator admits one that most of its servers name | It needs a second rule for servers, which otherwise take a later coordinator's topology, and most of an outdated list of servers may be gone. |
| **Any node admits a peer that one node of its own topology names** | Chosen. By induction no restored node learns a later topology. The sponsor must be known itself (`any-node-introduces`). One member that the restore missed defeats it, but that already logs a rollback. |

Only an unverified node asks. A verified one verifies the sponsor, which verifies the peer. A relayed message is judged by its last hop, or a server that reaches a new leader only through relays would never learn of it.

Verification is a request with a random id and a reply, and not a flag of the handshake: only the peer can say that its topology has the requester, and the reply can be relayed. The first leader of a new cluster gets no exemption, since it has nothing to serve before its shards form.
After a logged rollback no shard accepts a directive, so the reports of most witness shards verify the leader instead. Otherwise the upgrade of such a cluster, which stops every node, would have ended its reads.

An unverified server answers `NOT_LEADER`, and not `UNAVAILABLE`: on the latter a client retries at the same node, which for a later node is for ever.

## The bootstrap

The handshake is a node's answer, so the census needs no message of its own. A coordinator writes its group's first entry only after all other coordinators have answered empty. With that entry it would count as an old disk instead of an empty one, and two of those answer each other's recovery.

## A lost founder

| Option | Verdict |
|---|---|
| Abandon the shard id, and add a shard with a new one | It would delete the permits. But about 100 places iterate over shard ids, among them backups, snapshot sets and the restore fence, and all would have to skip a hole for good. A script would lose the id that `shard add` printed. It does not work for a shard of the cluster file, which owns chunks. |
| Found the same id again with other servers | Two different first entries share an index and a term, and an old disk can bring the first back. |
| **Keep the permit, replace the founder by an ordinary replica move, and only then activate** | Chosen. It needs one flag, which stops servers from writing a first entry with the changed list. The founders' list goes. |

## The client

One foreign node must not end a client: a clone may have taken one address. So the client asks the coordinators, and gives up only if no verified node of its own history answers in 2 s. No answer depends on that timer, since the handshake refuses the other history from the start.
A pending write ends as `UNKNOWN`, because programs rely on every other failure meaning "not applied", and a recovered cluster keeps its rows.

## Cost

- A cold start serves nothing until the coordinators and most witness shards have a quorum.
- A new cluster waits for every node, and a new shard for every replica. Without a spare server, a shard with a dead founder stays forming, where it used to serve without redundancy.
- A restarted server needs one round trip before it serves. While unverified it sends up to nine small requests every 250 ms.
- Steady state: one hash lookup for each message between nodes, 9 bytes in an admin reply, and 3 for each member in a group's health.

## Checks

`verification.pml` and `bootstrap.pml` have 14 races. `LaterNodeTest`, `RestoredSoleCoordinatorTest`, `BootstrapTest`, `FirstStartTest` and `LostFounderTest` are simulated, and `SecondBootstrapTest` uses real processes.
The models leave out Raft: a shard "recovers" once its replicas admit each other. The permit is still argued, and not model-checked.

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/concepts/histories.md) has the outline.

### The history id

A history has a random 64-bit id. `status` shows it as 16 hexadecimal digits, and `GET /v1/node` shows that of one node, even without a quorum.
A node stores it in `identity.properties`. A cluster from release 0.6.2 or earlier keeps its creation id as its history id. That is 1 if release 0.5.0 or an earlier one created it.

| Node | Behaviour |
|---|---|
| Empty | It has no history, and talks to all. A server joins the first history that sends it a topology, or in which it meets a verified node. A coordinator joins that of its leader. |
| Of another history | It exchanges only the handshake, and both sides log `refused node N`. Neither exits or deletes anything, so a clone on a test network cannot stop an original whose coordinators have a leader. |
| Of the parent of a new history | An operator's command moves it to the **child** history while it runs. Its connections close, and it must be verified again. |

To use the machine of a refused node again, stop the node, move its data directory away, and start it.

### How a shard forms

A shard of a new cluster or of `shard add` is **forming** until each of its replicas has a durable first entry and has [recovered](../../docs/internals/recovery.md#recovery-from-an-old-or-empty-disk). Until then it serves nothing.
So an active shard has a spare replica from its first write on.

If one of its first servers, a **founder**, is lost before that, `status` names it. Once that server is being removed, or has been silent for the repair timeout, the coordinator leader permits a
quorum of the others to elect a leader. That loses nothing, because the shard has no data. Another server then replaces the founder, and the shard becomes active under its own id.
Without a spare server, or without a quorum of founders, the shard waits until the founder starts. An empty data directory will do.

### Verification

A node cannot tell from its own disk whether its history was replaced while it was down, so it asks. A process is unverified at each start, and becomes verified in one of three ways:

| Evidence | When it applies |
|---|---|
| A verified peer answers that its topology has this node | A restart of some nodes. It takes one round trip, and needs no coordinator. |
| The node leads the coordinators, and a majority of the [witness shards](../../docs/internals/rollback.md#witness-shards) has accepted its directives | A new cluster, or a **cold start**, in which every node has stopped. After a [logged rollback](../../docs/internals/rollback.md#a-coordinator-that-has-lost-entries), their reports suffice. |
| An operator's command begins a history on it | [`restore --volumes`](../../docs/operating/snapshots.md#restore-them), or [`recover --coordinators`](../../docs/operating/coordinator-recovery.md) |

An unverified server takes part in Raft, so its shards recover and elect leaders. It refuses reads, writes and shard queries, except those of `salvage`, and clients get `UNAVAILABLE` at their timeout.
`status` lists a shard whose leader is unverified as unavailable. Unverified coordinators answer `status` and take commands, because those are the way to repair a cluster.

**After a cold start nothing is served until the coordinators and most witness shards have a quorum.** While any verified node runs, that does not matter.

### Nodes from after the snapshots

A node that joined the cluster after its [volume snapshots](../../docs/operating/snapshots.md#volume-snapshots) were taken has no snapshot. After a restore, such a **later node** holds rows that were discarded, and must not serve them.

**After `restore --volumes`,** the later node is of another history, and is refused. If it was never stopped, it is still verified. It becomes unverified when it meets a verified node of the new history and has heard no coordinator leader of its own for 3 s,
and stays so until it hears one. While later servers are cut off from the restored nodes, they serve each shard of which they have a quorum. So stop them before a restore.

**If the volumes were copied and put back without any command,** there is no new history, and the following rules protect the cluster instead.

No restored topology has the later node, so nothing verifies it. If `node add` assigns its id to a new node, the two differ in their **join id**, which names the leadership that added each.
A node cannot simply refuse every peer that its topology lacks, because it may have been down during a real addition. It takes Raft messages, directives and topologies from an unknown peer only if one of these holds:

| The unknown peer | Why it is no later node |
|---|---|
| Is verified | A topology in use has it. |
| Is a member in the log of a local replica | A restored log names no later node. |
| Is **introduced**: a node of the receiver's topology answers that its own has that id and join id | Nor does a restored topology. Only an unverified node asks, because at a cold start no peer is verified yet. |

When a restored coordinator hears a later one, the leader logs that node's id and join id. That coordinator is then **discarded**: its Raft messages are dropped even if it is verified or introduced.
That ends if the coordinators log a rollback, or get their former disks back.

### Limits

These apply only to a restore without a new history.

| Case | Result |
|---|---|
| A later node was never stopped | It is still verified, so restored nodes admit it. |
| A node that the snapshots include was not restored | It verifies the later nodes, which then serve the discarded rows beside the restored ones. The restored coordinators log a rollback, unless later ones take over first. So empty a server that was dead during the snapshots. |
| The later nodes alone hold a quorum of the coordinators and of most witness shards | They are a second complete cluster, and verify themselves. |
| The cluster file of a restored sole coordinator names later coordinators | It [counts them as voters](../../docs/internals/recovery.md#a-coordinator-that-was-the-only-voter). Restore the file too. |
| Release 0.6.0 or an earlier one added the later node, and its id was assigned again | It has no join id, and is taken for the member. |

A bootstrap cannot see a server that its cluster file lacks. If every node of the file is empty, it creates a new cluster.
