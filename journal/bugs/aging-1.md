# aging-1: the manual's rolling restart made a long backup fail

**Found by** a model testing long-lived clusters. The simulator's long jobs then found the same loss by replica moves, at seed 23182.

**How it showed.** Servers restarted one at a time, each after `node can-restart` had exited 0. After every second restart the backup took a new cut and discarded its uploads, and after the sixth it failed.

**Cause.** A replica pins its cut only in memory, and each page needs two replicas. So two restarts or moves among a shard's replicas lose the cut, however far apart they are.

**Fix.** Each server's heartbeat lists its pinned cuts, so any leader knows them. `PendingCuts` tells whether some servers hold one of the last two of a shard that is not uploaded yet.
`node can-restart` then refuses, and optional replica moves and those of a `node remove` wait. Repairs do not wait.

**Tests.** Both tests of `PendingCutTest`, which lose the cut without the fix.

**Cost.** A rolling restart can wait for as long as the backup's uploads take, and without limit for a paused backup. The reply names the job.

**Still open.** Two crashes among one shard's replicas still lose the cut, as does a move of two replicas that began before it. Servers of 0.7.0 report no cuts, so the restarts of that upgrade are not protected.
`CrashedCutTest` shows the two crashes, and is expected to fail. A fix must keep the cut on disk, which the option below would.

**Rejected,** by reading: a checkpoint of each cut, as a rebuild's source has. It must be made at the cut, because RocksDB cannot checkpoint an older snapshot. Each one flushes the memtable on the writer thread, and a server has 30 or more replicas.
Every backup would so add that many files to level 0 while writes are paused, and the write throttle begins at 16.
