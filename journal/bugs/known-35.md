# known-35: a power cut just after a restore of volumes that one node missed

Open. It causes an outage until the operator repeats `restore --volumes`. It gives no wrong answer.

**Found by** a model that looked for the cause of a [failed test](known-58.md), in the simulator. One node is down during `restore --volumes`. All others lose power after the command's reply, and then all nodes start.

| The node that missed the restore | The cluster waits after a power cut at, tried from 0 to 3,000 ms |
|---|---|
| A coordinator | 60 to 1,500 ms |
| A server | 300 to 2,000 ms |

**Cause.** A restored node deletes its marker before its group has revoked the node that missed the restore. After a power cut in between, it waits for that node, which stays parked until a coordinator is verified.

**No fix was built.** A node could keep its marker until each of its groups has revoked the excluded nodes. That changes the protocol of cold starts, so it needs the model first.

**Test.** `VolumeMarkerTest.powerCutBeforeTheLateNodeIsRevokedNeedsNoCommand` is expected to fail, for a coordinator and for a server. `nodeThatMissedTheRestoreJoinsAtAColdStart` shows that the repeated command ends the wait.
