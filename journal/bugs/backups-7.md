# backups-7: A restore reads a large tag again for each table file

**Found by** a model testing backups. A tag of 512 MiB restored, but read 4,878 MiB. With 192 MiB, a store of 4 MiB/s and `--timeout 10s`, three runs each exited 75. By calculation, a tag of 2.4 GiB never restores at 40 MiB/s with the default timeout.

**Cause.** `TableBuild` reads from the tag's position and discards the rows before its cursor's key, because a block's index entry has only positions. So file n reads the rows of n files. `RequestedTable` cancels a build that takes too long.

**Fix.** A build passes its cursor's key to the reader. `RunCursor.seekKey` bisects the tag's files, and then one file's blocks, by their first rows. That needs no new format, so it also serves the backups of earlier releases.
Storing each block's first key would save those reads, but would have needed the bisection for older backups anyway. A build no longer reads more as the tag grows, so its timeout was left as it is.

**Cost.** About log2(blocks of the tag) reads of one block, for each table file and each run that has the tag.

**Tests.** `BackupScalingTest.tableFilesOfOneTagReadAboutAsMuchAsThoseOfUntaggedRows`, which was expected to fail, and `readFromAKeyOfATagBeginsExactlyThere`.
