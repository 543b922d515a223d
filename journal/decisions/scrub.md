# The scrub, and what a replica does about damage

## Problem

An archive's rows are written once and may not be read for years. Nothing read them, so damage could accumulate on all three replicas unseen, and
nothing compared replicas, so a row that was wrong under a valid checksum (bad memory, a defect) stayed wrong. A checksum failure stopped the whole server,
and the remedy was to empty its disk: 840 GiB of copying for one block.

## Comparing

| Option | Verdict |
|---|---|
| Each replica only verifies its files' checksums | Needs no protocol, but misses every difference between replicas. |
| A digest that each write updates | A write would have to read the row that it replaces, and the digest says nothing of what is on the disk. |
| Digest a whole shard at one log entry | The storage snapshot would pin overwritten rows for hours, and a restart would lose the work. |
| **Digest a step of 32 MiB at a log entry** | Chosen. A snapshot lives for well under a second on an idle disk, and the cursor is replicated. |

A step was first going to be a run of chunks chosen by their estimated sizes. But one `{tag}` can make a chunk of any size. A step is therefore a number of
pages from a row cursor, and the cursor at which it ends is part of the digest. The page size is in the entry.

Digests travel as messages that the leader polls for, not as entries: a lost message or a restart then needs no timeout, only "abandoned".

## Acting on a difference

The first plan had the leader tell the differing replica to rebuild. A request for a rebuild lives in memory, so a restart before the snapshot's offer
would have put the wrong rows back in service for a week. Now the verdict is a log entry that the outvoted replica refuses to apply. That is durable without
a new record, because each restart meets the entry again, and any snapshot that it accepts lies after it.

The first version named one replica in each verdict, so that two would never discard their states together. A test with two equally wrong replicas of five
showed the mistake: the first took its snapshot from the second, which was the leader, and it took four verdicts instead of two. Now a verdict names all
of the minority, none of which can then send a snapshot. They stay one at a time because, in a group of more than three voters, a replica that still has its state asks
only the leader. With three voters, two such replicas have only one source anyway.

Every voter must answer. With two of three, a difference could not be decided, and agreement would leave the third unchecked while the pass claimed otherwise.

## Damage under a checksum

The store reports the key range of the file, and never completes the call that met it. Reads count against a limit for the whole server, 16 MiB of expected
values, so a few lost reads would have blocked all later ones. Each replica now tracks its calls and aborts them on damage. The same leak existed whenever a replica
closed with reads in flight, because its store then drops their callbacks.

This request for a rebuild is deliberately not durable. If every replica is damaged, a restart is the only way to read the remaining rows, and for the same reason
no scheduled step runs for 10 minutes after a start. A shard with one replica is not scrubbed: the scrub could only turn one unread bad block into an outage.

Repairing only the damaged file's range from a peer would copy 32 MiB instead of a shard. It needs the peer's rows at exactly the replica's applied index, which is a
second snapshot protocol. It was left out, because damage is rare and a rebuild is well tested.

## A majority is not proof

In the simulator the leader lost one row silently, a follower was rebuilt from it, and the next pass outvoted and erased the only replica that had the row.

| Option | Verdict |
|---|---|
| Never repair a difference | Loses nothing, but a replica with bad memory goes on serving until someone acts. |
| Keep the outvoted replica's whole state | Up to 280 GiB, on a disk that is 80% full. |
| Compare all three replicas before any rebuild | The replica that needs the rebuild has nothing to compare. |
| **Count replicas with a common origin once** | Chosen. It prevents this case, but not one defect that strikes two replicas. |
| **Save the step's rows on every replica before a verdict** | Also chosen, for that second case. |

The origin needs no change to snapshots: it is one key in the shard's own range, so a rebuild copies it. Resetting it when a clean pass ends was the first idea, and is wrong for a replica
that was rebuilt during the pass, whose earlier ranges were never compared. So a pass notes the node at its first step, and only that note becomes the origin.

The price is that a true fault of the third replica, within a pass or two of a rebuild, is reported instead of repaired. The two cases look the same from inside.

Saving is a second step over the same cursor, and only such a step can outvote. Keeping the first step's snapshot until the verdict would have needed a new wait, which a restart breaks.
The second step ends where the shortest digest ended, because a replica that lacks rows reads further, and its file would differ at the end for no reason. The rows go to JSON Lines files, not to the store:
a file survives the rebuild, `diff` and `import` read it, and deleting it acknowledges the alert, all without a new command.

[Disputed ranges](disputed-ranges.md) has what replaced the second step at the pass's own cursor, and the count of conflicts.
[Damaged replicas](damaged-replicas.md) has what replaced "a restart is the only way to read the remaining rows".
