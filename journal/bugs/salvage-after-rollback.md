# `salvage` refused to run where it was the only remedy

**Found by** a model that followed the manual on real processes. The server of a single-replica shard got a disk from before a move, and the coordinator lost its disk.
`recover --coordinators` exited 3, because two shards owned the same chunks, and named `salvage`. `salvage` exited 3 without a file, and named `recover --coordinators`. The rows were intact, and no command could save them all.

**Cause.** `salvage` begins with a stop. Since [witness shards](../decisions/witness-shards.md), coordinators that have logged a rollback reject every stop. The one test of a salvage after a rollback had no shard
leader, so its rollback was never logged.

**Fix.** `salvage` places no hold on such coordinators. They commit no move, and a recovery changes the map version, which `salvage` already compares before it names its file.

| Option | Verdict |
|---|---|
| Accept that one stop after a rollback | No shard would log it, so its OK would promise nothing, and the rule would have an exception by a hold's name. |
| Ignore every rejection of the stop | The limit of 1,024 holds is one too, and then chunks do move. |

**Test.** `SalvageAfterRollbackTest`, with a logged rollback. Without the fix there is no file.
