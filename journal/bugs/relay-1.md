# relay-1: a sole coordinator that is killed just after `node add` waits for the new node

**Open.** It is a remainder of [recovery-13](recovery-13.md), and loses nothing.

**Found by** a model attacking that fix. All nodes were killed within a second of `node add --role coordinator`, and restarted with the updated cluster file. Every row was `UNAVAILABLE` until the added node started, in 3 of 3 runs. With 5 s before the kill, 3 of 3 served.

**Cause.** The commit index is saved once a second, so the restarted replica has not applied the addition. The cluster file names the node, and `PossibleVoters` excludes only ids that the applied state has assigned.

**Proposed fix,** not tried. Save the commit index before the reply to such a change, because the command writes the cluster file only after that reply.

**Test.** `RestartOutageTest.soleCoordinatorRestartsJustAfterAnAdditionThatItsClusterFileHas`, which is expected to fail.
