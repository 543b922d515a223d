# volumes-1: `salvage` exited 0 with the rows of a diverged replica

**Found by.** A model testing restores of volumes on real processes.

**How it showed.** The server with the newest volume started late. Before its replica was rebuilt, `salvage` exited 0 with a file that lacked 240 acknowledged writes and had 1,500 rows of the lost history.

**Cause.** `SalvageSources` compared the bare indexes of two histories, and the lost one was longer.

**Fix.** Each page names the replica's committed [branches](../decisions/diverged-logs.md) and its leadership ids. Two replicas have diverged if one has applied past a branch of the other without it, or further under a lower id.
Only a majority decides between them; otherwise `salvage` reads the one that an election would prefer, warns, and exits 3. A lost replica is read last, and its rows are reported as `older`.

**Wrong guess.** The first fix compared only branches, and let the replica with the branch win. A model that attacked it (quorum-4) got exit 0 with a lost history again: a restored pair that has heard the late node's
term begins no branch, and wins by its term.

**Limit.** A lost replica that has applied less than the first, and that no branch contradicts, looks like a lagging one. Its rows are read only for a block that the others cannot read.

**Rejected.** Refusing reads on a replica whose divergence is confirmed: without a leader nothing confirms it.

**The same kind.** During an unfinished restore, `salvage` exited 0 without the rows that were not loaded. It now warns, and exits 3. It does not refuse, because the file may be the last way to those rows.
A removed coordinator's topology cannot mislead it: the topology is read linearizably (`SalvageRecoveryTest`).

**Cost.** The rows that a replica retains beside a rebuild name no branches, so in a shard that has one they count as `older`.

**Tests.** `SalvageTest.replicaOfALostHistoryIsReadLastDespiteItsHigherIndex`, `historyThatHasWonByItsTermIsReadFirst`, `onlyAMajorityDecidesBetweenHistoriesThatBothHaveABranch`, `DivergenceTest.committedBranchesTellTheHistoriesApart`, `RestoreSafetyTest.salvageDuringARestoreExitsWith3`.
