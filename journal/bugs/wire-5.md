# wire-5: one HTTP import id got two final outcomes

**Found by** a model testing the wire protocols. A restarted coordinator answered 409 for an import that ran on a new node, which then answered 200.

**Cause.** Absence from a stale topology counted as having left the cluster. The running node also answered with its own response, whichever was recorded.

**Fix.** A node reads the topology linearizably before it ends another's operation, and a node whose response was not the first answers with the recorded one.
A check in the state machine would have needed a new field for the same result.

**Cost.** One more query for each poll of another node.

**Tests.** `BackupOperationLogTest.staleTopologyDoesNotEndTheOperationOfANewNode` and `removedNodeAnswersWithTheRecordedResponse`.
