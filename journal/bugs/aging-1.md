# aging-1: the manual's rolling restart made a long backup fail

**Found by** a model testing long-lived clusters. The simulator's long jobs then found the same loss by replica moves, at seed 23182.

**How it showed.** Servers restarted one at a time, each after `node can-restart` had exited 0. After every second restart the backup took a new cut and discarded its uploads, and after the sixth it failed.

**Cause.** A replica pins its cut only in memory, and each page needs two replicas. So two restarts or moves among a shard's replicas lose the cut, however far apart they are.

**Fix.** Each server's heartbeat lists its pinned cuts, so any leader knows them. `PendingCuts` tells whether some servers hold one of the last two of a shard that is not uploaded yet.
`node can-restart` then refuses, and optional replica moves and those of a `node remove` wait. Repairs do not wait.

**Tests.** Both tests of `PendingCutTest`, which lose the cut without the fix.

**Cost.** A rolling restart can wait for as long as the backup's uploads take, and without limit for a paused backup. The reply names the job.

**Second fix: the cut survives crashes.** Two crashes among one shard's replicas still lost the cut, however far apart. A replica now saves a cut that is still pinned after 60 s as two checkpoints, of its rows and its delete records,
and pins it again at its next start. Their label has the shard's extents and row format at the cut. It needs cluster version 9, because 0.7.0 would take that label for a rebuild's.

RocksDB cannot checkpoint an older snapshot, and the first analysis concluded that a checkpoint must be made at the cut. That was a wrong guess. `SnapshotRenewer` already moves a view onto the present files, and keeps the rows that differ.
`ViewCheckpoints` renews the view at the instant of the hard links, and writes those differences into the checkpoint.

| Option | Verdict |
|---|---|
| A checkpoint at the cut | Rejected, by reading. Each needs a flush while writes are paused, a server has 30 replicas, and the write throttle begins at 16 files in level 0. Every attempt of every backup would pay. |
| The same, with one flush at the first write after the pause | Rejected, by reading. Followers apply the cut only just before that write, so most replicas would still need their own flush. |
| Let the last holder upload without a confirmation | The backup would not count as intact, and a third crash would still lose it. |
| **A later checkpoint of the view** | Chosen. Backups that end within a minute pay nothing, and all cuts of a server share two flushes. |

A resumed cut never confirms that no write has followed it, and every later `TakeCut` of its id replaces it.

**Tests.** `CrashedCutTest` crashes all three replicas, for a full and an incremental backup, and checks the rows. `ViewCheckpointsTest` compares a saved snapshot with the original after overwrites, range deletions and ingestions.
On three real servers with 12 shards, a paused backup got 68 s of overwrites and deletes, and then each server was killed in turn. It ended with its first cut, its export equalled the 20,000 rows of that cut, and no checkpoint was left (one run).

**Cost.** The links keep files that compaction has replaced. As for rebuilds, the store deletes checkpoints that would take a third of its spare space, and makes none on a disk that is short of it. The cut is then only in memory again.
The writer thread waits for one small flush, and lists the store's files once for each checkpoint. Neither was measured on a large store.

**Third fix: a lost cut is found at once.** Two crashes in a cut's first minute were thought to cost only that minute. But the leader learnt of the loss only when that shard's upload began, which can be hours later, and then discarded all uploads.
`LostCutDetector` now compares the queued shards with the heartbeats, 256 shards a second. If too few replicas list the cut, it asks the others, because one that has yet to apply the cut does not list it either. Their refusals make the job take a new cut.
It needs cluster version 9, and a leadership of over 2 s.

To save every cut at once was built and rejected. Three servers with 30 shards and 20 MB took five full backups under about 300 writes a second, on an overloaded machine, in alternating runs:

| The cut is saved | CPU time of the servers | Bytes that they wrote |
|---|---|---|
| After 60 s, so never | 21.4, 22.2, 21.8 s | 246, 281, 273 MB |
| At the next tick | 48.1, 42.1, 48.4 s | 341, 307, 319 MB |

Every backup would pay that, and a crash before the checkpoint is complete would still lose the cut.

**Tests.** In `LostCutTest`, two servers that share only queued shards crash, or lose their disks. The backup takes a new cut and is exact, and after the crashes it ends within a minute. Without the fix it went on with its first cut for the 120 s of the observation.

**Open: two rebuilt replicas lose the cut,** however old it is. A rebuilt replica has only the present rows, so one holder is left. Its upload would be unconfirmed, and the backup not intact. The job prefers a new cut, which costs all uploads so far.
`LostCutTest.backupKeepsItsUploadsIfTwoReplicasOfAShardAreRebuilt` is expected to fail. A fix would have to send the saved cut with the rebuild, after a second replica has confirmed it. That was not built.

**Limits.** `node can-restart` still waits, because a heartbeat does not say whether a cut is saved. Servers of 0.7.0 report no cuts, so the restarts of that upgrade are not protected.
