# backups-4: One missing file blocked every prune for 35 days

- **Found by** a model testing backups, with the manual's schedule.
- **Cause.** A prune required the files of every successor of a deleted backup, and a damaged daily backup stayed such a successor.
- **Fix.** Only the newest backup must have its files. An older one that lacks a file gets a [substitute](known-7.md), with a warning.
- **Test.** `LayerMergeTest.scheduledPruneNeedsTheFilesOfTheSuccessorAndOfItsProof`, which required the refusal, now requires that the predecessor stays.
- **Cost.** At most one more backup for each damaged one to keep.
