# orders-3: after `--trust-disks`, a donor serves stale rows although the coordinators know of their rollback

**Open.** It gives wrong answers, and loses acknowledged writes. 0.7.0 has it too.

**Found by** a model [checking the recovery orders](../decisions/check-0.8-recovery-orders.md), in 2 of 2 runs on real processes, and 1 of 1 on 0.7.0.

**Trigger.** A range moves from shard 0 to shard 1 and takes writes. The power fails, and one zone stays down. Two coordinators and two of shard 0's servers start on disks from before the move, and the operator runs `recover --trust-disks`.

**Effect.** 15 s after `status` reported the rollback, 103 of 103 reads were stale, and a `SET` was acknowledged, although shard 1 had the current rows and a quorum. `recover --coordinators` exited 3.
With `--accept-data-loss` it made all rows current, and undid that `SET`. On 0.7.0 the rows stayed stale.

**Cause.** A shard that has gone on by `--trust-disks` serves nothing until the coordinators have told it which chunks it owns. They send the donor that correction, from their outdated map, before the recipient's report shows their rollback.
Nothing withdraws the confirmation afterwards. This was found by reading, and the tests agree: only the order in which the two shards get a leader decides whether rows are stale.

**Fix left to try.** After trusting their own disks, the coordinators correct no shard until the reachable shards have reported. Once they have logged a rollback, they make the shards that they have corrected wait again.
No fix has been attempted, because the code was frozen for the release.

**Test.** `TrustedDonorTest.donorServesNoStaleRowOnceTheCoordinatorsReportTheirRollback`, which is expected to fail: all 11 moved keys have their values from before the move.
Its two controls read no stale row: one has current coordinators, and in the other the recipient reports first.
