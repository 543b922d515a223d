# backups-5 and jobs-3: no repository or load job timed out under frequent leader changes

**Found by** two models, one testing backups and one testing jobs.

**How it showed.** With a new leader every 3 s, a backup whose uploads got 403 ran for ever and showed no problem. The job of a killed import ran for ever too, and blocked a drain.

**Cause.** Every timeout was a field of the leader. The driver of a load also took each shard's first report to it for progress.

**Fix.** Timeouts count on the job's logged clock, and the failures of each upload and task are logged. `waiting_for` shows the latest failure of work that every server has failed at. See [job-progress](../decisions/job-progress.md).

**Tests.** `LongJobTest` with the `REFUSED_`, `STALLED_`, `UNANSWERED_` and `KILLED_` scenarios, none of which ends without the fix; `JobProgressTest.retriedFailureIsShownAsTheWait` and `waitForANewTokenHasOneStartForAllLeaders`.

**Cost.** Up to four small log entries a second for each active job. Below cluster version 9 the timers still begin again with each leader.
