# backups-8: an outage during a scheduled verification suspended verifying and pruning for nine times its length

**Found by** a model testing backups.

**How it showed.** All nodes were down for 20 s during a verification. In the next 120 s the schedule began 65 backups, but no verification and no prune.

**Cause.** Verifications and prunes each get a tenth of the time, and the scheduler measured the previous one from its begin to its end in cluster time.

**Fix.** It measures the [job's own clock](../decisions/job-progress.md), which stands during a pause and without a leader, and ignores a step of the cluster time. Below cluster version 9 that clock is not logged, so the bug remains there.

**Test.** `JobProgressTest.outageDuringAScheduledVerificationDoesNotDelayTheNext`.

**Rejected.** A cap on the delay. A verification of hours would then run most of the time.
