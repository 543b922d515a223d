# Chunk splits

## Problem

The chunk count was fixed at 128 for each initial shard. A default cluster of 9 shards that grows to 100 TiB would have chunks of 89 GiB, so each
move would be that large. A chunk with 50,000 writes a second was listed, but could only move whole.

A chunk's index is its position times the count, divided by 2^64. That index is in the map, rules, history, routes, extents, copies, write records,
size samples, snapshot headers and backup layers. Rows, changed keys, delete records and cursors are keyed by position.

## Options

Only the third was built. The others were rejected by reading the code, so they have no timings.

| Option | For | Against |
|---|---|---|
| Split single chunks at any position, as CockroachDB and TiKV do | A hot chunk costs one more chunk. | Every structure above changes, and three stored formats. A route lookup becomes a search among 1.8 million bounds instead of a multiplication and an array read. |
| Fix the indexes at 2^26 and make a chunk a run of them | No renumbering later. | The map and the route pages are arrays by index, so they become trees too, and all stored indexes still need one conversion. |
| **Double the count** | The lookup and the write path stay as they are. Bounds nest exactly, for any count. | Load doubles every chunk. Chunks never merge. |

Stores that order their keys need the first, because ranges grow unevenly. Hashed chunks grow together, and would all split within hours anyway.
Under hashing a hot chunk is one key or tag, which nothing divides, or a collision of hot keys, which is likely only while chunks are few and doubling is cheap.
So load may raise the count to 1,024 a shard, and no further. At our user's 4,500 a shard, load causes no split.

## Moves in flight

| Option | Verdict |
|---|---|
| Renumber open copies | The donor and the recipient apply the split at different times, so samples and write records would cross between counts. |
| Open no moves until all have ended | Adds a waiting state, in which a slow move blocks drains and the shedding of a full disk. |
| **Abort undecided moves in the same action** | Loses the bytes in flight, once each time the data doubles. No copy ever sees two counts. |

A reshard may hold days of work, so it bars the split instead. So does a committed move that is not closed.
A stop does not wait for shards to apply a split, because a dead shard would then block every stop. Readers scale a lagging shard's ranges instead.

`split.pml` has six switches, one for each of these rules and for the write records, and Spin finds a counterexample for each. The model was written before the code, but it first
compiled only after the simulator had run. It changed nothing in the design.

## Chunk sizes

This was the hard part. A sample's entry has a hash of its key that is independent of the position, so it cannot be assigned to a half.

| Option | Verdict |
|---|---|
| Give each half every entry at half weight | Deleting all rows leaves half of the bytes counted. |
| Give each half a constant and an empty sample | Overwrites count twice, which could cause the next split. |
| Give each half every entry, and an offset that makes it begin at half | The shard's total stays exact and follows writes without bias. But a large tag is counted half in an empty chunk for ever. |
| Read the rows while applying the entry | Stalls a shard for 280 GiB. |
| **The offset, and then the leader reads each chunk and logs a new sample** | One paced read of the data for each doubling. |

The entry also carries the inherited sample as of the read, and applying it replays the difference. So writes in between count as far as the inherited sample saw them.

## Backups

Scaling older layers in the reader would have changed the repository's format, and a full backup after each split would cost our user 110 TiB.
Instead the first backup after a split writes renumbered copies of its base's layer files, which name the same parts. Version 0.4.0 verifies such a backup.

## Wrong guesses

- The existing move of hot chunks was expected to finish the job. In the simulator the half moved, and within seconds the balancer evened out the bytes by
  moving **that same chunk back**. Separated chunks are now pinned for 10 minutes, in the leader's memory.
- On real processes a replica repair delayed that move, and the chunks split again for nothing. Load now counts only while hot chunks may move.

## Runs

On a busy machine, so the latencies are no results.

Version 0.4.0 wrote 1.2 GiB into 6 chunks on 6 servers, and took a backup. This version opened it under a hold. One server was killed, and clients sent 12,600 writes a second to 256 keys within 1/24 of the positions.

