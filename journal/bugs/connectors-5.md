# connectors-5: The abort of an HTTP prune said that it could no longer begin, and the prune deleted backups

- **Found by** a model testing the clients. One that tested stops had the same lead for `restore --id`, by reading.
- **How it showed.** `POST /v1/jobs/prune-1/abort` answered `not_found`, and the prune with that id deleted 2 of 3 backups. `/v1/outcomes/prune-1` knew nothing.
- **Cause.** The job of an HTTP request is `http-ID`, and that of a restore has a random id for each run. The coordinators looked up and barred only the id as given.
- **Fix.** From cluster version 9, `OperationIds` resolves the user's id where the log is applied, so the log still orders an abort and a commit.

| The id is that of | `abort` |
|---|---|
| An HTTP backup, merge, prune or verification | Acts on its job, or bars that |
| Another HTTP request | Is `rejected`, and names any job that loads rows |
| A running restore | Ends its job, and records a refusal under the id, so that no repetition commits it |
| A finished restore | Is `too_late` |
| Nothing | Is `not_found`, and also bars a later HTTP request or restore with the id |

  Job queries, job updates and outcome queries resolve the id too. A 503 names the job.
- **A trap.** `restore` and `restore --discard` take any outcome under their id for their own, and then send only the command that lifts the fence. With HTTP ids visible, `restore --id X` after a failed HTTP restore X would
  have finished a partial load. The coordinators therefore answer that command with `id_conflict`, which also protects the command line of 0.7.0.
- **Rejected.** Naming the job by the request's id, or one namespace for all ids: a request that is polled across the finalization would run twice, and scripts that reuse an id for a command and a request would break.
- **Tests.** `OperationIdsTest`, and the queries in `HttpBackupTest.everyBackupOperationWorksOverHttp`.
- **Cost.** One SHA-256 and one lookup for an id that names no job or command.
- **What remains.** Below version 9 only `http-ID` works. If a job and an HTTP request with the same id both run, the id means the job.
  A restore that starts after a `not_found` of its id sets its fence before its job is refused; it exits 75, and its repetition 3.
