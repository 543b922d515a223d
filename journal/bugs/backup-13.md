# backup-13: a failed `backup --output` destroyed a finished one

**Found by** a model testing backups, on real processes.

**How it showed.** Two commands wrote one directory. The second exited 0, and the first then replaced its files and got SIGTERM.

**Cause.** The directory was checked once, and files were renamed and deleted by name.

**Fix.** `DirectoryLock` holds a file lock for the whole command. A second writer exits 2.

**Tests.** `BackupRestoreTest.outputDirectoryHasOneWriter`.

**Cost.** The directory's file system must support locks.
