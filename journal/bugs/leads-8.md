# leads-8: `node add` as root took the cluster file from the nodes' user

**Found by** a model, on real processes.

**How it showed.** With umask 077 the file went from `nobody 644` to `root 600`, and the server no longer started.

**Cause.** The replacement file, and the lock file, had the caller's user and umask.

**Fix.** `DurableFiles` gives every replacement the mode, group and owner of its target before the rename. That covers renewed certificates too. A new lock file
gets those of the cluster file.

**Tests.** `DurableFilesTest.replacedFileKeepsItsOwnerGroupAndMode`.

**Rejected.** Writing in place, which would let a reader see half a file.

**Cost.** None. A caller other than root still becomes the owner, and a lock file that exists is not changed.
