# arrivals-1: after `--trust-disks`, a donor serves stale rows while its recipient is down

**Found by** a model [checking the fixes of ownership recovery](../decisions/check-0.8-claims.md), in 3 of 3 runs on real processes. 0.7.0 does it too.

**How it shows.** The coordinators and a donor go on from disks before a move, and the recipient's servers stay down. After 10 s, 5 of 5 reads were stale.

**Cause.** Only the recipient can show the rollback, and the `CorrectionGate` of [orders-3](orders-3.md) waited at most 10 s for its report, so that a shard without a survivor could not keep the others down.

**Fix.** The timeout does not run while a shard that has never reported to the leader's process has a replica on an unreachable server. `status` names the shards, those servers and the command.
The operator starts them, or gives them up with `recover --lost-nodes`, which already waives the promises. No message or stored format changes.

| Rejected | Why |
|---|---|
| Wait only if the coordinators were continued | Coordinators that all start on old disks are not continued, and have lost the same move. |
| Wait until all of the shard's servers are declared lost | A running server with an empty or damaged replica cannot be declared lost, so the wait would have no end. |

**Tests.** `TrustedDonorTest.donorWaitsForARecipientWhoseServersAreDown` read 11 stale values without the fix. `donorServesOnceTheSilentShardsServersAreDeclaredLost` covers the end of the wait.
The first version of the former passed without the fix, because a third shard had logged the stop after the move, and so showed the rollback.
`donorServesNoStaleRowOnceTheCoordinatorsReportTheirRollback` needed the old timeout. Its recipient's servers now all run with cut links, and its assertions are unchanged.

**Cost.** If the coordinators have restarted and a shard is down, continued shards serve nothing until the operator acts, even if every disk is current. A waiting shard is no witness, so if the waiting and silent shards are most
witness shards, the other servers stay unverified too. Servers that are only down for long must be declared lost to end the wait.

**Open.** The donor still serves its old rows if the recipient's servers are declared lost, or if they all run and elect no leader for 10 s. `donorServesNoStaleRowWhileTheRecipientsServersRunWithoutALeader` is expected to fail.
The fix left to try is to wait without a timeout. That needs a way to give up a shard whose servers run.

A second model reviewed the changed test. Only its setup differs, and that is the one case in which a donor is still confirmed early.
