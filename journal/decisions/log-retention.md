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
