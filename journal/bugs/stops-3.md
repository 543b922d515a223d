# stops-3: A prune deleted backups after its abort, or in another cluster's repository

- **Found by** a model testing stops, with servers that lacked the mount, and by one that operated a cluster by the manual, with a drill cluster's file.
- **How it showed.** The job failed, its abort was OK, and the command then deleted two backups in its own process. With the drill's file it deleted 15 of production's.
- **Cause.** The command did the work itself after any of six obstacles, of which the log knew nothing.
- **Fix.** A prune or merge that has a cluster runs as a job or fails. A prune without a cluster needs `--local`. A verification changes no backup and may still become local, but not after the command has named a job to abort.
- **Rejected.** Logging the local prune's commit would not help without coordinators, or with the wrong cluster.
- **Tests.** `PruneFallbackTest`. Its first test required the fallback while the coordinators are down, and now requires exit 75 and `--local`.
- **Cost.** A script that prunes without a cluster file must pass `--local`.

The finder's script waited for the fallback's notice, which no longer exists. A copy that aborts after the job's failure passes; another model compared the two.
