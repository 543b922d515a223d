# recovery-12: after a loss of two zones in a snapshot window, `--resume-history` and `--lost-nodes` wait for each other

**Open.**

**Found by** a model testing the operator's tools.

**How it shows.** The power fails during `hold-while` or `stop --volume-snapshots`, and only one zone returns. `recover --resume-history` exits 75 without a quorum. `recover --lost-nodes` exits 3, because the surviving server "does not answer; start it, or name it too if it is lost". That server runs, and has the last copy of every row, so the advice is harmful.

**Cause.** A parked server starts no replica until a coordinators' leader sends a verdict (`MarkerKeeper`), and does not answer the survey. `RecoveryRun` refuses every step for that silence, also that of the coordinators, which would produce the leader.

**Proposed fix,** not tried. Let a parked node answer the survey as parked. Recover the coordinator group first, wait for the verdict, and then plan the shards. Never advise naming a node that answers.

**Test.** `RecoveryOutageTest.lostNodesCanBeRecoveredAfterAPowerCutInASnapshotWindow`, expected to fail.

**Way out.** Run `--resume-history`, `--lost-nodes` with the lost coordinators alone, `--resume-history` again, and `--lost-nodes` with all lost nodes. The test checks that.
