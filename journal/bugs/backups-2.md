# backups-2 and limits-1: a backup never reached its cut under frequent leader changes

**Found by** two models, one testing backups and one testing the limits. At full size the cut took 29 backup ids and 94 s.

**How it showed.** With a new leader every 3 s and a store that took 60 ms a request, the job neither committed nor failed.

**Cause.** Each leader repeated the probes and the preparation under new task ids, and discarded its predecessor's backup id.

**Fix.** The request of the preparation, its result, the shards that have the row version and the attempts are logged records, and the probes have stable ids. A new leader repeats only an interrupted attempt at the cut. See [job-progress](../decisions/job-progress.md), also for the claim that this made necessary.

**Tests.** `LongJobTest` with `SLOW_BACKUP` and `SLOW_SCHEDULED_BACKUP`, which never end without the fix; `JobProgressTest.interruptedCutKeepsItsBackupIdAndItsDelay` and `cutOfAnotherHistoryUnderTheSameIdCostsANewId`.

**Cost.** One more task before the uploads, and two more log entries before the cut. Below cluster version 9, a leader still begins the cutting stage again, but gets the results of finished probes.
