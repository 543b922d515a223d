# recovery-2: the id of an earlier `restore --volumes` made a second one do nothing

**Found by** a model testing recoveries, which ran the manual's `--id restore-1` at two restores.

**How it showed.** With `--unmarked` the command exited 0 without a new history, and an aborted reshard then committed. With markers it exited 75 for ever, and nothing served.

**Cause.** The later snapshots hold the first restore's record, and any recorded id counted as a retry. `recover --resume-history` had the same fault at a second power cut: it exited 0, and the servers stayed parked.

**Fix.**

- Parked coordinators cannot read their log, so they have acted before they can see the record. The leader logs the command under an id that names the new history, or the window (`VolumeCommandIds`). The reply keeps the caller's id.
- Without markers a second restore looks like a late retry. It is one for certain if the coordinator's process has seen the history begin, and is taken for one if the holds are still those that the restore left.
  Otherwise the answer is `id_conflict`, and nothing changes. Beginning a history there would make a late retry disconnect every client.

**What is left.** Unmarked snapshots that were taken under the first restore's own hold are taken for that restore. `outcome` of a reused id shows the first restore.

**Tests.** Three in `VolumeOutcomeTest`.

**Cost.** A retry after both a restart of the coordinator and the hold's release gets `id_conflict` instead of the original outcome.
