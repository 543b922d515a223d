# known-5: After `recover --coordinators`, a backup to a missing mount exited 0

- **Found by** a model that tested the known issues.
- **Cause.** Only the coordinators' state listed the [repositories in use](vanished-repository.md), so the backup created one on the local disk.
- **Fix.** From cluster version 9 on, the topology has a copy of the list, which the servers store and the recovery reads, as for the schedule. The finalization of the upgrade makes the first copy.
- **Rejected.** A flag that the list is incomplete. A recovered cluster would then need `--new-repository` at every new location, for good.
- **Mistake.** At first every topology delta repeated the list, so that a small cluster's deltas outgrew its topology and were dropped. `UserRolesTest` showed that.
- **Test.** `BackupAcrossHistoriesTest.backupAfterARecoveryOfTheCoordinatorsIsIncrementalAndHasTheChangesFromBeforeIt`.
- **Cost.** One topology version at the first backup to each location.
- **What remains.** A cluster that was created again, and has restored nothing, has no evidence of the location.
