# Bounding the floors of evicted sessions

## Problem

A shard keeps the records of 4,096 sessions, and of an evicted one only a floor ([write-deduplication.md](write-deduplication.md)). Floors were stored
and never deleted, so a client that starts for each job left one on every shard that it wrote to. Once there was any, each session's first write also
had to read the store.

A floor may go only if every attempt that it would have refused is still refused. There are two kinds: a retry, which says that it is ambiguous, and a
delayed first attempt, which does not.

## Options

Only the last was built; the others were compared by reasoning.

| Option | Why not |
|---|---|
| Expire floors by time | A promise would depend on clocks. |
| Let the [late write guard](abandoned-writes.md) supply the proof | It shows that the caller still waits, not that no other attempt was applied. A delayed first attempt that its paused client then confirms passes it. Treating confirmed attempts as ambiguous fails every session's first write, which always needs a confirmation. |
| One shared floor, and clients that jump their sequence past it | Chains, the client's floor and the guard all rely on sequences being in the order in which writes began. |
| The map version as the bound, as for moves | It does not advance in a balanced cluster. |
| An epoch for each floor, dropping the oldest first | A session that returns needs a lower bound of its own too. More state, to avoid a rare retry. |
| **Chosen:** one epoch for the shard, and all floors dropped together | |

## The argument

A write carries an epoch: the highest `min_epoch` that its client has seen from any shard. A shard remembers the highest epoch of any write. When it has
more than 16,384 floors it drops them all, and sets `min_epoch` above that epoch. A write below `min_epoch` is refused, unless a record answers it.

- A client raises a write's epoch only while no attempt of it may have been applied. So every attempt has an epoch at or below that of the attempt that
  was applied, and all are refused once its floor is gone.
- A `SET` with a successor in its chain keeps its epoch too, which is then at or below the successor's. It retries until the successor supersedes it.
- `Prepare` carries the donor's highest epoch. The first design left it out, because the eviction bound seemed to cover imported records. It does not
  cover one that was pruned, and the write that prunes it can have a lower epoch.
- Log entries of data directory 2 have epoch 0. Floors are dropped only after a write with an epoch, so those entries replay with every floor, whichever
  index a replica had reached. No client of that version can connect afterwards.

The floors fit in about 512 KiB a replica, so they are all in memory, and no `SET` reads the store.

## Costs

They begin when a shard has seen about 20,000 sessions, and were not measured.

- A new client's first write is refused once, which costs a log entry and a round trip. So is each client's first write after a drop.
- If that very attempt gets no reply, as in a failover, the write ends `UNKNOWN`, where it would have been retried to a result.

## Evidence

`SessionFloorsTest` and `ExactlyOnceTest` script each point above. The simulator limits the floors to 2 in the seeds that keep one session.
With a client that raises the epoch of ambiguous writes too, seed 26 had no linearization.
