# How long the Raft log is kept

## Problem

Release 0.2.0 kept 128 MiB or 120 s of log. At 20 MiB/s that is 6 s, so every reboot cost a snapshot of every shard. While a snapshot
ran, the leader kept its log without any limit, and a server that had been down for 20 s could fill a disk and never catch up.

## Options

| Option | Verdict |
|---|---|
| Larger constants | No constant suits both a 3 GiB and a 2 TiB disk, and a healthy group would pay for it too. |
| A byte budget for each group | The log store is shared, and frees its files oldest first. A group within its budget can hold any amount of the others' garbage. |
| A log store for each group | Loses the one fsync for all groups, which 75 replicas in a process need. Not built. |
| A window over the shared store, sized from the disk | Chosen. The space is bounded without rewriting anything, and the oldest entries go first, whichever group has them. |

The window is half of the space that rows could still use. It counts the log's own bytes as free, so it does not oscillate, and it
reaches zero when the rows reach the store's reserve. A member that is absent and already behind the log holds nothing.

## No budget passes the quorum's flush

The first design let the budget release anything that the replica itself had flushed. But a replica without state acknowledges
entries ([rebuild-by-tables.md](rebuild-by-tables.md)). So with one voter rebuilding, the second could fall behind the log and discard its
state too, and then one lost disk loses the shard. Forbidding a second rebuild would block for ever behind a dead replica.
Keeping whatever no quorum has flushed needs no exclusion: whoever is behind a log knows that a majority has a later state.
`budget-passes-quorum` and `missing-state-counts-as-flush` in `rebuild.pml` show the loss. Flow control bounds what the rule keeps.

## The segmented log with gigabytes

- **Relocation** copied the oldest segment's live entries once half of the log was garbage, which would rewrite a retained log again and again.
  It now needs seven bytes of garbage for each live one, and returns to one for one only above the budget. Its reads left the event loop.
- **Memory** is 20 bytes an entry. A sparse index would be smaller, but would make every read scan. A cap of 2 million entries was simpler;
  that is over an hour of a server's writes in the 400-server archive, even with one write in each entry.
- **Start.** A summary of each segment is written in the background once it is six segments old, so a healthy node writes none.
  Building it in the writer would have doubled the checksums of every commit.

Opening 3,018 MiB in 2.07 million entries, with the files evicted from the page cache, alternately, on a busy machine:

| | Time, s | Heap afterwards |
|---|---|---|
| Reading the segments | 6.7, 4.8, 5.7 | 95 MiB, while summaries are being written |
| Reading 64 MiB of summaries | 1.8, 1.5, 1.3 | 47 MiB |

The cost: damage inside a summarized segment is found when the entry is read, and no longer at the start.

## On real processes

Three servers on one busy machine, each with its own tmpfs, 3 shards, 2 GiB of incompressible 4 KiB rows, and 20 MiB/s of uniform overwrites
throughout. One run each, so the times are only indications. Afterwards all 524,288 rows were read and compared, with each server leading one shard.

| Disk | Fault | Largest log | From the end of the fault until healthy | Snapshots |
|---|---|---|---|---|
| 7 GiB | `kill -9`, down for 20 s | 472 MiB | 7 s | 0 |
| 16 GiB | `kill -9`, down for 150 s | 3,162 MiB | 10 s | 0 |
| 7 GiB | Another file fills the disk for 20 s | 432 MiB | 5 s, without a restart | 0 |

No row was wrong. The logs were back at 128 to 160 MiB, free files included, within 20 s.

## What went wrong

- Asynchronous reads removed an accidental failure detector. A leader whose disk hung used to block in a read, fall silent and be replaced. Now it
  stayed alive, unable to send the entries that a handover needs. An existing test caught it. A read that takes 4 s makes the leader resign.
- Promotion waited only for the log. With table files outside the log, a learner can have an entry and lack its file, so each change now waits until
  the previous one is applied.

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/internals/consensus.md) has the outline.

### Batches and flushes

The Raft log is the only write-ahead log: the [state store](../../docs/internals/storage.md) has none of its own. Each atomic batch of the store holds rows together with the state machines' changed metadata and
applied indexes. Whichever prefix of the batches survives a crash is therefore a consistent state, and a restart replays the log from there. A batch ends after 4 MiB, and on a server
also after 200 ms. A **flush** makes the batches durable, which only shortens the replay and lets the log be discarded.

Applying pauses while the store's write queue is full. A state machine may also pause its own group, as a shard does while it reads its disk. A state with a
[gap](../../docs/internals/copies.md#table-files) counts as flushed only up to that gap.

| `RaftLimits` | Default | Meaning |
|---|---|---|
| `flushBytes` | 64 MiB, at most 1/64 of the disk | Applied bytes that start a flush. |
| `flushIntervalMs` | 15 s | The longest time between flushes while anything changes. After a start it begins at 1.5 s and doubles. |
| `retainedLogBytes` | 64 GiB | The upper limit of the log budget. |
| `backlogBytes` | 128 MiB, at most 1/32 of the disk | Unapplied entries that one replica may hold. The log budget raises it. |
| `cacheBytes` | 32 MiB | Entries in memory. Others are read from the log store, on its own thread. |
| `windowBytes` | 4 MiB | Unacknowledged entries for each follower. |
| `tableBytes` | 64 MiB, at most 1/256 of the disk | Keys and values in one file of a snapshot. |

### Log retention

A replica that returns after a reboot catches up cheaply if the others still have the entries that it missed, and otherwise needs a [snapshot](../../docs/internals/consensus.md#snapshots).
So the log is kept for as long as the disk allows.

Members report what they have flushed, and the leader tells the followers. Every replica discards the entries that all members have flushed, so a healthy group's log is short.
For a member that lags or is down, they keep entries within the **log budget**, which all groups of a process share. It is the least of a quarter of the disk, half of
the space that rows could still use above the store's reserve, and 2 million entries.

| Entries that are needed by | Are kept |
|---|---|
| No member, or only an absent one that is already behind the log | Until they are flushed here |
| An absent member, or one whose backlog is full | While they are among the newest bytes of the log store that fit the budget |
| Another member | For two `flushBytes` more, unless the disk is nearly full |
| A majority of the voters | Always |

The last rule keeps a majority from needing snapshots at once. Flow control bounds it: a follower whose backlog is full gets no
more entries, and if the quorum needs that follower, the leader refuses proposals.

On a disk that is completely full, the log's syncs wait. The node counts as having a hung disk, and goes on when space returns. After the repair timeout its replicas are rebuilt elsewhere.
