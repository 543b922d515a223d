# backups-7: A restore reads a large tag again for each table file

**Open.** Its test is expected to fail.

**Found by** a model testing backups. A tag of 512 MiB restored, but read 4,878 MiB. With 192 MiB, a store of 4 MiB/s and `--timeout 10s`, three runs each exited 75. By calculation, a tag of 2.4 GiB never restores at 40 MiB/s with the default timeout.

**Cause.** `TableBuild` reads from the tag's position and discards the rows before its cursor's key, because a block's index entry has only positions. So file n reads the rows of n files. `RequestedTable` cancels a build that takes too long.

**Proposed fix.** Store each block's first key, or search the tag's blocks by bisection. Count a build's reads as progress.

**Test.** `BackupScalingTest.tableFilesOfOneTagReadAboutAsMuchAsThoseOfUntaggedRows`.
