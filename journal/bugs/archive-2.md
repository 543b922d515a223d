# archive-2: an HTTP backup id stayed "running" after its node's restart

**Found by** a model testing backups. A node was killed while the coordinator recorded an id, and the other nodes then answered 503 for ever.

**Cause.** The node saved the "interrupted" response only after the reply to its begin command.

**Fix.** It saves the begin command itself, before sending it. After a restart it repeats that command, and ends the operation if the id is its own. Saving the response earlier would instead
have let a node that was only polled end another's operation.

**Cost.** One synced file for each poll of a node that does not run the operation.

**Test.** `BackupOperationLogTest.restartBeforeTheReplyToTheBeginEndsTheOperationOnceOrphansHaveExited`.
