# nights-3: one server with an outdated copy of the repository ended every restore

- **Found by** a model testing nightly operations. Every `restore` exited 3 with "has no backup", named no server, and left the cluster fenced.
- **Cause.** One server's report of a missing or corrupt file counted as a fact about the repository. Likewise its report of a complete upload, which it had written into its copy.
- **Fix.** Such a report is that server's failure, and the next one tries. The work is rejected once all have rejected it, or after the timeout if most have, with each server's name.
  The command looks for each upload in its own view before it releases that shard's cut.
- **Rejected.** Letting the command read each disputed slice would decide at once, but would send that server's whole share through one process.
- **Cost.** Every server tries a slice that really is corrupt before the restore exits 3. A backup reads one more small file for each shard.
- **Test.** `RepositoryMountTest`.
