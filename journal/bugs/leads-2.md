# leads-2: new writes read as "not found" after a restore of volumes

**Found by** a model testing backups. A shard resumed without the server whose volume was the newest: by a revocation proof, by shutdown tokens, or as four of five. When that server led, 200 of 600 new writes were missing, and `health` exited 0.
With another term it exited at every start.

**Cause.** A proof holds for one old disk, and a restore brings back proofs that had ended. The late replica took the new entries for its own.

**Fix, wrong guesses and cost.** See [diverged logs](../decisions/diverged-logs.md). The proofs stay as they are.

**Tests.** `DivergenceTest.restartedQuorumDoesNotFollowTheLateReplica` and `twoLateReplicasDoNotWinTheVoteOfAThird`, `RandomRestoreRun`, and the races `late-log-wins-vote` and `unconfirmed-branch-serves`.
