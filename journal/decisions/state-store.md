# Configuring RocksDB for checkpointed state

Replaced by [leveled-state-store.md](leveled-state-store.md). Commit dbdb1c3 has this design.

The state store has no write-ahead log ([checkpointed-state.md](checkpointed-state.md)), so a flush anywhere but in a
checkpoint would save rows that are ahead of the saved applied indexes.

## What can flush

Read from the callers of `SwitchMemtable` and `FlushMemTable` in RocksDB 11.9's source (the dependency is 11.8.1):

| Trigger | Prevented by |
|---|---|
| A full memtable | The largest `write_buffer_size`, 64 GiB |
| Range deletion count, scan triggers, a write buffer manager, WAL size | Off by default, or there is no WAL |
| Shutdown | `avoid_flush_during_shutdown` |
| Recovery from a background error, such as a full disk | A listener that refuses it |
| Manual compaction, ingestion, `GetLiveFiles` | Never called |

A manual flush switches the memtable in the caller's thread. In case a later version adds a trigger, a marker key is
clean only at a checkpoint, and a store that opens with it dirty is refused.

## Wrong guess: the error listener

A test that makes a flush fail hung for ever. RocksJava's enum lacks the reason that a flush without a WAL reports, so
it throws before it calls `onBackgroundError`. The store now polls the `rocksdb.background-errors` property. The same
exception still appears as one line in the log.

With a real cluster on a 4,000 MiB tmpfs that another file filled, the servers first refused writes, then stopped with
"No space left on device". After space was freed, all 1,501 acknowledged rows read back, with either log store.

## Compaction

One process wrote 6 million random 24-byte keys with 256-byte values and a checkpoint every 16 MiB, on a heavily loaded
32-core machine. Two runs with universal compaction:

| Write amplification | Put | Longest memtable switch | Get: miss, hit | Scan of about 3 rows | Empty scan that ends at 200,000 deleted keys |
|---|---|---|---|---|---|
| 3.3, 3.3 | 4.3, 3.7 µs | 8.7, 3.8 ms | 4.1, 4.7; 19, 18 µs | 114, 74 µs | 43, 41 µs |

The run with leveled compaction hit its 130 s timeout while the load average was above 200, so it shows nothing.
Universal compaction was chosen by reasoning: keys are hashes, so leveled compaction rewrites every level's overlap.
It costs space: deleted rows stay until enough later writes trigger a full compaction, so a drained, idle server keeps
them. A scan seeks in every sorted run, which is why it costs several gets.

Background writes are limited to 24 MiB/s plus four times the recent write rate, and unlimited from 16 level-0 files.
The effect of that pacing on log syncs was not measured by itself.
