# Check of the fixes to the backup repository and its jobs

A model that did not write these fixes read them and ran them on separate processes, with an S3 mock or a directory, on an overloaded machine.
See [intact backups](intact-backups.md) and [job progress](job-progress.md).

## Found

| Id | Result | Origin |
|---|---|---|
| repository-1 | After one approved restart during a backup, a stall of 5 s of another replica discards all uploads, although that replica keeps its cut. | In 0.7.0 too |
| repository-2 | `node can-restart --wait` approves a restart that loses the cut, once the holder's heartbeat is 2 s late. | A gap in the fix of aging-1 |
| repository-3 | A corrupt manifest of an older backup to keep blocks every prune, and `--delete` refuses it. | In 0.7.0 too; a gap in the fix of backups-4 |

None loses a row or gives a wrong answer.

## What held

| Case | Result |
|---|---|
| One throttled backup of over 15 minutes, under writes, a leader change every 3 s, and the manual's rolling restart of 3 coordinators and 3 servers | It kept its first cut, and the restore was an exact prefix of the writes. The last two servers restarted only after it, because `can-restart` waited 14 minutes. |
| Verify, merge, prune, import and restore, each of 60 to 100 s, with a leader change every 3 s | All exited 0, with exact rows. |
| Backups, verifications and prunes that were paused and resumed, with leader changes and 2% failed requests | The exports were exact. One command failed on its own first read. |
| A repository in which 0.7.0 had published an empty backup | Verify, prune, export and restore exit 3. The next backup is full, and a prune keeps the intact predecessor. 0.7.0 still reads the result. |
| A mixed cluster with leader changes, whose upgrade was then finalized | The exports were exact. With injected 403 replies, first backups failed in the check that every server can open the repository. |
| An unconfirmed backup | It exits 3, its predecessor stays, and the next backup is exact. |
| A corrupt data file, found by an export and then put back; a missing layer; damage under a schedule | As the manual says. An export by root does not lock out servers of another user. |
| A missing mount after `recover --coordinators` | Exit 3 |
| Two `node remove` during a paused backup, with leader changes | The second waited, and the cut stayed. |

Not run: hung mounts, wrong clocks, failed or concurrent merges, an outage during a verification, a prune during a verification, and the prune's refusal to become local.

## Existing tests that the fixes changed

| Test | Verdict |
|---|---|
| `PruneFallbackTest`, `BackupAcrossHistoriesTest`, `RetentionTest`, `job.pml` | Justified, and stricter |
| `BackupStepsTest` | As strict: the notice has become a defect. It now runs at cluster version 9, and no longer covers version 8. |
| `BackupVerifierTest.pruneReadsNoRowsIfABackupWasPublishedAfterTheVerifiedOne` | It verifies one more backup first. Justified: a prune now depends on the next backup to keep (known-7). |
| `CatalogTest`, `LayerMergeTest` | Justified. They require a substitute, and still that nothing intact is lost. |
| `IntactBackupTest` | As strict: chunks in place of shards |
| `RepositoryJobTest`, the prune's shares | As strict: the first readers must still be all servers. |
| `RepositoryJobTest`, the damaged full backup | Justified, because the replacement is now immediate. It requires one more problem in `status`. |
| `RepositoryBackupTest.unwritableRepositoryFailsTheBackupAndKeepsTheEarlierOne` | Justified, but it covers less: it now fails at the claim, before any upload. Only the simulator's `REFUSED_UPLOADS` still requires "no replica could upload". |
| `blackbox/workloads/backups.py` | As strict: an unconfirmed backup exited 0 before, and its rows are still checked. |
| `blackbox/workloads/repository.py` | Justified. By reading, its final `verify` and restore would fail if the last backup were unconfirmed. |
| `SeededRun` | From seed 10,000 on, every 97th seed runs a long job in place of its earlier workload. Acceptable. |
| `JobProgressTest`, `LeaderTimersTest`, `TimeoutStoreTest`, `MemoryRepository`, `MemorySource` | Additions and formatting only |

## Follow-up

[repository-1](../bugs/repository-1.md), [repository-2](../bugs/repository-2.md) and [repository-3](../bugs/repository-3.md) are fixed.
`RepositoryBackupTest.failedUploadFailsTheBackupAndKeepsTheEarlierOne` reaches a failing upload, and `BackupStepsTest` runs at versions 8 and 9.
If its last backup is unconfirmed, `blackbox/workloads/repository.py` names it, and requires exit 3 of `verify` with the unconfirmed shards.
