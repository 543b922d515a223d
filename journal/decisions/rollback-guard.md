# The rollback guard compares decisions

**Problem.** The guard compared counts of all actions, and terms. That was too strict: one election between two volume snapshots stopped the restored cluster for good ([backup-6](../bugs/backup-6.md)). It was also too weak, because
counts repeat: enough elections before a shard's first report hid any loss ([entry 10](../bugs/audit-10.md)).

**Design.** Only what a shard or server cannot undo counts: changes of moves, of the placement and of a restore, and whether the cluster is held. None happens under a hold that has drained. A decision is a leadership id and an index.
The coordinator keeps the last one of every leadership, and a directive carries those of the last three, and that of the shard's last report. So an election costs no extra round trip. A shard that has missed more gets a second list.

A fence with a lost term but a known decision makes the leader confirm its leadership and campaign above that term. Lowering the shard's fence instead would let a deposed leader's directive in.

| Option | Why not |
|---|---|
| Snapshot the coordinators last | A required order. |
| Compare only the map version | It misses lost opens, whose ids are reused, and a lost stop that aborted moves. |
| Count decisions | Counts repeat (race `decisions-are-counted`), and after an upgrade replicas would count different numbers of replayed entries. |

**The same mistake in topology versions.** Leader weights, disk sizes and maintenance raise the version under a hold, so a restored server can be ahead of the coordinators. By reading, it would ignore their next topologies, and its
`converged_topology_version` would end a replica change that had not begun. A topology now names its last placement decision. The leader passes a lost version, logs a rollback for a lost placement, and ends a change only if the reported voters are among its targets.

**Cost.** One election after such a restore. One small record for each coordinator leadership that decides anything. Up to 4 decisions in a directive. A second hold, or an abort under a hold, was no decision until [witness shards](witness-shards.md) made every stop, start and abort one.

**Tests.** `RollbackDetectorTest`, `ShardRulesTest`, `VolumeRestoreTest`, `rollback.pml`.
