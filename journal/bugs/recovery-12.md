# recovery-12: after a loss of two zones in a snapshot window, `--resume-history` and `--lost-nodes` wait for each other

**Found by** a model testing the operator's tools.

**How it shows.** The power fails during `hold-while` or `stop --volume-snapshots`, and only one zone returns. `recover --resume-history` exits 75 without a quorum. `recover --lost-nodes` exits 3, because the surviving server "does not answer; start it, or name it too if it is lost". That server runs, and has the last copy of every row, so the advice is harmful.

**Cause.** A parked server starts no replica until a coordinators' leader sends a verdict (`MarkerKeeper`), and does not answer the survey. `RecoveryRun` refuses every step for that silence, also that of the coordinators, which would produce the leader.

**Fix.** A parked node answers the survey as parked, and can run the request. It counts as running, so naming it is refused. A parked server no longer blocks the coordinators' step, and the refusal of the shards' step names
`--resume-history`, whose own timeout names `--lost-nodes`. The dry run reports the shards of a parked server as `possible`. The answer is a new kind of message, because 0.7.0 would take an empty report for a server without replicas.

The [generated orders](../decisions/recovery-orders.md) found one more wait: a surviving coordinator that had missed the window logged a resumption of an earlier one, so no server got its verdict.
A leader that has received `--resume-history` now releases the servers of a window that its log lacks.

**Tests.** `RecoveryOutageTest.lostNodesCanBeRecoveredAfterAPowerCutInASnapshotWindow`, and seed 35 of `RecoveryOrdersTest`.

**Still manual.** If all coordinators are lost in the window, no leader can send a verdict. Both commands then say how to delete the markers.
