# Rows on which the replicas differ are not served

## Problem

When replicas differed without a majority, the scrub counted a conflict and went on. All of them kept serving, so the same `GET` gave different answers after each election, and a move or a backup made one of them final.

## Decision

The scrub's replicated progress lists **disputes**: ranges in which replicas have differed. A pass and a copy's mismatch both only add one, and one loop resolves them. It replaces the pass's second step at its own cursor and its two counters.

| State | Reads | Next |
|---|---|---|
| Decidable | Served | A step saves the rows, and outvotes. |
| Suspected | Retried by the client | The same, or the range becomes undecided. |
| Repairing | Served | A step after the rebuild removes it. |
| Undecided | Refused | A step every 5 s removes it once the replicas are equal. |

The first version blocked every difference until its verdict. A verdict needs all voters, so one flipped bit on a follower and one dead server would have blocked 32 MiB for no reason. Hence the first state.

Checksums decide without a majority: if all replicas without a damaged row agree, they are right, even if that is one of three. Such a verdict does not wait for saved rows either, since a read would discard that replica as well.

| Option for an undecided range | Verdict |
|---|---|
| Serve the leader's rows | The bug |
| Stop the shard | 280 GiB unavailable for one row |
| **Refuse the step's range** | Chosen: 32 MiB at most. Plain `SET` and `DEL` pass, because they are the remedy. |
| Narrow it to the differing keys, by hashes of buckets | Less is refused, at a larger digest or more rounds. Not built. |

The price is that one undecided range fails its shard's backups until an operator acts. A backup that picks one side would be wrong with exit 0.

## Details that needed care

- A replica that lacks rows reads further, so a saving step may end at different rows. It then only shortens the range, because the files would not hold the row that an outvoted replica loses.
- A pass now logs its beginning. Otherwise a dispute that ended between its first step and that step's result looked like the end of a clean pass, and made a rebuilt replica independent.
- The list has 32 ranges, since every report carries it. Beyond that the closest undecided ones are merged, and later steps cut off whatever is equal.
- A shard that an earlier release left with a conflict begins a pass at once.
