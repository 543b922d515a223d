# archive-6: `verify` accepted snapshots of two stops under a longer hold

- **Found by** a model testing backups. Under a change freeze, one shard's file was left from the previous night. `verify` and `restore` exited 0, and 480 of 2,000 rows were missing.
- **Cause.** A header names every stop in effect, and any shared one sufficed. The reported time was shard 0's, which hid the old file.
- **Fix.** The files' sets of stops must form a chain under inclusion. `{freeze, night-1}` and `{freeze, night-2}` do not. The reported time is the oldest file's.
- **Why there is a new option.** A valid set that two other tools' stops overlapped has exactly the same headers, and must stay restorable. Only the operator knows which stop was
  meant, so `--stop-id` says it. It also makes the nightly check exact.
- **What remains.** Files of `{night-1}` and `{night-1, night-2}`, where night-1 was never released, pass without `--stop-id`. They are a valid backup of night-1, and are reported with its time.
- **Rejected.** Requiring the same newest stop would refuse every set that one other tool's stop overlapped.
- **Cost.** The rare valid set above needs the option. No format changed, so old files are checked too.
- **Tests.** `BackupSetTest.snapshotsOfTwoStopsAreRejectedBesideAHoldThatSpansBoth` and `timeOfTheSetIsThatOfItsOldestSnapshot`.
