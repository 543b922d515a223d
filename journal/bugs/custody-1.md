# custody-1: 1,024 leader changes of a shard made the next backup begin a new history

**Found by** a model testing the operator's tools.

**How it showed.** After 1,060 leader changes of one shard, the next backup was full and warned of lost rows. `export` without `--backup` exited 3, and a prune kept the earlier backup.

**Cause.** `ShardHistory` kept the latest 1,024 leaderships, and a forgotten one looks like a rollback.

**Fix.** From cluster version 9, a `TakeCut` entry marks its leadership, with one more byte in the stored value. A shard keeps 1,024 marked leaderships beside 1,024 others. It thus remembers all that it did before, and still only entries that it has applied, so `history.pml`, which forgets none, is unchanged.

**Rejected.** A higher limit only moves the threshold. Keeping the latest few cuts would let many attempts, or frequent backups to another repository, evict a base. Marks count leaderships, so all cuts of one leader take one.

**Tests.** `ShardHistoryTest.cutOutlastsAnyNumberOfElectionsFromVersion9` and `onlyTheOldestCutIsEvictedByLaterCuts`.

**Cost.** Up to twice the records for each shard. An eviction skips up to 1,024 of them.

**What remains.** A cut from below version 9 has no mark, and 1,024 later leaders that each take a cut still evict a marked one. The manual lists both.
