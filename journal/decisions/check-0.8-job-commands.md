# Check of the fixes of repository jobs and of `export --keys-file`

A model that had not written them attacked 6b70de4a and 2f75bec7 on real processes, at a load of 220 to 330 on 32 cores. Each attack ran once, so the times are rough.
It found no wrong row and no stall. It also fixed [probes-1](../bugs/probes-1.md), which an [earlier check](check-0.8-exit-codes.md#races) had found. Nobody else has reviewed that fix.

## What held

| Attack | Result |
|---|---|
| `export --keys-file` of 257, 512 and 10,500 keys, from 12 layers with deletes and shared tags on a mock of S3 | The full export's rows for those keys, in its order. That export equals the written rows. |
| The same with a heap of 64 MiB, with `--since-backup` in both directions, and with 3% of reads throttled and 3% cut short | Equal too. |
| A corrupt block, a missing file, a 403 | Exit 3, 3 and 1, with the file's name and no output file. A closed pipe exits 1. |
| 24 layers of 1 MiB values: `export --keys-file` and a local `backup merge` with 256 and 512 MiB, and `verify` with 256 MiB | Exit 0. The exports are right, and the merged repositories verify. |
| The restore of that backup by a command with 256 MiB, on a server with 512 MiB or 4 GiB | 26 and 27 s, and every row is right. |
| The only server is paused for 9 s as a backup begins, twice | Exit 75 before the fix of probes-1, and 0 with it. |
| 30 layers of small rows: a local merge, prune and verification with 128 MiB | Exit 0. |

Not tried on processes: custody-2, custody-5, custody-6, a local prune of large values, a `restore` that reads the rows itself, and a cluster with nodes of 0.7.0.

## The servers' limit slows a restore

One server restored 16 shards from 30 layers of small rows, and each read from S3 took 100 ms more. With a heap of 4 GiB (8 threads) that took 42 s, and with 512 MiB (1 thread) 115 s. Both had every row.

A build's timeout includes its wait for a thread. So the second restore showed "no table file within 20000 ms", and repeated builds. Each expiry doubles that timeout, but reads count as progress only for a limited number of attempts.
With 11 layers and 500 ms, the restore took 157 s with one thread and 29 s with eight, and was right too. Larger backups were not tried. At 30 layers, all 8 threads need a heap of 2.3 GiB.

## Changed tests

| Test | Verdict |
|---|---|
| `RepositoryBackupTest` | Stricter. The repetition must equal the first result, and have `replayed`. |
| `BackupExportTest` | As strict. Its counter of bytes has become atomic. |
| `RepeatedCommandsTest`, `CommandScenarios` | 0478c287 tolerated a fault of the product. Both files are again as before it. |

## Races

Reading showed none in the added cases of `BackupExportTest`, `OrderedOutputTest`, `LocalJobsTest`, `LostJobTest` and `BackupCommandOutcomeTest`. The first four passed once under that load.
The counts of threads hold because a fixed pool starts a thread for each of its first tasks. A command's own retry has the same invocation number, so a late reply cannot set `replayed` in a first run.
