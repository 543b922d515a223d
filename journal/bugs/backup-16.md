# backup-16: one hung mount blocked a restore and a backup

**Found by** a model testing backups, on real processes.

**How it showed.** A restore stayed at 10 of 12 slices with the cluster fenced. A backup exited 75 after 603 s, and tried no other replica.

**Cause.** Work passed to another server only after a reported failure, and a blocked thread reports none.

**Fix.** `TimeoutStore` fails an access after 1 minute, or 4 on S3. A server that did not answer the probe of leads-5 is tried last. The same restore now takes
64 s, and the backup 32 s.

**Tests.** `TimeoutStoreTest`, and the named pipe in `RepositoryMountTest`.

**Cost.** Each access runs on another thread, and a hung one stays until the mount returns.
