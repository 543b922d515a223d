# field-14: `backup schedule` exited 0 when it was repeated, although no backup could succeed

**Found by** a model following the exit codes. The servers lacked the key. The first call exited 75 and asked for a repetition, which exited 0.

**Cause.** A replay skipped the wait for the first backup's cut.

**Fix.** A replay waits too while the cluster's schedule has no backup.

**Test.** `BackupScheduleTest.repetitionFailsWhileNoScheduledBackupSucceeds`.
