# known-18: an aborted job showed as running just after a rollback

**Found by** the models that fixed [the token](token-after-recovery.md) and [the early recovery](early-coordinator-recovery.md). It is fixed only in part.

**How it showed.** Coordinators on old disks answered a job query before the first shard had shown them the rollback, so a job whose abort they had lost was `running`.

**Fix.** A new leader answers queries of jobs, and a status that has one, once the witness shards have accepted it, or after 1 s. While a rollback is proposed, it waits until that is applied.

**What is left.** If no shard that has logged the abort reports within that second, the job still shows as running. It cannot commit. Refusing the query would hide every job, and blank the page, whenever most witness shards are down
after a failover. `recover --coordinators` still cannot see a rollback whose only evidence is on a server that is down.

**Test.** `RollbackDetectorTest.jobQueryOfANewLeaderAwaitsTheShardsThatShowALostAbort`.

**Cost.** After a failover such a query waits for one shard commit.
