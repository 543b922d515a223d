# State is durable only at checkpoints

Replaced by [leveled-state-store.md](leveled-state-store.md). Commit dbdb1c3 has this design.

## Problem

A shard write changes a row, a deduplication record, a session floor, a chunk digest, the shard's byte count and the applied
index. Storing each atomically with the row makes about six store operations per write, on three replicas, at 60,000 writes a second.
The options were compared by counting operations; only the chosen one was built.

| Option | Store writes per user write | Why not |
|---|---|---|
| An atomic RocksDB batch per entry, with its write-ahead log | about 6 | Every byte is logged twice, because the Raft log is already a write-ahead log. |
| The same without the write-ahead log | about 6 | Reads within a batch need an overlay of the pending writes. |
| Rows eagerly, the rest lazily, RocksDB flushing when it likes | 1 | Wrong: replaying `SET NX` over rows from its own future gives another result. |
| Rows eagerly, the rest at checkpoints, RocksDB flushing **only** at checkpoints | 1 | Chosen. |

## Decision

State machines keep their small, hot state in memory. A checkpoint writes that state and the applied indexes, and switches the
memtable in the same turn of the event loop. After a crash the store is exactly one checkpoint, and the Raft log replays the rest.

The price is a rule that RocksDB does not enforce: nothing else may flush. The store therefore keeps a marker that shows at open
whether any other flush happened. A second price is that the event loop serializes the dirty in-memory state at each checkpoint,
so that state is paged (64 chunk digests a page) and ownership extents are written through.
