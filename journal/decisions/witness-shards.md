# Witness shards

**Problem.** The coordinators' log was the only record of a stop. If all their disks were rolled back before a shard had received another directive, moves went on after an OK
([audit-10](../bugs/audit-10.md)). A coordinator with its disk from when it was alone could acknowledge a stop beside the real group ([core-3](../bugs/core-3.md)). Both had expected-failure tests.

**Design.** A fixed set of up to nine shards. A reply waits until a majority has logged a directive that includes the command, and a leader moves nothing until a majority has logged any of its
directives. The existing fence refuses a directive that lacks a logged decision, so no message or log action is new. A directive carries the cluster time of its state and the report echoes it.
The leader therefore keeps no state for the check: it reads nine reports.

| Option | Verdict |
|---|---|
| A majority of all shards | An old coordinator knows fewer shards, so the majorities need not intersect. |
| A set that can be reconfigured | It needs its own protocol, whose log the rollback would lose. |
| Track the acknowledged sequence of each witness | It needs a map from sequences to actions, which grows while a shard is down. |
| A replay is OK if its decision was witnessed once | A replay would then be OK on coordinators that others have superseded. Each attempt waits for a new directive instead, as a read confirmation does. `status` and `outcome` use the cheaper check, because polling must not write to nine logs. |
| Gate only stops and aborts | Exit 0 of `start --stop-id` proves that the hold lasted, and outdated coordinators could give it. |
| Hold back commits in the proposer | The chunks would stay frozen while the witnesses are down. The leader ignores receipts instead, and freezes nothing. |
| Gate every promotion of a coordinator | A dead coordinator could not be replaced during an outage of the servers. Only a sole voter can form a second group from one old disk. |
| Count every stop as a decision when old entries are replayed | Replicas replay different numbers of them after an upgrade, and would disagree. New entries carry `is_decision`. |

**Cost.** Simulated time from sending a stop to its OK, on 12 servers with 24 shards, a round trip of 0.2 to 1 ms and a log commit of 0.2 to 1 ms. Each row has 100 stops and one seed.

| Cluster | Before, median / max | With witness shards |
|---|---|---|
| Idle | 1.7 / 2.4 ms | 3.5 / 4.6 ms |
| 250 moves at once; two thirds of the stops drain | 4.7 / 7.2 ms | 4.5 / 6.6 ms |

Each stop, start and abort adds one entry to nine shard logs. A directive and a report grow by about 10 bytes.

**A wrong guess: that this replaces the sole voter's check.** The plan was to delete `SoleVoterCheck`, `PossibleVoters` and `growth.pml`. With the check switched off, the old disk of the first coordinator
elects itself and commits entries that contradict the grown group's (`ReplicasAgree`), a removed coordinator leads beside the real leader (`OneLeaderPerTerm`), and an emptied one overwrites a committed stop, all in
`SoleCoordinatorTest`. Witness shards would keep those from giving a false OK for a stop. But one wrong disk in a group of three would then need an operator, and could acknowledge a reshard or a node
change that is lost, which promise 9 forbids. So the check stays: it protects Raft, and the witness shards cover the cases in which it is deceived.

**Tests.** `WitnessShardsTest`, of which six cases fail if `isWitnessed` always holds; `SoleCoordinatorTest`; `witnesses.pml`, whose two searches have 40,478 and 91,870 states, with three races.
The model is a file of its own, because it takes the fence of `rollback.pml` as given, and so needs no terms.

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/internals/rollback.md) has the outline.

A stop of an idle cluster concerns no shard, so only the coordinators' log would record it, and a rollback would erase it without a trace. Therefore up to nine shards, the **witness
shards**, also log every stop, start and abort, and the command is acknowledged only when a majority of them has done so. Any two majorities share a shard, and that shard refuses a directive which lacks a decision that it has logged. Coordinators that
have lost an acknowledged command are thus never accepted by a majority again.

| Action | Waits until a majority of the witness shards has logged |
|---|---|
| The reply to `stop`, `start` or `abort`, unless it is a refusal. A retry waits again. | A directive that includes this attempt |
| The same outcome in `outcome`, and `acknowledged` of a hold in `status` | A directive of the present leader that includes the command |
| Opening, freezing or committing a move, and a split | Any directive of the present leader |
| The promotion of a second coordinator | A directive that includes its addition |

The wait is one shard commit, and runs in parallel with the stop's wait for committed moves. While most witness shards lack a quorum, the hold is in force, but the reply is `retryable` and names the missing shards.

The first leader chooses the set, and it never changes. A new cluster spreads it over its servers, and an upgraded one takes its nine lowest shard ids. `status` lists it.
A retired witness shard is still repaired, and counts for `health`.

If the coordinators and most witness shards are all rolled back, that is a restore of the whole cluster, and the stop is lost with it.
