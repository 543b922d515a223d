# A second replica confirms the changes of a copy

## Problem

[Scans are confirmed](copy-confirmation.md), but changes were not, because their records are "derived from the log". That holds only for a plain `SET`. Any other write depends on the replica's own row, and so do the
numbers of all later changes. [kernel-1](../bugs/kernel-1.md) and [kernel-3](../bugs/kernel-3.md) lost acknowledged writes that way. Users wait during the freeze, so the fix must not add a round trip to it.

## Options

Compared by reasoning; only the last was built. `changes.pml` has it, with a race for each of its three checks.

| Option | Verdict |
|---|---|
| Count every write as a change, whatever its result | Repairs the numbers, but not the values. It also sends the leader's unconfirmed row for every refused `SET NX`. |
| Confirm each batch of changes before it is sent | Adds a round trip to every batch, and to the freeze. A batch is not read as of one entry either. |
| Confirm one hash at the freeze, and nothing else | A wrong leader sends its values, and its right successor is then confirmed (`unverified-cursor`). |
| Have a new leader send all changes again | Misses a key that only its predecessor changed, and [never ends under frequent elections](../bugs/stalls-5.md). |
| **A running hash, in the cursor and both receipts, and confirmed beside `Prepare`** | Chosen |

## The design

- **The hash** covers the effect of each write other than `SET`, including no effect. So whether it exists, and after which entries it changes, follows from the log. A copy that has had only `SET`s needs no confirmation, and pays nothing.
- **The receipt waits, and `Prepare` does not.** The donor still reports `FROZEN` at once, because a new coordinator leader must learn of the freeze. A flag says that the line is no receipt yet.
- **All followers are asked,** and the first equal hash of another origin decides. As in a scan, a shard with one live replica goes on unconfirmed.
- **Both receipts have the hash.** Otherwise a right leader's receipt would commit the `Prepare` of a wrong one (`receipts-without-hash`).
- **A new leader needs its own hash as of the cursor's entry.** Replicas store one per entry while the copy sends changes, in a ring of 262,144 slots (8 MB at most, by count). A hold stores nothing, so it may last for any time.
  If the recipient accepts no batch for that many entries and the donor's leader then changes, the copy restarts.
- **A difference restarts the copy,** since the recipient may hold wrong values under unknown keys. It starts a pass of the scrub, and no dispute: a dispute over a reshard's range would refuse the reads of the whole shard.
- **The scan's first batch** takes the lowest count of changes among the leader and its two readers. A count that is too high would make a later leader skip changes.

## Cost

The donor's freeze in the simulator, in virtual time: a reshard of 64 rows under continuous `SET XX`, seeds 1 to 120. It was not measured on processes.

| Version | Median | Mean | Maximum | Confirmation after the recipient's receipt |
|---|---|---|---|---|
| No hash | 4.49 ms | 4.55 ms | 12.7 ms | |
| Followers are asked when the freeze is applied | 5.42 ms | 5.69 ms | 18.4 ms | 89 of 120 |
| They are also asked when it is proposed | 4.77 ms | 5.05 ms | 19.6 ms | 43 of 120 |

The first version assumed that one round trip within the donor is shorter than `Prepare`. But a follower collects entries for up to 40 ms, and had to read their rows first. It now does that while the freeze is being logged.
What remains is probably its read for the last writes before the freeze.

A frozen copy with such writes costs up to four messages for each follower. Each entry with such a write costs one more write to the store during a catch-up. If all followers apply slowly, the freeze lasts until the first has caught up.
