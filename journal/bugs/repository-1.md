# repository-1: after one restart, a stall of 5 s discarded a backup's uploads

- **Found by** a model that attacked the fix of [aging-1](aging-1.md). Release 0.7.0 has it too.
- **How it showed.** After an approved restart, two replicas of a shard had its cut. One stalled for 5 s, and the job took a new cut, well within its timeout of 30 s.
- **Cause.** `RemoteWork.isCutLost` gave a server up after 2 s without a heartbeat. It also took "no second replica has confirmed" for a lost cut, so a cut link between the two holders had the same effect.
- **Fix.** While two replicas may have the cut, as [repository-2](repository-2.md) defines it, the upload is retried until the job's timeout.
- **Tests.** In `PendingCutTest`, `uploadWaitsForAStalledServerThatHasOneOfTheLastTwoCuts` and `uploadWaitsForTheLinkBetweenTheLastTwoHolders` fail without the fix. `backupTakesANewCutIfTheSilentHolderDoesNotReturn` bounds the wait.
- **Cost.** If the silent holder has crashed and stays down, the new cut comes later: after the job's timeout or the repair timeout, whichever ends first.
- **Not fixed.** Servers of 0.7.0 report no cuts, so they are not awaited.
