# admit-1: `salvage` followed a map that the coordinators had lost

- **Found by** a model testing the fix of [bootstrap-3](bootstrap-3.md). The coordinators had disks from before a move, and the servers were paused until `salvage` had begun. It exited 0 with 16 of 60 rows.
  Beside two dead servers it exited 3, but called readable rows lost.
- **Cause.** It trusted the map unless the rollback was logged. That takes a report from a shard's leader, which a shard that needs salvaging may not have.
- **Fix.** A replica also reports its map version. No move commits under the hold, so a version above the coordinators' proves their rollback. `salvage` then follows the shard's own chunks, and warns.
- **Rejected.** Comparing the shard's chunks with the map. They also differ while a commit is not yet applied.
- **Cost.** None.
- **Test.** `SalvageAfterRollbackTest`.
