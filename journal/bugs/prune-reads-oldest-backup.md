# A scheduled prune read the oldest kept backup on one server

A prune needs one intact backup to keep. It looked for verification records only of the newest, and otherwise read the unrecorded files of the kept backups, oldest first.
A schedule often publishes a backup between the start of its verification and its prune. With `--keep-daily 35`, the oldest kept backup has no current record, so one server read all of it, and recorded nothing.

Now the prune looks for records of every kept backup, newest first, before it reads rows. It checks each layer once. The proof is the same as before.

Test: `BackupVerifierTest.pruneReadsNoRowsIfABackupWasPublishedAfterTheVerifiedOne`, which failed before the fix.
