# console-1: a restore that outlived its cluster joined the next one

- **Found by** a model testing the operator's tools of 0.6.1.
- **How it showed.** A `restore` was still retrying while the cluster was emptied and created again. The next restore, of another backup, exited 0 with 60,000 rows of the first too.
  With the same backup the old command ended the new restore and exited 0, with 18,475 of 40,000 rows missing.
- **Cause.** The restore token was a count, 2 in every creation's first restore. It is the mistake of [shard-history.md](../decisions/shard-history.md), in a place that that work had missed.
- **Fix.** Each run makes the version skip a random number below 2^31. The token, the begin and the finish all compare that version, so one change covers them. Stored commands skip 0.
- **Rejected.** A count of the keys before the finish. It reads every key again, and misses wrong values.
- **What remains.** Volumes that were copied during a restore keep its token. `hold-while` refuses to take those.
- **Cost.** The version in the status is a large number.
- **Tests.** `BackupAfterRollbackTest.restoreThatOutlivesItsClusterDoesNotEndTheNextOne`, and the race `version-is-a-count`.
