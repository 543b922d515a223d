# operator-1: `salvage` ignored the chunk map

**Found by** a model that tested the operator's tools.

**How it showed.** Two of a recipient's three servers died while the balancer ran. Both shards' runs exited 0, and 58 to 201 of 60,000 rows were in neither
file. If the donor lost its majority instead, its file had old values of chunks that it no longer owned.

**Cause.** The command read whatever the replica's applied state owned. A move commits in the coordinator's log, and each shard applies that later.

**Fix.** The ranges come from the map, and each position in them is read or reported as lost. `SalvageReader` also reads the staged rows of an incoming copy whose scan has ended.

It needs no move id to tell a committed copy from an aborted one. A replica with an outdated copy has not applied the later copy's Prepare, so it either lags behind
another replica, which makes the range `older`, or [cannot be proved current](operator-8.md). After a rollback of the coordinators the map is the older of the
two, so the command follows the shard, warns and exits 3.

The replicas came from any coordinator's topology. By reading, a removed coordinator would name former replicas, and the proof that rows are current depends on that list.
The command now asks the leader. This case was not reproduced with a removed coordinator.

**Cost.** `salvage` needs a majority of the coordinators, where one was enough, and reads the whole map.

**Tests.** `SalvageTest`, `ShardReplicaTest.salvageReadsTheStagedRowsOfAMoveWhoseCommitIsNotApplied`, and the last step of `SalvageRecoveryTest`.
