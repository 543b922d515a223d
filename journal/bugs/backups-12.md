# backups-12 and jobs-1: a long backup lost its cut under frequent leader changes

**Found by** two models, one testing backups and one testing jobs, on real processes.

**How it showed.** With a new leader every 3 s, a backup whose shards queued for 10 minutes (30 s on a nearly full disk) discarded its uploads twice, and then failed.

**Cause.** Only the leader's `RETAIN` keeps the cut of a queued shard pinned, and each leader sent its first one after 10 s.

**Fix.** `CutRetainer` works from the log alone, and begins each leadership with a round. It needs no cluster version. See [job-progress](../decisions/job-progress.md).

**Tests.** `LongJobTest` with `SLOW_UPLOADS`, which loses its cut without the fix, and `JobProgressTest.version8LogsNoRecordAndKeepsTheCutOfALongBackup`.

**Cost.** One call for each replica of an unfinished shard in each leadership, batched by server.