| Time after `start` | Chunks | Largest | Busiest shard, writes a second |
|---|---|---|---|
| Before | 6 | 224 MiB | 12,600 |
| 2 s | 24 | 60 MiB | 12,600 |
| 40 s | 48 | 30 MiB | 12,500 |
| 100 s | 96 | 15 MiB | 3,500 |
| 130 s | 192 | 7.5 MiB | Not recorded |

None of 2.1 million writes failed, and every row read back right. The slowest pipeline of 64 writes took 70 ms, and one took 68 ms before any split.
The next backup was incremental, with 256 changes in 2.7 KiB. The last split was marginal: the busiest shard was near 1.75 times the mean.

Before 0.7.0, applying a split of 1.8 million chunks on 400 shards, in three alternating runs on the same busy machine. Saving the map took another 20 to 114 ms.

| The shards' bitmaps are rebuilt | Contiguous owners, cold code | Random owners, warm code |
|---|---|---|
| **From the runs of the map** | 59, 65, 66 ms | 174, 153, 205 ms; once 371 |
| From their former members | 222, 245, 209 ms | 73, 105, 93 ms |

Neither wins both, and either could cost the leader its term. Since 0.7.0 a split only doubles the array of owners. A shard's bitmap is scaled at its first use, and the stored pages
stay as a lower layer, which later pages override. The layers together take at most twice the space of the last.
With random owners the split and its saving took 32, 11 and 8 ms in one new process, and the first use of a bitmap 1 to 5 ms.
A read-only view with the new map built on another thread was rejected by reasoning: a follower cannot delay the next commit until that thread ends.

## Checks

Simulator seeds 1 to 7,000 pass, of which every second requests splits. Spin accepts the traces of 300 seeds. The black-box scenario `dense-split` passed with seeds 1 and 2.

| Planted bug | Caught by |
|---|---|
| Copies outlive a split | Seed 2 |
| The history ignores splits | Seed 2 |
| A write record follows only the first half | `SplitTest`, but **none of 400 seeds**: it needs a retry that spans a split and then a move |

## A wrong answer that 7,000 seeds missed

Two of 100,000 seeds (858606 and 869132 at 5c395862) read a row as absent. The read had kept its chunk's index while it waited for the store. Meanwhile the chunk moved away and all chunks split,
so that index named a chunk that the shard still owned. The index is now computed again when the read ends. Two fault runs on real machines had passed with this fault.

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/concepts/splits.md) has the outline.

### When

| Cause | Condition | Limit |
|---|---|---|
| Size | The mean chunk exceeds the split size, 96 MiB by default. It repeats until that is no longer so. | 16,777,216 chunks |
| Load | For 15 s, with no balancer move in flight, a quarter of a [hot shard's](../../docs/concepts/placement.md#hot-and-large-chunks) operations lie in its hottest chunk but outside that chunk's busiest eighth. | 1,024 chunks for each active shard |

One key or `{tag}` has one position, so no split divides its size or its load, and its load causes none.

A split waits for a daily window, for the release of all holds, for the end of every reshard (a paused one too) and of a restore, and until
both shards of each committed move have applied it. While a split for size waits, `status` names the reason and does not say that the cluster is balanced.

### Effects

| Part | Effect |
|---|---|
| Moves of the balancer and of drains | Undecided ones are aborted, and kept copies are dropped. Both continue with the halves. A drain's `chunks_total` grows. |
| Rules, history, scan cursors | None: they name positions. |
| Coordinators | Each renumbers the whole map in one step, during which it answers nothing. That time grows with the chunk count. |
| Shards | Each learns the count from its next directive. One that is unavailable delays no split, and catches up later. |
| Routers and Java clients | They keep their routes, and learn the count from a redirect, a route page or the topology. The cluster file keeps the initial count. |
| Retried writes | The record of a write from before the split travels with either half. |
| Snapshots and backups | All parts have the count of their stop, also if a shard has yet to apply the split. The next backup is still incremental. |
| Chunk sizes | Each half is taken to have half of the bytes. Each shard's leader then reads its rows once, under the [pacer](../../docs/internals/transfers.md#the-pacer), and logs the real sizes. Like the scrub, that read goes on under a hold. |

A program that stores chunk indexes must store the count with them. `ShardfenceClient.readOwnership` returns both, and the HTTP API names chunks by position.
