# relay-1: a sole coordinator that is killed just after `node add` waits for the new node

It is a remainder of [recovery-13](recovery-13.md), and loses nothing.

**Found by** a model attacking that fix. All nodes were killed within a second of `node add --role coordinator`, and restarted with the updated cluster file. Every row was `UNAVAILABLE` until the added node started, in 3 of 3 runs. With 5 s before the kill, 3 of 3 served.

**Cause.** The commit index was saved once a second, so the restarted replica had not applied the addition. The cluster file names the node, and `PossibleVoters` excludes only ids that the applied state has assigned.

**Fix.** A sole coordinator makes its commit index durable before it answers a change of nodes, or the replay of one. The command writes the cluster file only after that reply.

**Rejected,** by reading: to take a sole voter's whole log for committed at its start. That changes the recovery of every group of one replica, for the sake of one command.

**Test.** `RestartOutageTest.soleCoordinatorRestartsJustAfterAnAdditionThatItsClusterFileHas` read no row without the fix.

**Cost.** One more log sync for such a command, only with one coordinator.
