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
