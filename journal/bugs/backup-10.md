# backup-10: a repeated HTTP import ran again

**Found by** a model testing backups, after an audit had found it by reading.

**How it showed.** The same id on another node, or after a restart, undid an acknowledged write.

**Cause.** The ids were in one node's memory.

**Fix.** `BackupOperationLog` records the id at the coordinators before the command starts, and the response after it. The node keeps "outcome unknown" in its audit outbox meanwhile, so its restart ends the operation for every node. An unknown outcome is `retryable`, and was `rejected`.

**Rejected.** Running an interrupted id again: an import would then write rows twice. HTTP 500 or 503 for the final unknown outcome: the manual's `curl --retry` would repeat it a thousand times, so it is 409.

**Cost.** These routes need the coordinators' quorum, and each operation adds two audit records.

**Test.** `HttpBackupTest.repeatedImportHasNoEffectOnAnotherNodeOrAfterARestart` and `operationWhoseNodeRestartsHasAnUnknownOutcomeOnEveryNode`.
