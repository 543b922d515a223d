# A replica that was rebuilt from store files had an outdated row

**Found** by the runs on nearly full disks of the [final check](../decisions/final-check-0.7.0.md). Twice in about 180 rebuilds, the comparison outvoted the new replica.
The second time its rows were preserved: one key had a value that was overwritten 8 minutes earlier. The replica was replaced within 40 s, and no client read the row, but it could vote and lead meanwhile.
No release sends [store files](../decisions/store-files.md), so none has this bug.

**Cause.** While a snapshot keeps several versions of a key, a compaction can end a file between them. The next file of the same level then begins with the earlier version.
`CheckpointLayout` took only lower levels for earlier, so the first file became a base, and the earlier version traveled among the changes, which override it. A deleted row came back in the same way.

Both sources had been rebuilt 1 to 2 minutes before. That fits: their bases keep another store's low sequence numbers and their changes get new ones, so any open snapshot tends to lie between the two.
The checkpoints of the two transfers were gone, so the cause is inferred from the symptom and the test, not read from their files.

**Fix.** Within a level, a later file counts as below an earlier one. So only the file with the earliest version of the key can be a base.
`StoreFilesTest.keyWithVersionsInTwoFilesOfOneLevelArrivesWithTheLatest` fails without it, for overwrites and for deletions.

**The same kind elsewhere**, by reading: `BlockScan` opens every file that starts at or before the next key and merges by sequence number. An incremental backup may see an earlier version in a file that it does not skip, but ignores every row of a version that its base has.

**Wrong turns.** 931 further rebuilds and 600 seeded transfers did not reproduce it. A first test of the right cause never made RocksDB cut between two versions, and was taken for a refutation.
With values of random size, plain RocksDB did so at 32 of 51 file boundaries. The test now asserts that two files of one level overlap.
