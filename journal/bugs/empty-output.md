# empty-output: `backup --output ""` wrote into the working directory

**Found by** a model that checked the backup commands for unset shell variables.

**How it showed.** The command exited 0, with the snapshots in its working directory. An empty `--repository` or `--backup` already exited 2.

**Cause.** The empty path is a valid relative path in Java.

**Fix.** It exits 2.

**Tests.** `RepositoryBackupTest.emptyOptionValueIsInvalid`, for all three options.

**Cost.** None.
