# Review of the changed tests of 0.8.0

A model that wrote none of them read the 20 test files that lost lines between c79278a1 and 314beb968. It ran none of these 20. No test became weaker, and no seed changed. The first table has the changes that could have been relaxations.

| Test | Change | Verdict |
|---|---|---|
| `TrustedDonorTest` | `donorServesNoStaleRowOnceTheCoordinatorsReportTheirRollback` has another fault. | Justified: the old one waited for the unsafe timeout that the fix of arrivals-1 removed. The final assertions are the same, and the test of arrivals-1 now requires that a silent recipient keeps the donor from serving. The new setup expects stale rows at first, which is the listed limit [disks-2](../bugs/disks-2.md). |
| `ContradictingShardsTest` | It expects exit code 3 and the cause, and repeats an export that exits 75 with timeouts of 10, 20 and 40 s. | Stricter: the first run still has 5 s, and its 75 used to pass the test. It does not show that the cause is named within 5 s. |
| `IncompleteRangesTest` | The expected failure of known-8, "the newer row wins", is replaced. | Justified, but the promise differs: the import now exits 3, because nothing shows which row is newer. `LostRangeCommandsTest` checks that, and the values. |
| `IncompleteRangesTest`, `ScrubTest` | The flag `refuses_rows` replaces a severity that 0.7.0 cannot parse. | As strict. |
| `RepositoryMountTest` | The message may name other servers after server-1. | As strict: their timeouts passed before too, as separate messages. |
| `ModelCommandTest` | One search is exempt from the minimum of 1,000 states. | Justified: it is new, and must have exactly 19. The others keep the minimum. |
| `RepeatedCommandsTest` (new in 0.8.0) | 0478c287f tolerated a job that failed on a silent server. | That was a relaxation. 41cfe0d28 fixed the product instead, and the test and `CommandScenarios` are again identical to their earlier versions. It has always repeated three results besides exit code 75, but the last run must be definite and true. |

| Verdict | Files |
|---|---|
| Stricter: an expected failure is now asserted, or a workaround is gone | `LossyBacklogTest`, `VolumeMarkerTest`, `VolumeRestoreRun` |
| Stricter: an added test or field | `BackupExportTest`, `ExactlyOnceTest`, `ImportTest`, `RepositoryBackupTest` |
| As strict: setup, signatures or comments | `BootstrapAdviceTest`, `DigestMachine`, `DirectiveSenderTest`, `ImportJobTest`, `RespHalfCloseTest`, `RestoreSources`, `VolumeOutcomeTest` |

## The fix of claim-1

Reading f39cf4c8c found no endless wait and no accepted outdated disk.

- `verdictId` stays odd, so it never becomes 0, which means "not parked".
- The server sends no report while it saves the claim. So after a successful save, every report with the new id has the claimed marker.
- It reports every 500 ms with the current id, so an ignored or lost verdict is replaced. After a failed save it is asked to claim again.
- Only `requires_claim` changes the id, and the leader sends that after a confirmed read, while no claim is logged. A copy that is put back after the claim was logged has a new random id, and still gets "outdated".

`volumes.pml` still has no report in flight, so only `MissedVolumeRestoreTest` covers the fix.

## Repeated setup

`ReturnedRangeTest` and `ClaimMonitorTest` each have their repeated setup in one private method now. The assertions are unchanged, and both classes passed.
