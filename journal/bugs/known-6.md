# known-6: A step of the clocks expired the backups of `--keep-within`

- **Found by** a model reading `Retention`. It was not shown on processes.
- **Cause.** Ages were differences from the newest backup's date. One backup under a clock that was ahead by more than the duration left only one earlier backup, and then stayed until the clocks reached its date.
- **Fix.** An age is the sum of the intervals between backups, without negative ones and without the latest that exceeds the duration.
- **Tests.** `RetentionTest.gapOrClockStepExpiresNoBackup`, which replaces a test that required only the last backup before a gap, and `backupFromAClockThatWasAheadExpiresWithItsNeighbours`.
- **Cost.** After a real gap, the earlier backups stay for up to one more duration.
- **What remains.** A forward step below the duration still shortens the retained period by that step.
