# backup-4: a resumed restore overwrote acknowledged writes

- **Found by** a model testing backups. A client wrote between the first check for rows and the fence, that run exited 75, and the next one overwrote 8 writes and exited 0.
- **Cause.** A resumed run skipped the check under the fence, whether or not any run had made it. `restore.pml` had no user who writes, so it could not show this.
- **Fix.** The restore record has a stage. The first begin sets `CHECKING`. A run that finds the cluster empty under its token sends a second begin with `LOADING`, and only
  then loads. That reuses the begin's comparison of versions, so the fence cannot have lapsed in between. A run that finds a row in `CHECKING` abandons, which is safe because nothing was loaded.
- **Records without a stage** (0.5.0, or a begin over HTTP) may stand for users' rows or for loaded ones. Abandoning would serve half a restore, and loading blindly is the bug.
  They take the path of `restore DIR`: write what is missing, compare the rest, count. The stage comes from the command, so an old log entry has the same effect on old and new code.
- **Rejected.** Comparing every row on each resume needs no state, but costs a read for each loaded row.
- **Wrong guess.** A plain enum field showed as `unspecified` in the status, which the OpenAPI schema does not allow. It is optional now.
- **Also.** After the begin, a refused request is `retryable`. Exit 3 said that nothing had happened, while the cluster was fenced (see tools-9).
- **Cost.** One more command and round of directives for each restore.
- **Tests.** `RestoreSafetyTest`, and the model's race `resume-skips-check`. The simulator's `Restorer` is unchanged: it is a copy of the steps, and the mistake was in the original.
