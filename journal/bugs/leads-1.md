# leads-1: an acknowledged stop vanished after a restore of volumes

**Found by** a model testing backups. Four of five coordinators resumed from their snapshots and acknowledged a stop. The fifth, whose volume was the newest, started later. Once it led, the hold was gone and 64 moves committed.
With only elections between the snapshots, it exited at every start instead.

**Cause.** The four reused its terms and indexes, by which alone logs were compared.

**Fix, wrong guesses and cost.** See [diverged logs](../decisions/diverged-logs.md). The late coordinator is rebuilt.

**Tests.** `DivergenceTest.lateReplicaOfFiveIsRebuilt`, `VolumeRestoreTest`, and the race `term-identifies-entry`.
