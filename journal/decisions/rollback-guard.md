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

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/internals/rollback.md) has the outline.

Many entries, such as those of elections, backups or settings, can be lost without harm to ownership. What matters is a lost **decision**: a change of a move, of the nodes, of a shard's replicas, of the chunk count or of a
restore, and every stop, start and abort.

A decision is named by the leadership id and index of its entry. Each directive and each topology names the last decision from which it derives. A shard refuses a directive that does not include the decision of the last
directive that it accepted. Likewise a server refuses a topology that would undo its placement. Only a leader sends topologies to servers, so a coordinator that starts late spreads no lost topology.

| A shard or server has seen | Result |
|---|---|
| Only a lost term or topology version, as between two volume snapshots | The coordinators skip past that term or version, and go on. |
| A lost decision | Its next report or heartbeat makes the coordinators log the rollback. A node whose addition the log lacks [is ignored](../../docs/concepts/histories.md#nodes-from-after-the-snapshots). |

After a logged rollback the coordinators send no directive, and reject every stop, start, abort, job and change of a node, until [`recover --coordinators`](../../docs/operating/coordinator-recovery.md) has rebuilt
their state. Reads and writes continue, except on chunks that were frozen at that moment. Until the first report of a lost decision arrives, shards that saw none still take directives.

Lost entries that no shard or server saw leave no trace. They include no acknowledged stop or abort, but may include settings and jobs, so check those after `recover --trust-disks` on a coordinator.

Entries that release 0.5.0 or an earlier one wrote name no decisions. If such an entry is lost, it counts as a decision when it precedes a shard's last directive, even if it is an election. So does a lost topology of those releases
with another placement.
