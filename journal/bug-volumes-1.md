# `salvage` exited 0 with the rows of a diverged replica

**Found by.** A model testing restores of volumes on real processes.

**How it showed.** The server with the newest volume started late. Before its replica was rebuilt, `salvage` exited 0 with a file that lacked 240 acknowledged writes and had 1,500 rows of the lost history.

**Cause.** `SalvageSources` compared the bare indexes of two histories, and the lost one was longer.

**Fix.** Each page names the replica's committed [branches](diverged-logs.md). `ReplicaHistories` applies the rule of the elections: of two diverged replicas, the one that lacks a committed branch of the other
has lost, and if both do, a majority decides. A lost replica is read last, and its rows are reported as `older`. An undecided history is a warning, and exit 3.

**Rejected.** Refusing reads on a replica whose divergence is confirmed: without a leader nothing confirms it.

**The same kind.** During an unfinished restore, `salvage` exited 0 without the rows that were not loaded. It now warns, and exits 3. It does not refuse, because the file may be the last way to those rows.
A removed coordinator's topology cannot mislead it: the topology is read linearizably (`SalvageRecoveryTest`).

**Cost.** The rows that a replica retains beside a rebuild name no branches, so in a shard that has one they count as `older`.

**Tests.** `SalvageTest.replicaOfALostHistoryIsReadLastDespiteItsHigherIndex`, `onlyAMajorityDecidesBetweenHistoriesThatBothHaveABranch`, `DivergenceTest.committedBranchesTellTheHistoriesApart`, `RestoreSafetyTest.salvageDuringARestoreExitsWith3`.
