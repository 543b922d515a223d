# recovery-6: After a change of addresses, `node can-restart --host` approved an outage

**Found by** a model testing recovery. One server's `host` was changed to that of another in the cluster file, and all nodes restarted. The check counted one node there and exited 0. After the shutdown of both, 300 of 300 rows were unavailable. `/metrics/targets` listed the former address. [connectors-8](connectors-8.md) has the same cause.

**Cause.** Only `AddressBook` applied the cluster file's addresses, and the topology kept those of the join. The restart check, the targets, `node maintenance --host`, the port check of `node add` and the placement read the topology.

**Fix.** A node whose own entry differs from its topology reports that entry in its heartbeats. From cluster version 9 on, the leader logs it with `UpdateTopology`, if its own cluster file has the same entry. The restart check of a host also counts every node that reports that host, so it is right before the entry is logged, and at version 8.

| Source of the address | Why it is not enough |
|---|---|
| The node's report alone | A clone with an edited file connects while the original is down. Its address would be logged, and peers whose file lacks the node would then [end the original](clone-1.md). |
| The leader's file alone | Leaders with different copies would undo each other, and a file may name a proxy. |
| The file, applied by each reader | The placement and `node maintenance --host` are applied from the log, so they cannot read a file. |

An address is no decision, and no safety rule reads it. The model has no addresses, so it is unchanged.

**Tests.** `ChangedAddressTest`, and `NodeConditionChecksTest.restartCheckOfAHostIncludesAServerThatHasMovedThere`.

**Cost.** The placement now sees that two replicas share a host after such an edit, and may move one. At version 8, the targets, `credentials reload` and `node maintenance --host` use the former address until the upgrade is finalized.
