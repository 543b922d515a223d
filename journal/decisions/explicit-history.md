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
