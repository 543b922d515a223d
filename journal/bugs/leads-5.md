# leads-5: without its mount, the nightly script backed up to the local disk

**Found by** a model testing backups, on real processes.

**How it showed.** The script ran on a server that lacked the mount, and exited 0. The real repository lacked 1,000 of 2,000 rows.

**Cause.** The command created a repository in the mount point. The other servers refused it, but their work passed silently to the one that shared the mistake.

**Fix.** Every backup first asks each server what it sees there (`ServerProbes`). It exits 3 if one sees another repository with backups, or, for a first
backup, anything but this repository.

**Tests.** `RepositoryMountTest`.

**Rejected.** A required `--create`, which would break every script that relies on the first backup to create the repository.

**Cost.** One round of queries, which waits up to `--timeout` for a hung mount. If no server with the mount answers, the mount point still looks like a new
repository.
