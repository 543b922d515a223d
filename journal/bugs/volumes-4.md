# volumes-4: a restored sole coordinator waited for a coordinator of the discarded history

**Found by** the seeded restores of `VolumeRestoreRun`, which were then [changed](known-56.md) to restore the cluster file too.

**How it showed.** A cluster with one coordinator was restored from marked volumes, and kept a cluster file that named a coordinator from after the snapshots. The restore succeeded. At its next start the coordinator waited for that node, so after a cold start nothing was served.

**Cause.** A sole coordinator [counts as a possible voter](core-3.md) every coordinator of its cluster file whose id its log has not assigned.

**Fix.** In a history that a restore of volumes began, it ignores the cluster file for that. The servers and its peers still name later coordinators. No promise rests on the file, which may be as old as the disk, as it is in `growth.pml`.

**Cost.** Such a cluster loses one guard against several old disks at once, which only a newer file gave. Before `restore --volumes --unmarked` nothing has begun a history, so that still needs the file of the snapshots' time.

**Tests.** `LaterClusterFileTest`. `VolumeRestoreRun` keeps the later file again for every marked restore.
