# Check of the log, the row cache and backpressure

A model that did not write [one flush](one-flush.md), the [row cache](row-cache.md) or [backpressure](backpressure.md) read their code, ran them on real processes, and reviewed the replaced tests.
It found no lost commit, stale read or undone write. It found [one start that waited for space](../bugs/conversion-on-a-full-disk.md), which is fixed.

## Real processes

Each procedure ran once, on two cores of a busy machine. The clients recorded every reply.

| Promise | Procedure | Result |
|---|---|---|
| No acknowledged write is lost. | One server with one replica and segments of 8 MiB, under writes of 10 bytes to 40 kB. `kill -9` of 0.6.2, the upgrade, and ten more kills under load across 11 rotations. Four starts were killed too. | 21,421 acknowledged writes. All 900 rows were right in each of 11 checks. |
| A node starts on a full disk. | The same upgrade with 6.5 MB in the newest segment, and 1 MiB free | It waited for space. After the fix it started, and all 888 rows were right. |
| No read is stale. | 2,000 cached keys, present and absent, on three servers. Six imports, three reshards with writes between them, and `SIGSTOP` of each server during writes and an import. | 0 of 68,000 reads |
| | Two leaders with warm caches were paused until they fell behind the log. They rebuilt three shards each without a restart, and led again. Then a restore into a cluster that had read the keys as absent. | 0 of 24,000 reads |
| An abandoned write undoes no later one. | 40 connections kept 16,000 writes in flight on one router. 103 pipelines of 100 to 8,000 `SET`s were closed, half-closed, or closed during a `SIGSTOP` of it. Another router then wrote some of their keys. | 0 of 2,163 later writes were undone. Of 2,060 other sampled keys, 1,933 had the abandoned value, so the pipelines did run. The 40 connections got 546,800 replies and no error. |

The cache's reads followed each step. Races with reader threads were only read, and are covered by `RowCacheTest`. Not run: a device that tears pages, TLS, a slow link, an overloaded Java client, and the black-box scenarios.

## Replaced tests

| File | Verdict |
|---|---|
| `PowerFailureTest` | Weaker, and restored. The interrupted write of the marker had no successor. Three more seeds now destroy the slot that follows the sync, and the pages that a recovery writes. They fail if the recovery overwrites the other slot, as two of the three old seeds do. |
| `ReplacedStoresTest` | Weaker, and restored. It read records behind damage only in the layout of 0.6.2, and now does in both. |
| `SyncOrderTest` | As strict for the new design. The three deleted tests checked a rewrite that a direct read replaced, and `StoreReplacementTest` fails buffered reads. But nothing checked that Raft requests the second sync, which every commit used to have. `LogSyncerTest` now does, and fails if the limit is two voters. |
| `SegmentedLogStoreTest`, `SegmentFiles` | As strict. The tests that convert to 0.6.2 cover code that only such logs reach. Slots have their own tests of flipped bits, truncation and missing files. |
| `StoreReplacementTest`, `disks.py` | As strict: only offsets moved. |
| `CloseDetectorTest`, `RespConnectionTest` | As strict: the setup fills the new reserve, and the assertions are unchanged. |
| `overload.py` | Weaker, and not restored. A router now slows its clients, so `OVERLOADED` cannot be required. But "shed or slowed" also holds if the load generator is too slow to overload it. |

## A test that failed under load

`RocksStateStoreTest.ingestedTableIsLinkedAndStaysWhenSnapshotsAreReleased` held a snapshot of rows that it overwrote. After 200 ms the snapshot was renewed, and its preserved rows made a file of level 0 span the ingested one.
With added delays it failed in 2 of 2 runs, and without them in 0 of 4. Its snapshot now covers rows that do not change. It passes with a snapshot of 3 s, and still fails without `bottommost_file_compaction_delay`.
