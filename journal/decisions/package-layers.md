# Layers in the large modules, and what was not unified

## Problem

The files were small, but three modules had no inner boundary. One dependency cycle held 37 of the 65 classes of `raft`, 35 of 55 in `shard`, and 37 of 52 in `storage.rocks`.
A class that was split off kept a reference to its former owner, and through it reached every other part. The build checked only packages, and each module had one.

## Method

A tool on javac's API moved the files, and made public exactly the members that a reference from another package needed: 229 in `shard`, 353 in `storage.rocks` and 459 in `raft`. Those moves were
committed by themselves. The edges against the layers were then removed.

| Module | What the upward edges were | Change |
|---|---|---|
| `storage.rocks` | 12 edges. Ten were only `getLogger(RocksStateStore.class)`, and two were one method of `StateDatabase`. | Each class has its own logger, and the method moved to `SmallRanges`. |
| `shard` | 8 edges. `ServerContext` named one class of each of four packages, three classes used a static helper of `QueryHandler`, and one a constant of `ServerNode`. | `ServerContext` is an interface, which each package extends. One record implements them all. |
| `raft` | Nearly every component held `RaftGroup`, and used its 16 public fields. | Each package declares the replica's interface that it needs. |

The expectation that `shard` and `storage.rocks` would need many interfaces was wrong: their large cycles rested on a few trivial edges. Only `raft` was really entangled.

| Option for `raft` | Verdict |
|---|---|
| Pass each component its collaborators | Not built. Follower, recovery and snapshot receiver call each other, so they would need setters or lazy suppliers, and `Recovery` alone used ten components. |
| Events in place of upward calls | Not built. Most upward calls are queries, such as `isReplacingLog`, and a queue would change the order of effects within a turn. |
| A chain of interfaces with covariant getters | Chosen. `ReplicationGroup.getRecovery` returns the three queries of `RecoveryProgress`, and `RecoveryGroup` narrows it to `Recovery`. Every upward call is declared in the package that makes it. |

The price is longer call sites, such as `group.getLog()`, and a `RaftGroup` of about 730 lines, many of which only delegate. A lower package is still visible as a whole to those above it.

The simulator's trace hash of seeds 1 to 24 was the same before and after the change of `raft`, and before and after the split of `Recovery`. It was not compared across the file moves and the change of `shard`.

## The coordinator's warm-up

Each coordinator ran failovers on a simulated cluster for 1.2 s after its start ([why](tail-latency.md)). That made `server` depend on `fakes`, and it replaced `System.err` to hide the simulated log.

Each run below started a new cluster of three coordinators and three servers with 65,536 chunks and 16 moves, and a class archive of its own build. After 3 s it timed the first stop over HTTP, either at once or
after `kill -9` of the leader. The builds took turns, five times each. **The 32-core machine was overloaded by other work** (load average 30 to 57), so only the ratios mean anything.

| Build | First stop, ms | First stop across a failover, ms | The leader's CPU time until then, s |
|---|---|---|---|
| With the warm-up | 13; 16; 18; 19; 35 | 63; 64; 74; 93; 93 | 8.6 to 9.5 |
| Without | 37; 38; 42; 44; 48 | 134; 140; 143; 146; 189 | 6.6 to 7.5 |
| Without, but the classes of `coordinator`, `raft` and `protocol` are loaded and linked at the start | 38; 43; 43; 44; 50 | 83; 105; 130; 131; 191 | 6.8 to 7.8 |

An earlier series gave medians of 26 against 41 ms, and 56 against 136 ms. A first one gave 73 against about 270 ms across a failover, but its builds had been copied to another directory, which voids their class archives.

**So the warm-up halved the time of a process's first stop and first failover.** The guess had been 10 ms. A new leader initializes about 340 classes, over a third of them lambdas, and runs its code in the interpreter. Loading the classes
in advance gained nothing that exceeds the noise, and was dropped.

The warm-up was first deleted all the same, in the commit "Delete the coordinator's warm-up on a simulated cluster", because it costs each coordinator 2 CPU-seconds and gains tens of milliseconds once in a process's life.
That was the wrong trade: time to safe under `kill -9` is the main figure of the product, and each killed leader's successor may run cold code. So the same warm-up is back, but in `cli`, which already depends on the verification modules. `NodeProcess` takes it
as a `Runnable`, and the build forbids any dependency of `runtime` on `verification`. The fakes thus still run in a coordinator's process.

## What was not unified

Three groups of classes looked like duplicates. After a comparison of their code none was merged, because little in them is the same. No merged version was built.

**The three relays.** Forwarding a message takes about 12 to 20 lines in each. The rest chooses the path, and differs for a reason.

| Relay | Chooses its path by | Constraint |
|---|---|---|
| `Relay`, for control messages | A flooded discovery, with a route for each direction | Links may be one-way, and duplicates are harmless. |
| `DataRelay`, for users' requests | The follower that named the leader | A request must take one path only, and its sender may be no node. |
| The detour of copies | Trying forwarders in turn | It runs on the transfer thread too, and is charged to the pacer. |

One wire form is possible for the last two. As a wrapper, it would hide copies from the transfer thread's dispatch and from the simulator's fault filters. As a header, it would make a reply that a server must forward look like one for its own router.
Either would save about 20 lines.

**The two hedging clients.** `HedgedCall` blocks a caller's thread over HTTP. It tells an unsent request from an unanswered one, never repeats a `step-down`, and handles a password that only some nodes know.
`AdminRequests` runs on the event loop and in the simulator. It has an adaptive delay, repeats a request id to the same node, limits its memory, and asks servers for a topology. They share two rules of a few lines: the margin
before the deadline, and the preference for a reply with blockers. A common state machine would need a policy for each difference.

**The two histories of leaderships.** Both store the last index of each leadership, and share one comparison. `ShardHistory` records every entry, and forgets all but 1,024 leaderships, which only costs a full backup. `DecisionHistory` records only decisions, must never
forget one, and keeps three in its checkpoint for the directives. Their stored forms are released, so one class would need both or a migration. `Decision` and `ShardEntryId` have equal fields, but as two types they keep an entry of one log from being looked up in the other.

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/internals/architecture.md) has the outline.

### Packages

The four large modules are divided into layers. A package may use only those in lower layers, and reaches a higher one through an interface that it declares itself, such as `ReplicationGroup`.
Each package's `package-info.java` says what it is for, which thread runs it, and what it may call. `PackageDependenciesTest` checks these layers, and that no packages form a cycle.

| Module | Layers, from the lowest | Entry point |
|---|---|---|
| `raft` | The root package; `log`; `context`; `replication`; `recovery`; `snapshot` and `election`; `host`; `lost` and `volume` | `RaftHost` |
| `shard` | `state`; `context`; `copy` and `scrub`; `load` and `request`; `backup`; `query`; `node` | `ServerNode` |
| `coordinator` | `state`; `monitor`; `context`; `space`, `recovery` and `volume`; `move`; `job` and `repository`; `balance` and `placement`; `query`; `leader`; `request`; the root package | `CoordinatorNode` |
| `storage.rocks` | `database`; `monitor` and `overlay`; `view`; `write`; `snapshot` and `reclaim`; the root package | `RocksStateStore` |

To follow a stop, read the coordinator's state machine beside `verification/model/src/main/promela/coordinator.pml`. To follow a write, read
`ClusterClient`, `OperationHandler` and `WriteActions`.
