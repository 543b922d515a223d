# orders-3: after `--trust-disks`, a donor serves stale rows although the coordinators know of their rollback

**Found by** a model [checking the recovery orders](../decisions/check-0.8-recovery-orders.md), in 2 of 2 runs on real processes, and 1 of 1 on 0.7.0.

**Trigger.** A range moves from shard 0 to shard 1 and takes writes. The power fails, and one zone stays down. Two coordinators and two of shard 0's servers start on disks from before the move, and the operator runs `recover --trust-disks`.

**Effect.** 15 s after `status` reported the rollback, 103 of 103 reads were stale, and a `SET` was acknowledged, although shard 1 had the current rows and a quorum. `recover --coordinators` exited 3.
With `--accept-data-loss` it made all rows current, and undid that `SET`. On 0.7.0 the rows stayed stale.

**Cause.** A shard that has gone on by `--trust-disks` serves nothing until the coordinators have told it which chunks it owns. They send the donor that correction, from their outdated map, before the recipient's report shows their rollback.
Nothing withdrew the confirmation afterwards. This was found by reading, and the tests agree: only the order in which the two shards get a leader decides whether rows are stale.

**Fix.** It has two parts.

- `CorrectionGate` defers the correction of a continued shard until every shard has reported to the leader's process without showing a rollback, for at most 10 s.
- From cluster version 9, coordinators that have logged a rollback collect the shards' claims (`ClaimMonitor`), and compare them as a recovery would. A shard with an outdated claim logs an ownership check, and serves nothing until the recovery.
  This also stops a donor that never had a doubt, because all its replicas started on old disks.

| Rejected | Why |
|---|---|
| Wait for every shard without a timeout | One shard without a survivor would keep all continued shards down for good. |
| Suspend every shard that was corrected | After a power cut that is the whole cluster, and it misses a donor without a doubt. |

**The same mistake elsewhere.** Rolled-back coordinators reuse map versions, so a donor could outrank the recipient. See [the decision](../decisions/missed-arrivals.md).

**Tests.** `TrustedDonorTest` has one test for each part, and each fails without it. Before the fix, all 11 moved keys had their values from before the move.
`ContradictingShardsTest` had relied on the outdated shard serving. It now waits for the suspension, and `export` exits 75 instead of 3.

**Cost.** If the coordinators have restarted and some shard has no leader, continued shards serve up to 10 s later. A suspended shard refuses all its keys, not only the moved ones. Until the recovery, each shard sends its inventory every 10 s.

**Limit,** since removed by [arrivals-1](arrivals-1.md). While the recipient has no leader, nothing shows the rollback. After the 10 s the donor then serves its old rows, until about a second after the recipient's first report. `recover --coordinators` asks for a confirmation in that case, and saves those rows.
