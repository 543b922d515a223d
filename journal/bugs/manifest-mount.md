# manifest-mount: a mount that is lost just before the manifest is written

**Found by** a model that read the code for leads-4.

**How it showed.** It was not shown on real processes. By reading, the manifest went into the empty mount point, and `backup` exited 0.

**Cause.** `DirectoryStore` creates missing directories, and nothing read the manifest afterwards.

**Fix.** A write needs the repository's header. A manifest or a pending record is also read back after a second check of the header. The command exits 1, and
the next backup completes that backup.

**Tests.** `RepositoryFaultTest` unmounts at each call of a backup, and requires that one which returned is the newest and restores exactly.

**Cost.** Three small reads for each such record.
