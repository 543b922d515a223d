# field-2: Optional replica moves ignore the daily window

**Open.** Its test is expected to fail.

**Found by** a model testing the manual's promises. A server was added while the window of `balancer set --windows` was closed. Three replicas were copied to it within seconds. The rows stayed right.

**Cause.** `ReplicaRepair.isWithheld` checks only for holds.

**Proposed fix.** Withhold the moves for evenness outside the windows, as under a hold. Repairs must still run.

**Test.** `ReplicaMoveWindowTest`.
