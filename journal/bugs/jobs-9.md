# jobs-9 and assume-8: a mount that hung during a deletion stopped a backup or a prune for good

**Found by** two models, one testing jobs and one testing the product's assumptions.

**How it showed.** One server's mount hung while it deleted a backup's files. The job stayed `running` without a wait, and the later backups, or the schedule's verifications and prunes, queued behind it.

**Cause.** `TimeoutStore.deleteDirectory` had no timeout, because servers once never called it. The server answered every poll of its unfinished task.

**Fix.** The timeout applies to each listing and deletion within the call, so the task fails and passes to another server. The same hang in the check of `allowed_repositories` is [jobs-8](jobs-8.md).

**Test.** `TimeoutStoreTest.deletionOfADirectoryFailsOnceItStopsAdvancing`.

**Rejected.** Deleting file by file through the other calls of the store. On S3 that is a thousand times as many requests.
