# custody-2: a used `--id` reported old work as new

- **Found by** a model testing the operator's tools.
- **How it showed.** `backup --id nightly` and `verify --id check` printed "added" and "verified" for a backup that had been pruned since. Exit 0 is the recorded outcome, but other commands say so.
- **Cause.** The four repository jobs ignored `replayed` of the submission's reply.
- **Fix.** They print the note of a replay and set `replayed`, also if the job still runs, because its cut or plan is that of the earlier command. The first notice says that the command only reports the job.
- **Rejected.** Omitting the job's notices, as the report proposed. They include a prune's warnings, which a repetition after exit 75 must show.
- **Test.** `BackupCommandOutcomeTest.usedIdReportsTheRecordedOutcome`.
