# connectors-7: A poll on another node recorded "rejected" for a prune that went on

- **Found by** a model testing the clients, with one node that lacked the repository's key. It also saw a backup end as 409 `retryable` when its caller's password expired, although the job committed.
- **How it showed.** The second node's refusal became the final answer on every node, and the prune deleted 2 of 3 backups.
- **Cause.** Every node runs the command until a response is recorded, and the first response counted, also one that described only that node.
- **Fix.** A node first records its failure under the id of the job. If that succeeds, no job can begin, and the failure is true. If the id is taken, the job decides: its failure or abort is recorded, and while it runs
  the answer is a 503 that is not recorded. A committed job is reported by any node whose command can read it. This needs no new log action, and so no cluster version.
- **Rejected.** An abort as the tombstone: a poll on a misconfigured node would end a job that has just begun, and it would not bar a schedule. A lookup of the job alone leaves the time before its submission open.
- **Tests.** `BackupJobResponseTest`. The expired password is there as a failure of the command, and was not repeated on processes.
- **Cost.** One more log entry for each failed command.
- **What remains.** A node that cannot open the repository answers 503, with the reason, until another has recorded the committed job's result. A node of 0.7.0 still records its own failure.
