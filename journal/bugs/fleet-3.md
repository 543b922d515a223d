# fleet-3: `export --keys-file` read S3 with one request at a time

- **Found by** a model that ran the release on many machines.
- **How it showed.** 57,276 keys from a backup of 4,000 shards took about 160 s.
- **Cause.** `BackupExport` read one position after the other on the caller's thread.
- **Fix.** Up to 16 tasks each read a share of the positions, of at least 256, also with `--since-backup`. `OrderedOutput` keeps the row order: a task buffers up to 4 MiB, and then waits for the earlier ones.
- **A wrong first version** had a task for every 256 positions. The script of [backups-13](backups-13.md) then read 746 MiB of a backup of 11 MiB in 28 layers, against 14 MiB on one thread. With 16 tasks it reads 158 MiB. No other model has tested that bound.
- **Tests.** `BackupExportTest.bytesReadDoNotGrowWithTheKeyCount` fails without it. There are also `BackupExportTest.manyKeysAreReadOnSeveralThreadsAndStayInRowOrder` and `OrderedOutputTest`. The gain on S3 was not measured.
- **Cost.** Each task may read one block of every layer again that its predecessor has read. Up to 256 positions still have one thread, and an output far above 64 MiB leaves little concurrency.
