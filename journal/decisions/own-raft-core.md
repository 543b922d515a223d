# Why the Raft core is our own

## Problem

The coordinator and each of 400 shards is a Raft group. The simulator must run the production code on one thread with
a fake clock, network and disk. A replica must also survive a restart with an old disk, which changes the rules for
votes and acknowledgements (`recovery-model.md`).

## Options

The figures are from trials that preceded the implementation, and were not repeated.

| Library | Finding |
|---|---|
| MicroRaft 0.9 | Deterministic, and 60,000 writes/s over 400 groups on about 3 cores. Clean in 2,000 seeds with fixed membership, but 11 of 1,000 seeds broke safety with membership changes. It would need a fork. |
| Ratis 3.2.2, SOFAJRaft 1.4.1 | They own their threads and clocks: 6 to 7 threads for each replica, about 7,000 for 400 shards. No deterministic simulation. |
| kafka-raft 4.4.0 (read only) | It flushes inline, lacks ReadIndex, and its randomness cannot be injected. |
| Aeron Cluster, jgroups-raft (read only) | Each is tied to its transport. No leader transfer was found. |
| etcd-io/raft | Its README describes the shape that we need: only the algorithm, with network and disk left to the caller, for determinism. It is written in Go. |

## Decision

One core without I/O, in the manner of etcd's, for both kinds of group. The price is that its bugs are ours. Three
things stand against them: regression tests for the eight faults of the MicroRaft trial, the simulator, and a model of
the part that is not standard Raft.

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/internals/consensus.md) has the outline.

### One turn

A server hosts dozens of replicas, and most of them are idle at any moment. So one `RaftHost` runs all replicas of a process together, and they
share their messages and disk syncs. After each batch of input it runs one **turn**:

1. It applies committed entries, round robin, for at most 3 ms or 4,096 entries.
2. Each group that changed produces its messages. They leave as one `RaftBatch` for each peer and lane.
3. One `LogStore.sync` makes every write of the turn durable. A leader sends its entries before its own sync, so a commit needs any
   two disks of three.

A **lane** is a separate connection, so that a large transfer cannot delay a vote.

| Lane | Traffic |
|---|---|
| `CONTROL` | Heartbeats, votes, recovery, and the coordinator's entries |
| `DATA` | The shards' entries |
| `TABLE` | The table files of snapshots |

The module `raft` does no I/O itself. A group's owner supplies a `StateMachine` and calls its `Replica`. `raft.proto` defines the messages and stored records.

### Replication and reads

The leader sends entries without waiting for the acknowledgement of earlier ones, up to a window of bytes for each follower. If a follower
rejects an append, the leader goes back a whole term at a time, and lowers its record of that follower's position if needed.

If an acknowledgement is late, the leader sends an empty append, which the follower answers without its disk. The answer shows whether the
entries were lost or are only waiting for a sync, so a slow disk causes no retransmission.

The coordinator's followers learn of a commit at once. A shard's followers learn of it with the next append, or within 100 ms.

Before a leader answers a read, it confirms with a majority that it still leads (Raft's ReadIndex). All reads of one turn share that round trip,
which touches no disk. There are no leases, so no read depends on a clock.

### Membership

A replica moves to another server by a change of its group's members. The coordinator names the target voters (`setTargetMembers`), and the group's leader
reaches them one voter at a time, so that any two successive majorities overlap:

1. It adds each missing member as a **learner**, which receives the log but does not vote.
2. It promotes a learner that has recovered, keeps pace, and has applied the entry that added it. In a shard, the learner's rows must also have been [compared](../../docs/operating/scrub.md#new-replicas).
3. It removes a surplus voter, dead ones first. Before that, a quorum of the others must have applied the last change, with no [gap](../../docs/internals/copies.md#table-files) before it.
4. It logs the final membership once more. When that entry has committed (`hasTargetMembers`), a removed node may delete its replica.

Each change takes effect when it is appended. The next one waits for its commit, and for a commit in the leader's own term. A leader never removes itself: it hands over, and its
successor removes it. A learner campaigns only after about 2 s without a leader. It does not count itself, and hands over to a voter.

A shard's target comes from the topology, of which a server may have an old version. So each membership entry records the version of its target. A leader with a lower version
changes nothing, and a server with a lower version does not delete its replica.
