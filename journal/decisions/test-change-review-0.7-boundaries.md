# Review of the later test changes and the last fixes of 0.7.0

A model that wrote none of these changes read the diffs from 296d377c to 4110ecab, and ran nothing.

## Tests

| File | Verdict | Reason, or what can now pass |
|---|---|---|
| `TableWriterTest` (deleted) | As strict | `TableEncoderTest` flips bits in the index and every other block before its checksum, and has RocksDB look up every key. `ExportIntegrityTest` checks that `TableWriter` acts on the verification. |
| `BackupLeaseTest` | As strict, of a **weaker lease** | It adds lower bounds, renewal and a repeated interrupt. But nothing enforces `EXIT_TIMEOUT` now: a command that ignores interrupts can write after another node's final 409. That is an open problem. |
| `StoreDriver` | As strict | Only visibility changed. |
| `StalledServerTest` | Stricter | An expected failure is an assertion, and two cases are new. |
| `HttpBackupTest` | As strict | There is no child process to outlive its node, which it asserts. The final answer must be 409, instead of anything but 503. |
| `MemoryRepository` | Stricter | No check was removed, and `MergedLayerIsWhole` is new. |
| `BackupOperationLogTest` | As strict | The wait for child processes went with them. The 503 is asserted before the restart, and the 409 after it. |
| `MetricsTest` | As strict, except for `# TYPE` | `PrometheusTest` requires a sample of every metric of the rules and the dashboard. A metric without its `# TYPE` line would pass. |
| `PaymentsApplicationTest` | Stricter overlap, **no faults at cutovers** | The overlap of reshard, faults and application is asserted. But the kill and the step-down now always end before the throttle is lifted, so a fault that needs a failover during a cutover can pass. So can a `reshard --wait` that fails across a step-down. The old test met both only by chance. |
| `SpaceReclamationTest` | Stricter | It reads the snapshot's rows. |
| `scheduled_backups.py` | Stricter | It rejects a repeated key, and requires the batches that were acknowledged before the second in which the backup began. |
| `merged_backups.py` | New | Each round exports only the newest four unchecked backups, so on a slow machine a wrong one, such as the first after a fault, can be pruned unchecked. The default is 24 backups, not 100. |
| `shuffled_recoveries.py` | **Slightly weaker** | After a recovery, a coordinator may be silent for 180 s, and one that answers without `history_id` is emptied as outdated. Both ended the case with a `KeyError`. The promises are unchanged. |
| `RepositoryJobWorkload` | **Weaker** in liveness | A submission is repeated after `stop`, so a job whose secrets are lost need not end by itself. That is the design (`needs_secrets`), but a leader that fails to fetch them from the servers is also rescued if the submission is unanswered. Backups fall from 4/6 to 4/7 of the jobs, for merges. |
| `archive.yaml`, `regressions.yaml` | As strict | Rates, durations and counts are unchanged, and `renew_imbalance` keeps moves running. It also moves chunks back before those phases, so their figures are of another chunk map than earlier runs had. |

## Fixes

| Commit | Finding |
|---|---|
| 4110ecab, the logic thread's replies | None. Results wait for one poll, as after a network delay, and no time is adopted earlier. |
| a6eef486, the last live replica | None. The job's timeout still bounds the wait. The commit adds no test. |
| 2b2ca9a9, a missed first call | None. A task can run on two servers after 1.5 s instead of 5 s, which tasks already had to tolerate. A server without access can now precede a silent one, and checks the job's marker. |
| e5fedda9, the manual | **It can lose rows.** It calls a donor's saved rows "newer than any backup", and `recover` says to import them first. If the donor's disk predates the newest backup, they are older, and `import` without `--overwrite` then keeps them. |
| e5fedda9, read permits | `ReadPermits.servesReads` does not check `doubtsOwnership`, so a permit checks it only on arrival, as operations did before this commit. A stale read needs the doubt to be applied before the deferred confirmation, and a cached row of a chunk that has left. Not reproduced. |
| e5fedda9, the mark of a trusted disk | `commitThrough` takes two committed entries of later terms for proof that the doubt is committed. They can be the first entries of two leaders, if both fail before their second entries are replicated. Not reproduced. |
| 22bfc1b1, credentials | None. The refusal is retryable, so it denies no earlier attempt that has committed. |

A wrong guess: a replica could drop that mark while it fetches older entries. The answers of its recovery raise its term before the mark is set.

After this review, the manual and `recover` say to import only the backup if it is newer, permits check the doubt, and `PaymentsApplicationTest` also runs its three former reshards at the full rate.
