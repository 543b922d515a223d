# arrivals-1: after `--trust-disks`, a donor served stale rows while its recipient had no leader

**Found by** a model [checking the fixes of ownership recovery](../decisions/check-0.8-claims.md), in 3 of 3 runs on real processes. 0.7.0 does it too.

**How it showed.** The coordinators and a donor go on from disks before a move, and the recipient's servers stay down. After 10 s, 5 of 5 reads were stale.

**Cause.** Only the recipient can show the rollback, and the `CorrectionGate` of [orders-3](orders-3.md) waited at most 10 s for its report, so that a shard without a survivor could not keep the others down.

**First fix, incomplete.** The timeout did not run while a silent shard had an unreachable server. It still ran if those servers all ran without a leader, because a running server cannot be declared lost.

**Fix.** The wait has no timeout. It ends for a shard that has reported, whose servers are all declared lost, or for which `recover --lost-nodes` has the verdict `total`. That request tells the coordinators so in each round, and they log nothing.
An operator gives up a shard whose servers run by stopping one at a time and naming it. A survivor with a state then leads and reports. If only empty or damaged replicas remain, the verdict is `total`, and their servers stay in the cluster.

**The same mistake elsewhere.** Any report to the leader's process counted. A coordinator that was cut off during the move, and never restarted, had the recipient's report from before it. Now only a report since the election counts.

| Rejected | Why |
|---|---|
| Wait only if the coordinators were continued | Coordinators that all start on old disks are not continued, and have lost the same move. |
| Wait until all of the shard's servers are declared lost | A server with a damaged replica of it may be the last survivor of another shard. |
| End the wait if the heartbeats show only empty replicas | A missing mount looks the same, and no operator would have confirmed the loss. |
| `recover --coordinators --accept-data-loss` ends the wait | It would discard the evidence of a shard that `--lost-nodes` can continue. |

**Tests.** `correction.pml` has the races `correction-wait-times-out` and `earlier-report-ends-wait`. In `TrustedDonorTest` these fail without the fix: `donorServesNoStaleRowWhileTheRecipientsServersRunWithoutALeader`, which then follows the advice of `status` until every row is current,
`donorServesOnceASilentShardWithRunningServersIsGivenUp` and `reportFromBeforeTheElectionDoesNotEndTheWait`.
`donorServesNoStaleRowOnceTheCoordinatorsReportTheirRollback` needed the timeout to get a donor that serves. Its donor now starts wholly on old disks, and so has no doubt. Its later assertions are unchanged.

**Cost.** If a shard has had no leader since the coordinators' last election, continued shards serve nothing until it has one or the operator acts, even if every disk is current. A waiting shard is no witness, so if the waiting and silent shards are most
witness shards, the other servers stay unverified too. Giving up a shard costs at least one of its servers.

## Limit

The donor serves its old rows once the operator has given up the recipient. Take two runs:

1. No move has happened. The recipient's disks are destroyed, and the operator declares that. The donor is current, and must serve.
2. The move has happened. Every other disk that has recorded it goes back to before it, and the operator declares the same.

All remaining nodes have the same disks and get the same messages in both, so the donor serves in the second too.

The same holds without a declaration if the coordinators' disks are from before the recipient had formed: the first run is then a cluster without that shard, or one whose new servers never started.
It also holds for a donor that was not continued, because all its replicas and commit witnesses start on old disks. The first run is then a power cut after which one shard stays down. In both cases the recipient's first report shows the rollback.
