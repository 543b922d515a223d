# The recovery commands end the outage in any order

**Problem.** [recovery-3](../bugs/recovery-3.md), [recovery-4](../bugs/recovery-4.md) and [recovery-12](../bugs/recovery-12.md) each left a cluster down although its rows had survived. Every command had been tested
alone and in the manual's order. Each assumed a state that only another one produces, and read that other's intermediate state as something else: a founded group as a cluster state, a parked server as a dead one, a lagging shard as a contradiction.

**The test of the kind.** `RecoveryOrdersTest` loses two servers and none, two or all coordinators, beside moves or in a snapshot window, with a lagging server and coordinator, and with or without a power cut. It runs up to three random commands,
half of them beside a restart. `AdvisedOperator` then runs only what the last message names, for at most 24 steps. Every missing row must lie in a named range, no write that was acknowledged during the recovery may be lost
without a confirmation, and the cluster must become healthy.

After the three fixes it found these, in its first 700 seeds:

| Seeds | Fault | Fix |
|---|---|---|
| 5, 8, 17 | `--resume-history` without a quorum advised only itself. | Its timeout names `--lost-nodes`. |
| 20 | With all coordinators lost in a window, `--coordinators` only pointed to the manual. | It says how to delete the markers. |
| 35 | The surviving coordinator lacked the window, so no parked server got a verdict. | See recovery-12. |
| 52 | Two of a shard's four voters were lost during a replica move. `status` counted the topology's three, and advised only to start them. | A replica that trusting its disk cannot help names `--lost-nodes`. |
| 369 | A survivor had missed a replica move, and waited for two lost voters of its own log. `--lost-nodes` kept it as one of two voters, so no election followed, for good. | Such a replica rejoins as a learner. |

## Chunks with two owners or none

| Option | Verdict |
|---|---|
| Refuse, and `salvage` into a new cluster | The former rule: all rows are copied for a few chunks. It remains at cluster version 8, where a shard does not compare its chunks with the map. |
| Finish with holes in the map | Every user of the map would need the case, and a second command would have to fill them. |
| Report each extent's version and each donor's hints | It is exact even if rolled-back coordinators have made further moves. But an inventory of a fragmented map grows several times, and in that case neither owner has all writes. |
| **Order the claims by their shard's map version** | Chosen. A donor that lacks a commit has applied no later one, so the inventory already has the order. A move that the recovery completes is a claim of its own (`completed-move-dates-shard`). |

A confirmation is needed only if a shard that loses a claim may have served since its rollback, or if no continued shard explains an unowned chunk. Otherwise the result equals the correction that surviving coordinators would send, which the operator has accepted.

**Limits.** A prepared copy of an unowned chunk was committed as complete, even that of an aborted move. [Missed arrivals](missed-arrivals.md) has ended that, and added the donors' hints.
The order of the shards in `--lost-nodes` uses applied map versions, which a power cut can set back, and `--trust-disks` has no order. Rolled-back coordinators can then confirm a lagging donor before they notice their rollback. Since [orders-3](../bugs/orders-3.md) they wait up to 10 s for all reports, and suspend that donor once they notice.
