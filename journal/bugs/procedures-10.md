# procedures-10: A schedule whose repository was full never pruned

- **Found by** a model testing the operator's tools, with a repository on a small tmpfs.
- **How it showed.** `backup schedule --keep 1` exited 0. No backup succeeded, and three that exceeded the retention stayed.
- **Cause.** A prune followed only a verification, and that only a backup which the schedule had published.
- **Fix.** From cluster version 9, a schedule with a retention also verifies while its backups fail, once in each interval. The prune follows as before.
  Before the schedule's first backup, a verification that finds no backup to read is no damage, or an empty repository would be reported as damaged.
- **Rejected.** A verification after each failed backup: those repeat ten times as often, and job records are deleted only after a publication.
- **Tests.** `FullRepositoryTest`.
- **Cost.** The retention now also applies during an outage of the backups.
- **What remained.** Each job wrote a marker that needed a free block. See [sequel-5](sequel-5.md).
