# claim-1: a delayed report makes a restored server's only disk outdated

It came with the fix of [resume-1](resume-1.md), so no release has it. It caused an outage, and no run lost a write.

**Found by** a model [checking that fix](../decisions/check-0.8-marker-claims.md), by reading and then in the simulator. It was not tried on processes.

**How it shows.** After `restore --volumes` a server logs that its disk "is an old volume snapshot", although the volume was put back only once. Its replicas no longer count towards their majorities. With one late server, the shards serve nothing until that one starts.

**Cause.** A parked server sends each report to all coordinators, and the followers relay it. A copy from before the claim can reach the leader after the claim is logged, and then gets the verdict "outdated".
Both reports have the same `verdict_id`, so `MarkerKeeper.onVerdict` accepts whichever verdict arrives first.

| Fault, with one late server | Runs of 25 that waited | With the fix |
|---|---|---|
| All links take 0.1 to 50 ms | 0 | 0 |
| 10% of messages are lost, and the server's link to a follower takes 50 ms | 1 | 0 |
| That link takes 300 ms, and the leader restarts within 7 ms of the claim | 4 | 0 |
| That link takes 2 to 50 ms, and the leader's link to the server 50 ms | 22 | 0 |

**Fix.** `onVerdict` adds 2 to `verdictId` before it saves the claim, so the server ignores the verdicts on its earlier reports. It changes no format.

**Why the model missed it.** `ReceiveVerdict` of `volumes.pml` reads the server's current marker, so the model has no report in flight.

**Test.** `MissedVolumeRestoreTest.delayedReportDoesNotMakeAClaimedDiskOutdated` fails without the fix.
