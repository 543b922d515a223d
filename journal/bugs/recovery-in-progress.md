# Four smaller faults of `recover --coordinators`

**Found by** a model in [recoveries in random orders](../decisions/check-0.7-stops.md). None lost a row. The tests are in `CoordinatorRecoveryTest`.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| Two recoveries in a row gave the same map version, 1,000,000, which can be below one that the first had published. | The gap was added to the shards' highest version, and a shard learns a version only from a commit. | The gap is multiplied by the history number. Sending the version in every directive would also work, but only for shards that had received one. | `mapVersionPassesACommitThatNoShardHasAppliedSinceTheLastRecovery` |
| Beside a lost server, a rolled-back leader logged "rebuilding replicas" ten times a second, 714 times in one run, and rebuilt nothing. Each line was also a log entry. | The state refuses every change of the topology, and the driver proposed it again. | The driver proposes nothing until the recovery has finished. | `repairOfALostServerIsProposedOnlyAfterTheRecovery` |
| During an unfinished recovery `status` and `health` called every shard unavailable and "forming", while all served. | The fence resets a shard's sequence, and 0 meant that it had never had a directive. | During a recovery the topology says which shards are forming. | `shardsThatContradictEachOtherAreRefused` |
| Three waits named no remedy, or a wrong one. One empty coordinator that replaced three was told to empty itself, for ever. | It waits as a [sole voter](../../docs/internals/recovery.md#a-coordinator-that-was-the-only-voter) for those that the servers name. Servers with a volume marker, or with the old addresses, are silent. | The messages name `recover --trust-disks`, the marker and the addresses. | `oneEmptyCoordinatorThatReplacesThreeNamesItsRemedy`, `shardWithoutAQuorumBlocksTheRecoveryBeforeAnyChange` |

I first expected the repeated map version to keep a router on a wrong route, because it installs no older page. By reading, its check for a rollback resets the routes, and I saw no such router.
