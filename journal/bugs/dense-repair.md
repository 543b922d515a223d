# A server with hundreds of small replicas was repaired at one replica a second

**Found by** a model testing the system's limits. Four minutes after a server with 1,000 replicas of 0.3 MiB had died, 187 were rebuilt, and `status` blamed the disk.

**Trace.** Six servers had 600 replicas of 0.25 MiB each, under 500 writes a second. A rebuild took either 0.2 s or 2 to 7 s. RocksDB's log showed why:

- A rebuild flushes its source's store once and its own twice, and each flush adds a file to level 0.
- Ten such files start a compaction. It rewrote 1,844 small files, three for each replica, in about 4.5 s.
- Meanwhile the writer holds each ingestion back for up to 2 s, and the flushes of other rebuilds wait behind it.

A server took four new replicas at a time, so few rebuilds shared a flush. And 8 of the 20 changes in progress were optional moves: a plan whose repairs all had to wait for their turn counted as one without repairs. Their flushes delayed the repairs' sources.

**Fix.** For replicas of up to 8 MiB, a server takes one new replica for each 32 that it has, at least 4 and at most 32. The limits of the snapshots' senders and receivers grow likewise. No optional move begins while a repair is queued.

| Replicas rebuilt 41 s after the kill, with a repair timeout of 3 s | Runs |
|---|---|
| Before | 61, 54, 65 |
| After | 258, 203, 223 |

The runs alternated. The 8 cores were reserved, and the disk was shared with other work. The two changes were not timed apart. No write failed.

**Wrong guess.** That the compaction was slow because small files did not count as ingestion, which lifts its rate limit. Lifting it gave 69. The time goes to the number of files, not to their bytes.

**Tests.** `DenseRepairTest`, whose two cases of the fix fail without it. No test covers the limits of the senders and receivers.

**Cost.** A server with fewer than 160 replicas keeps its limits. A repair that cannot advance now also blocks optional moves, if further repairs wait behind it.

**What stands in the way.** Ingestions still wait for those compactions. Writing a small snapshot through the memtable, or flushing less, would avoid that.
