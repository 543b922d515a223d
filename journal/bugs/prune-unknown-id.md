# prune-unknown-id: `backup prune --delete` ignored an id that does not exist

- **Found by** a model testing the operator's tools.
- **How it showed.** With a mistyped id, the prune exited 0 without a notice, and the backup that was meant stayed.
- **Fix.** The plan warns of each id that names neither a backup nor a pin.
- **Rejected.** An error. After exit 75, a repetition with `--local` or a new id finds the backup gone, and must still delete its files. The repository keeps no record that tells this from a typing error.
- **Test.** `LocalJobsTest.pruneWarnsOnlyIfTheBackupToDeleteDoesNotExist`.
