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

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/operating/scrub.md) has the outline.

### A pass

1. The shard's leader logs a **step**: the next 32 MiB of owned rows.
2. Each replica checks and hashes those rows as of that entry, as background work. It keeps its storage snapshot for at most 30 s; after a timeout the
   next step is half as large.
3. When the leader has the digest of every voter, it logs the result and the new cursor. So a pass survives restarts and elections.

Steps are spread over seven days. A shard of 280 GiB takes one every 68 s, which reads 0.5 MiB/s on each replica; a small shard logs three entries
a week. No scheduled step runs in the first 10 minutes after the leader's start, and no step while a voter is not [usable](../../docs/operating/monitoring.md#usable-replicas).
A hold does not stop the scrub, because it changes no ownership.

### Findings

| Finding | What happens | What to do |
|---|---|---|
| A read, copy, compaction, step or start meets a block with a wrong checksum, or one that the disk cannot read (`EIO`) | The replicas with rows in that file stop serving and hand over leadership. Each keeps its rows until a peer has read all of its own without damage, and then takes that peer's [snapshot](../../docs/internals/consensus.md#snapshots). The server's other replicas go on. | Check the disk. |
| The same in a file that all replicas share | The node [replaces its stores](../../docs/operating/scrub.md#damage-that-all-replicas-share). | Check the disk. |
| A step finds rows that fail their checksum, and the replicas without such rows agree. Or replicas differ from a majority of independent replicas. | Every replica saves its rows of that step. The wrong replicas, leader included, are then rebuilt, and the step is repeated. | [Compare the saved rows](../../docs/operating/scrub.md#saved-rows). Check the machine's memory and disk. |
| Two replicas differ in a [batch of a move](../../docs/internals/copies.md#a-second-replica-confirms-the-scan) or a [page of a backup](../../docs/operating/backup.md#the-upload) | The scrub compares that range next, and reads of it wait meanwhile. The move goes on after the repair, and the upload on a replica that another one confirms. | As above |
| Replicas differ, and neither checksums nor such a majority decide; or a majority decides, but a replica cannot save its rows | Nothing is discarded, and the pass goes on. The step's range is **undecided**: see below. | [Write the right rows](../../docs/operating/scrub.md#saved-rows). |
| A read meets a row that fails its checksum, or whose stored position is not that of its key | The row is not sent. That replica stops serving, as for a damaged block. | Check the machine's memory. |
| A step finds such a row on all replicas | The range is undecided. | Overwrite or delete the row. No write removes a row at a wrong position, so restore a backup then. |
| No undamaged replica is left | The shard is unavailable, and every replica keeps its files. `status` says so. | Keep the data directories, and [salvage the rows](../../docs/operating/scrub.md#salvage). |

A replica is not **independent** of the one that it was rebuilt from, because it has copied any wrong row. The two count as one until the copy has been [compared](../../docs/operating/scrub.md#new-replicas).
A damaged replica goes on acknowledging and voting.

In an undecided range of up to 32 MiB, an answer would depend on the leader. So reads, `SCAN` and conditional writes of it fail with `UNAVAILABLE`, its chunks do not move, and backups and snapshots of its shard fail.
A plain `SET` and `DEL` still work, and so does `salvage`. `status` names the positions. The leader compares one such range every 5 s, and serves it again once the replicas are equal.
Every comparison needs all voters, so a range stays blocked while one is down.

### Limits

- Only a comparison shows that a row is missing or outdated. Until the scrub, a move or a backup finds it, the replica that lacks the row answers "not found" when it leads, and leaves it out of a `snapshot` that it serves.
  A repair from that replica copies the gap. The comparison that follows reports it, unless the last replica with the row is lost first.
- A bit can flip in a router before the checksum is computed or after it is checked, and a lookup in a cached block can skip a key that a flip has lowered. Use ECC memory.
- A shard with one replica is not scrubbed, and neither are the coordinators, the Raft logs, the staged rows of a copy, and a shard's metadata.
- A shard without an undamaged replica is not repaired in place. After a restart, a replica serves until it meets the damage again.
- A replica deletes its rows only after its source has read all of its own, which delays the rebuild. While another voter is down, a lagging one acknowledges writes meanwhile, and keeps its rows for `salvage`. No rebuild in place but the scrub's compares replicas first.
- A node exits with `The data directory is corrupt` if its groups have fewer than three replicas, or if `damaged/` still exists. It also exits if a sync fails; start it again.
