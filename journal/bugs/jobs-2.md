# jobs-2 and limits-2: one hung mount blocked every backup under frequent leader changes

**Found by** two models, one testing jobs and one testing the limits.

**How it showed.** With a new leader every 3 s, the job waited for "the servers to open the repository" until the leader changes ended.

**Cause.** The timeout of the probes, and the 3 s for the slowest tenth of the servers, began again with each leader. By reading, a later leader also forgot which servers cannot open the repository, and gave them uploads and tasks.

**Fix.** Both timers and that list of servers are logged records. The vote on a scheduled job's marker had the same fault, and has the same fix. See [job-progress](../decisions/job-progress.md).

**Test.** `LongJobTest` with `BACKUP_BESIDE_HUNG_SERVER`, which never ends without the fix.
