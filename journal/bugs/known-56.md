# known-56, known-57, known-60 and known-15: tests that were relaxed after a failure, or missing

A model that read the journal listed them. Another, which wrote none of the changes, judged each from the earlier reviews and the code. It found no fault of the product, and changed no test on real processes.

| Test | Cause | Outcome |
|---|---|---|
| `volume_restore.py` (known-15) | One read was `UNAVAILABLE` on an overloaded machine, where a stall or an election can outlast the 1.8 s of any read. | The five attempts stay. `ReadsAfterVolumeRestoreTest` allows one attempt in simulated time, beside a dead or a late server. 200 seeds passed, so the failure is **not reproduced**. That test also passes if the status hides unavailable shards, so the command's wait still has no test. |
| `MembershipInvariant` | The test was wrong: after a rollback it compared with a topology older than the servers'. | **Strict again.** It checks such a membership against the proposing leader's topology, instead of skipping it. |
| `VolumeRestoreRun` | The test was wrong: it omitted the manual's step of restoring the cluster file, on which a sole coordinator depends. | **Strict again** for marked volumes, since [volumes-4](volumes-4.md) is fixed. |
| `TraceConformanceTest` | The model of moves has no step for a load, whose begin restarts a reshard's copies. | **Open.** It needs that step in the model and the translators, which was not attempted. |
| `RepositoryJobWorkload` | The test was wrong: a job whose secrets every node has lost waits for the repeated command, by design. | Stays. `RepositoryJobTest.newLeaderGetsTheSecretsFromTheServersAndRepeatsNoUpload` repeats no submission, so it covers what the repetition could hide. |
| `shuffled_recoveries.py` | The test was wrong: it raised a `KeyError` for a node that was still starting. | Stays. A shorter wait would be an assertion on timing. |
| `overload.py` | A router slows its clients, so `OVERLOADED` cannot be required. | Stays. It already requires that the offered rate was an overload, or that a send blocked. |
| `merged_backups.py` | On a slow machine a prune deletes backups before their export. | Stays. `LayerMergeTest.everyKeptBackupIsExactBesideSlowMergesAndPrunes` checks every backup, though without faults of nodes. |
| `BackupAfterRollbackTest`; a rollback between a backup's preparation and its cut | The cases had moved to a test that sets the coordinator's inputs itself. | New: `RollbackBeforeCutTest`. It fails if `BackupCutter` keeps the base. |
| A transaction beside an unapplied import commit | `RequestPathTest` sets the flag itself. | New: `TransactionBesideImportTest`. It fails if `LoadDriver` does not set it. |
| Runs of chunks in a repair | No test. | New: `ChunkRepairRunsTest`, for shedding. It fails if a run may cross the boundary of a rule. |
| An interrupted erasure | No test. | New cases of `LogErasureTest` and `EraserTest`. They fail if a new process ignores the free files, waits a whole interval, or erases without space. The log is closed between steps, not killed within one. |
| `MovedTablesTest` (known-58) | A stall let the store merge before the last copy, and the few later files are tolerated. | Justified, with the same bound and rows. The merge now follows a restart, so this case no longer shows that it begins when moves end in a running store. |
| `refusals.py` (known-58) | A `SET` of 1 MiB timed out on cold nodes, which neither accepts nor refuses it. | Justified. The definite reply must be the same. It also repeats the `SET`s that must be refused; `RespConnectionTest` and `RespCommandsTest` require the refusal of a large value and of an expiry at once. |
| `TraceAlteration.DIRECTIVE_OMITS_MOVE` | The test was wrong: after a move has ended, the list without it is valid. | Justified. The condition reads only the trace, not the model's verdict, and the test fails if no trace qualifies. It may take fewer than five. |
