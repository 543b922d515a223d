# A checksum travels with each row

## Problem

A block's checksum is computed when RocksDB writes the block. A row that changed before that, in the memory of a router, a leader or a store, was served, moved and backed up as if it were right.
In the simulator one changed row on a donor's leader became the value on all three recipients, and the scrub was clean afterwards. See [memory-1](../bugs/memory-1.md).

## What is summed

CRC-32C of the position, the key and the value, computed once by the router or Java client and never again: the leader checks it, the row stores that same number, and the reply carries it back.
A store key ends in the position and the key, so a reader sums two byte ranges that it already has, and no longer hashes the key to check its position. The row version is XORed in, so it is covered for free.

The leader checks a write as it joins its log entry, not on arrival, because it may wait in a queue for a second. Followers do not check when they apply. A follower cannot tell its own flip from one in the log:
skipping the write would make replicas differ silently, and refusing the entry would stop all three for good. The first read finds it instead, and an overwrite heals it.

## Telling a new value from an old one

An old value is arbitrary bytes, and no start may rewrite 100 TB. The options were compared by reasoning.

| Option | Verdict |
|---|---|
| A valid checksum identifies a new row | A damaged row would then be an old one, which defeats the check. One old row in 2^32 would also be truncated. |
| A flag for each chunk, set once the scrub has rewritten its rows | 9 bytes a row. But an old chunk's new writes have no checksum until then, and the rewrite is a full one. |
| Exports convert the rows, so that each moved extent is of one format | Old extents still need a marker, and table files could never travel as they are. |
| The marker of the [row versions](row-versions.md) | It exists only after the first backup, and already means a trailer without a checksum. |
| **A second random marker, of 8 bytes** | Chosen. The trailer has 16 bytes, as after a backup before. |

An old value ends in a marker with a chance of 2^-64, and then counts as damaged; it is truncated only if the checksum matches too.

The first sketch had a hole: one flipped bit *in the marker* makes a row an old one, whose value includes the trailer. Two rules close it. A shard that was created with checksums, and has taken no batch from one that was not,
accepts no value without a marker. In any other, half of a marker beside a valid checksum is damage. `RowFormatTest` flips every bit of a row under both.

## Who chooses the marker

Every replica must switch at the same log index, and old entries must keep their result, so it arrives in an entry.

| Option | Verdict |
|---|---|
| Each shard's leader | Moves merge the lists, so each shard would end with 10,000 markers. |
| A new action in the coordinator's log | One marker, but a new replicated state, and a rollback can lose it. |
| **Each coordinator leadership draws one, and logs nothing** | Chosen. Only a shard that owns chunks and has none adopts it, which happens at the creation or the upgrade. A shard that is added later takes its first donor's. |

The markers travel in every batch, not in `Prepare`, because `salvage` and a rebuild read staged rows before that.
Even that is too late for a rebuild's source that has just restarted: an ingested file outlives the entry that brought it. So that check requires no marker. It was found by reading.

## Cost

CPU time of the three servers of a local cluster together, without the JIT's threads, for values of 1,000 bytes. It includes the [confirmation](copy-confirmation.md) and the
[memory protection](memory-protection.md). The builds before and after ran alternately on a busy machine, whose noise is as large as the effect.

| Work | Before | After | Medians |
|---|---|---|---|
| A `SET` through RESP, in µs | 73, 77, 59 | 86, 79, 65 | +8% |
| A `GET`, in µs | 32.5, 32.7, 25.5 | 34.9, 31.3, 27.8 | -4%, so below the noise |
| A reshard of 450,000 rows (0.43 GiB), in seconds | 7.2, 9.6, 6.1 | 9.2, 7.2, 9.5 | +27%: from 17 to 21 s a GiB |

The reshard's figure includes the servers' idle work over 6 to 15 s. A scan alone, which is all that the confirmer does, took 1.5 s a GiB in the program of the memory protection.

A stored row grows by 16 bytes in a cluster that had never backed up to a repository, and not at all otherwise; 8 of them compress away. An operation and a `GET`'s reply grow by 6 bytes, and a row in a repository by 5.

## Not built

- Old rows get no checksum until they are overwritten or restored. The scrub could rewrite each range that it has found equal, at the price of writing all data once more.
  It would gain little: moves, backups and new replicas compare such rows, so only a read is unprotected. And all replicas would have to rewrite the same rows at the same log index, which makes a shard's writes wait for a read of the range.
- A row that is damaged on every replica stops them all, as a damaged block does. It takes a flip in the leader between its check and the serialization of the entry.

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/operating/scrub.md) has the outline.

The router or Java client computes a CRC-32C of each operation's position, key and value. A write stores it [with its row](../../runtime/storage/README.md#rows).

| Who checks | A mismatch |
|---|---|
| The shard's leader, just before it logs a write or starts a read | The attempt is refused and repeated. |
| Every reader of a stored row: `GET`, `SCAN`, the scrub, a move, a comparison, a backup, a snapshot | The row is not sent. The replica counts as damaged, and another one answers. |
| `salvage` | As for a damaged block |
| The router or client, in each reply | The request is repeated. |
| Whoever writes a row to a repository or reads it from there | The upload moves to another replica; a restore, `verify` or `export` fails. |

A changed *key* hides its row, so a `GET` has nothing to check. The store therefore verifies each write after handing it to RocksDB, and RocksDB verifies its memtables, cached blocks, new files and new filters.
If one of those checks fails, the files are still intact: the node exits, and is right again after its restart.

Rows that release 0.6.2 or an earlier one wrote have no checksum until they are overwritten or restored from a backup. Moves, backups and the scrub still compare them between replicas.
