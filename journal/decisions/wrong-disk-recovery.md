# Recovery from a wrong disk

**Problem.** A replica that returns with an old or empty disk has forgotten votes and acknowledgements. The starting rule
was: catch up with enough peers to intersect every quorum, draw an incarnation at each start, and never vote in the
recovered term. Turning it into code left five questions. The answers are reasoning unless a check is named.

## Catching up without a leader

After a whole-cluster restart every replica is recovering. Only the one with the best log is caught up, and it cannot be
elected alone.

- *Copy the best peer's log.* That needs a second replication path, snapshots included, between replicas that do not lead.
- *Keep only the best position, as a floor for votes.* **Chosen.** A vote depends on nothing but the last position, so the
  replica votes as if it had copied the log. It cannot campaign or acknowledge what it lacks.

A floor can name an uncommitted entry whose only holder then loses its disk. No log would ever reach it. So a replica
keeps asking while it is below its floor, and uses the lowest floor over all sufficient sets of answers. Passing floors
on in answers was rejected for the same reason: two replicas would hand an unreachable floor back and forth for ever.

## How many answers

The first guess was `n - quorum + 1`, which is 2 for four voters. That is wrong with membership changes. Of voters A, B,
C and D, leader D removes C and commits with A. A returns with an old disk and asks only B and C. The Promela model
confirmed the lost entry. The rule is a majority without the replica itself, which also intersects the quorums of every
membership one change away.

## Ordering incarnations

A counter repeats on an old disk. A random number has no order, so a delayed announcement could replace a newer one at a
peer. An incarnation is therefore a counter with 32 random low bits, and a replica that learns of a higher one of its own
starts again above it. That costs an old or empty disk one more round trip.

## Votes for an earlier incarnation

A vote request from before the restart, with a longer log, can earn votes that reach the restarted candidate in the same
term. The model confirmed this with five voters. Each ballot has a random id that the reply must echo.

## Empty disks that answer

If an empty disk never answered, a whole-cluster restart with one wiped disk would halt: the two good replicas each need
it. If it always answered, two wiped disks would outvote the good one. It answers once it has enough answers itself, and
passes on the best of them.

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/internals/recovery.md) has the outline.

### Recovery from an old or empty disk

Every committed entry is on a majority of the voters. So if a majority answers that does not include the recovering replica, one of the answers covers each entry that this replica may have lost.

1. The replica draws an **incarnation**, a number for this start that is above any that it or its peers know, and announces it.
2. Each peer records that incarnation durably, and answers with its term, its last log position and its membership. A peer answers also while it is recovering itself, but a
   peer with an empty disk first needs enough answers of its own.
3. The replica waits for answers from a majority of the voters, not counting itself: 2 of 3, 3 of 4, or 3 of 5. The voters are those of
   the most up-to-date log that it has heard of, and also the previous voters if that membership may be uncommitted.
4. It adopts the highest term and never votes in it, because it may already have done so. From now on its acknowledgements count.
5. The best position among the answers is its **floor**. Until its own durable log reaches the floor it does not campaign, and it
   votes only for candidates that have reached it. The floor is never below an entry that any answer calls committed.

A message from before the restart may still be in transit, and may promise something that the disk has lost. So votes and acknowledgements carry all known incarnations. A replica that learns of a new one
discards what the earlier incarnation promised or answered, even if it has already counted that. The same rule covers [two processes](../../docs/operating/deployment.md#copies-of-a-node) that run as one node.

The marker of a [volume snapshot](../../docs/operating/snapshots.md#volume-snapshots) changes the rule for one start. After `restore --volumes` a marked replica counts itself in step 3, so 1 answer of 3 suffices.
A disk that its marker shows to be outdated answers in step 2 as an empty one does.

In a group of three, step 3 needs both peers, so one dead server would block every restart of the other two. The next two sections describe the three mechanisms that avoid this.

### A coordinator that was the only voter

A sole coordinator has no peer to ask. Yet its disk and its cluster file may be from before other coordinators joined, and it would then elect itself beside them.
So it asks the servers, whose heartbeats name the coordinators of the topology on their disks.

| Moment | Rule |
|---|---|
| After every start, also with `--bootstrap` | It waits for the heartbeats of three servers. Of three servers it needs two, and of fewer one. After a restart it also listens for 1.5 s. |
| Then, in step 3 | It counts as a voter every coordinator of its topology, and every later one that its cluster file, an [admitted](../../docs/concepts/histories.md#nodes-from-after-the-snapshots) peer or a server names. If it learns of one afterwards, it resigns and recovers again. |
| After `node add` or `node replace` | The second coordinator becomes a voter only when the witness shards have logged its addition, and every server names it. With three or more replicas, one server may be missing. Start, replace or remove the others. |
| Before two coordinators become one or three | An entry, which both must hold, announces the next voters. A recovery that finds it last needs the answers that those voters would need, or the servers if it would be the only one. |

If those servers or an added coordinator will never start, `recover --trust-disks` ends the wait after a restart.

### Limits

- Recovery covers one **wrong disk**, old or empty, in a group at a time, in groups of at least three voters. A disk stays wrong until its replica is deleted, or has caught up and applied the recovered log, whose entries may name
  [table files](../../docs/internals/copies.md#table-files). Until then `status` does not count it as usable. A commit witness's old disk is wrong until the leader has sent it a position.
- Two old disks beside a lagging replica lose the writes that only they had. Commit witnesses report that, unless those that recorded the writes are silent for 5 s.
- After a power cut, a shard that lacks a replica and a witness waits, as when a whole zone stays off.
- A coordinator whose disk and cluster file are both from when it was the only one must hear from a server that knows of the others. A removed server that still runs, a server with an old disk and the one that
  missed the addition do not know of them. If only such servers reach it, and they are enough, it elects itself. The [witness shards](../../docs/internals/rollback.md#witness-shards) refuse it, so it acknowledges no stop and commits no move.
- A token's grant is as durable as the log that holds it, so it rests on the limit of one wrong disk among the coordinators, or in the granting shard.
- The first replicas of a new group recover too, so that bootstrapping a wiped disk again is harmless. A new group therefore needs 3 of 3, or 4 of 5, of them before its first election.
  [Histories](../../docs/concepts/histories.md#how-a-shard-forms) says what happens if one is lost. The coordinator's permit to go on without it holds for one start only.
