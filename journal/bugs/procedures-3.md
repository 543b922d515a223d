# procedures-3: `--as-of` selected a backup of a discarded history, and the undo destroyed correct rows

- **Found by** a model testing the operator's tools, with an accident between a restore and the restored cluster's first backup.
- **How it showed.** `export --as-of TIME --since-backup 3` took backup 2, which the restore of backup 1 had discarded. Its import deleted 100 correct rows and corrupted 100.
- **Cause.** Only the default selection looked at the repository's histories.
- **Fix.** `--as-of` exits 3 if a history begins between its choice and the next backup, and names both. It also exits 3 with a `--since-backup` of another history. `--backup` remains the explicit choice.
- **Tests.** `BackupsByTimeTest`.
- **Cost.** The refusal also covers a time before the restore, when the backup would have been right. The repository does not know when the history began.
- **What remains.** Before a restored cluster's first backup, the repository cannot know of the restore, and `--as-of` selects from the earlier history, as the default does.
