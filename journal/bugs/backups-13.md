# backups-13: Above 20 layers, `export --keys-file` reads every layer again for each key

**Found by** a model testing backups. With 20,000 keys and a backup of 11 MiB in 28 layers, the command had read 14.6 GiB after 180 s, and had not finished. With 14 layers it read 14 MiB. An export of all rows took 2 s.

**Cause.** Each key is a range of its own in `BackupExport`, and opens a cursor on every run. Only `BlobCache` keeps their current blocks, and its 8 MiB are 21 blocks. With more runs, every lookup of that LRU cache misses.

**Fix.** `BlockCache` keeps the last block of each data file, for as many files as a merge has runs, and 16 more. It serves every reader of ascending ranges, so also the restore and the merge of a fragmented map.
A larger cache of all recent blocks was rejected: it needs twice the runs, because a new block evicts the next run's current block before its own predecessor.

**Cost.** One block for each run stays in memory between two ranges, as it does within one.

**Test.** `BackupScalingTest.exportOfKeysFromManyLayersReadsNoMoreThanTwoFullExports`, which was expected to fail.
