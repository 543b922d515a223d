# lineage-4: an earlier `repair accept-loss` applied again to disks that lacked the import

**Found by** a model that tested the fix of [known-12](known-12.md).

**How it showed.** After an import and an acceptance, all replicas started on disks from before the import. After a restart of the coordinator, 300 of 300 rows were "not found", and `health` exited 0.

**Cause.** The coordinators kept the latest acceptance for ever, and sent it to any shard that reported an incomplete range. Only a doubt of ownership renews a loss's stamp, and these disks had the right chunks.

**Fix.** `LossAcceptanceFinisher` logs the end of an acceptance once no shard reports its ranges, and the moves that were open at that time have ended, because they may carry the ranges.
A later report of those ranges needs a new command.

**Test.** `IncompleteRangesTest.acceptanceDoesNotApplyAgainToDisksFromBeforeIt`.

**Cost.** One log entry for each acceptance.

**Later.** At first the command did not wait for that entry, because an unrelated move can last minutes. It also exited 0 at once if the leader had no report of the shard.
Now only moves of the accepted ranges delay the entry, and the command waits for it (`LossAcceptanceEndTest.commandWaitsUntilItsEndIsLogged`). It exits 75 while a shard that owns such a range has not reported.
