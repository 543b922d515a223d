# backups-13: Above 20 layers, `export --keys-file` reads every layer again for each key

**Open.** Its test is expected to fail.

**Found by** a model testing backups. With 20,000 keys and a backup of 11 MiB in 28 layers, the command had read 14.6 GiB after 180 s, and had not finished. With 14 layers it read 14 MiB. An export of all rows took 2 s.

**Cause.** Each key is a range of its own in `BackupExport`, and opens a cursor on every run. Only `BlobCache` keeps their current blocks, and its 8 MiB are 21 blocks. With more runs, every lookup of that LRU cache misses.

**Proposed fix.** Keep the last block of each run, or keep one `MergeCursor` and use `skipTo` between ranges.

**Test.** `BackupScalingTest.exportOfKeysFromManyLayersReadsNoMoreThanTwoFullExports`.
