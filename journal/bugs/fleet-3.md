# fleet-3: `export --keys-file` read S3 with one request at a time

- **Found by** a model that ran the release on many machines.
- **How it showed.** 57,276 keys from a backup of 4,000 shards took about 160 s.
- **Cause.** `BackupExport` read one position after the other on the caller's thread.
- **Fix.** Up to 16 threads each read 256 consecutive positions, also with `--since-backup`. `OrderedOutput` keeps the row order: a task buffers up to 4 MiB, and then waits for the earlier ones.
- **Tests.** `BackupExportTest.manyKeysAreReadOnSeveralThreadsAndStayInRowOrder` and `OrderedOutputTest`. The gain on S3 was not measured.
- **Cost.** Each task may read one block of every layer again that its predecessor has read. Up to 256 positions still have one thread, and values far above 16 KiB leave little concurrency.
