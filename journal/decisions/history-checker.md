# Checking 20 million operations

## Problem

A five-minute run at 60,000 writes/s records 20 million operations. Under Zipf(0.99) the hottest of a million keys takes
6.5% of them, and a stall of half a second leaves 2,000 of its writes concurrent. The same checker must also be cheap
on the simulator's histories of a few hundred operations, with `NX`, `XX`, `DEL` and `EXISTS`.

## Options for linearizability

| Option | Result |
|---|---|
| A general search (Wing, Gong and Lowe) for every key | Not built for the hot key. By reasoning it is exponential in the concurrency when a history is wrong, which is when it matters. |
| The zone test of Gibbons and Korach for every key | O(n log n), but it needs each read to name one write. "Absent" after a `DEL` does not. |
| Both, chosen per key | Chosen. Keys with only `SET` and `GET` get the zone test. The others get the zone test and then a search. |

The load generator sends conditional writes and deletes only to one key in each chunk, at most two at a time from one
thread, so the search stays small. It aims them at moving chunks, where a write applied twice is most likely.

An `UNKNOWN` write never completes, so a plain search doubles with each one. Three rules avoid that: an enabled read is
taken at once; a value is not replaced while a read of it remains; and values that nobody read are one state, so of
equivalent writes only the one with the earliest deadline is tried. A test compares the result with an exhaustive
search on 60,000 random histories, half of them altered. A search that exceeds 20 million states is a violation, not a
pass.

Measured on one thread with a 1.5 GB heap, on a busy 32-core machine: 20 million operations on a million keys, 1.3
million of them on the hottest, with periodic 300 ms stalls, in 14.2 s. Operations take 32 bytes each in `long[]` blocks.

## Snapshots and final reads are reads

A snapshot becomes one read of every key in the ranges that it claims, including keys for which it has no row. So one
algorithm finds missing, stale and future rows. When a key fails, it is checked again without the snapshot reads and then
without the final reads, which tells a broken promise 6 from a lost write (4) and from a wrong read (7).

## Ownership digests

Each stop reads all 400 shards twice. Keeping those ranges would cost more than the operations. A set of positions is
reduced to the sum of `hash(end + 1) - hash(start)` over its ranges. Adjacent ranges telescope, so the digest does not
depend on where ranges are split, and the replay updates two shards' digests in constant time for each change.
