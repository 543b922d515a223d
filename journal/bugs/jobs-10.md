# jobs-10: `restore --volumes` called an import paused while it ran

**Found by** a model testing jobs.

**How it showed.** An import was aborted after the snapshots. The restore printed that its job was paused, but the job ran, and blocked all moves.

**Cause.** A job that loads rows cannot be paused. The restore ignored that refusal, and listed the job.

**Fix.** From cluster version 9 the restore fails such a job, as it does the other repository jobs, and lists only those that it has paused. At version 8 the entry must be applied as 0.7.0 does, so volumes of that version keep the fault.

**Test.** `VolumeActionsTest.restoreFailsAnImportInsteadOfCallingItPaused`.

**Cost.** The import, or the restore of a backup, must be repeated.
