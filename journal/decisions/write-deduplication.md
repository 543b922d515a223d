# Write deduplication that travels with a chunk

## Problem

A router retries a write through shard failovers and moves. If the first attempt was applied, a second application can
overwrite a later write or flip the result of `SET NX`. The check must survive a move, use bounded memory, and not depend on
clocks. The options below were compared by reasoning; only the chosen one was built.

| Option | Why not |
|---|---|
| One stored record per write, expired by time | Two more store operations per write on three replicas, and expiry by time makes a promise depend on clocks. |
| Recent writers kept inside the row | A delete must leave a tombstone row for ever, and the hottest key takes about 4,000 writes a second, so "recent" is either short or large. |
| A timestamp on each write, checked against an eviction horizon | Safe under skew, but a client whose clock is minutes slow gets `UNKNOWN` for every write. |
| Per-session floors, all sent with every move | Correct, but each move carries every session that the donor ever saw: about 8 KB with 400 routers, at 5,000 moves a second. |

## Decision

Each attempt carries the session's **floor** (no lower sequence will be attempted again) and the highest **map version** that the
client has seen. A shard keeps, in memory, the floor and the results at or above it for each session. Normally that is one or two
records. `Prepare` carries only the records of the moving chunks, and no floors.

Floors need not travel because the recipient refuses an attempt whose map version is below the version at which it acquired the
chunk. An attempt that passes this check was sent after the commit, so its write was still unfinished after the commit. The floor
that prunes its record is declared only when the write has finished. So the record, if there is one, was still at the donor at the
freeze, and travelled. The cost is one more round trip for a client that has not seen that version, and the donor's hint carries it.

Above 4,096 sessions or 131,072 records a shard evicts its least recently used session, and stores only a floor above all of that
session's writes. Those floors do not travel. Instead the shard raises an `eviction_bound`, which does. A retry gets `UNKNOWN` if an
earlier attempt may have been applied, it began before the move, and it began below that bound. [session-floors.md](session-floors.md) bounds the floors themselves.

## Chains of `SET`s

A session's overlapping unconditional `SET`s of one key carry the sequence of the first, and so do their records. One that finds a later
record of its chain is answered OK and not applied: it was pending when the later one took effect, so it can be ordered just before it.
That record outlives it, because the floor cannot pass a pending sequence. A `SET` with a successor is sent as ambiguous, so the eviction
bound covers it. [write-path.md](write-path.md) has the reason.

## What it assumes

The transport does not duplicate a request. With duplication, one copy of an attempt can be refused while the other is applied, and
"this error means that the write was not applied" would be false. TCP does not duplicate, and the client never resends an attempt
under the same attempt number.
