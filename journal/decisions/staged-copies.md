# Staged copies

## Problem

In 0.3.0 a replica acknowledged an entry that named a table file which it lacked, stopped applying, and asked its peers whether to
[fetch, skip or rebuild](copy-by-files.md). That was a second consensus protocol, without terms. `StagedCopyTest` shows these faults on 0.3.0:

| Input | 0.3.0 |
|---|---|
| A follower is paused during a move, and the leader then dies | The follower has not caught up after 120 s |
| A follower with a small disk is down while rows come and go | It has not caught up after 120 s |
| Every replica loses a logged file | The job has not ended after 120 s |
| A member is dead | Its peers keep the files |
| A member's fetch is 8 s late | `status` lists a problem |

The donor still has every row of an uncommitted copy, so none of this waiting was necessary.

## Design

[The manual](../../docs/internals/copies.md#table-files) has the rules. The choices behind them:

**The confirmation is an empty batch.** The last file leads to the cursor `awaits_confirmation`, and the donor at once sends a batch from there to
`scan_complete`, which the recipient's leader holds until the reports are in. Catching up, the freeze, the coordinator and trace validation already
depended on `scan_complete`, and needed no change. A copy in the log has no such step. In an entry of 0.3.0 the last file's batch sets
`scan_complete` itself, so it is its own confirmation, and old and new code reach the same state from it.

**How a replica knows that it has a file's rows.** Only the last option was built.

| Option | Verdict |
|---|---|
| Flush the store before each report | At 400 MiB/s and 32 MiB a chunk, 12 memtable flushes a second, or 750 ms of latency for each move if they are coalesced. |
| Keep the file until its entry is flushed | Needs durable labels and their recovery, which were to go. |
| Ingest before the entry | Two donor leaders can send different files for one range, and the loser's rows would stay. |
| **In a replay, read one row of the batch's range** | An ingestion is atomic and durable by itself. Each copy has its own key prefix, and later writes are durable only after the batch. So a row proves the file. |

The exception is a rewind: its replay would delete the rows that were ingested after it. A replica therefore flushes a rewind before it reports.

**Rewind, not restart.** A restart under a new copy id existed already, but a reshard's copy can be a large part of a shard, and each crash of a
member would begin it again. A rewind repeats only what follows the gap: 13 MB of 320 after `kill -9` on real processes.

**Whom the leader waits for.** 0.3.0 left a slow member behind after 2 s. Now that would cost a rebuild, and the last member of a chain could never be in time again.
So the leader waits for every member that Raft finds responsive, and for a rebuilding one, which would otherwise miss each copy that passes
during its rebuild and never finish. The price is that one slow or rebuilding member slows or pauses the moves into its shard. An absent member gets 15 s, which
exceeds the detection of a silent server (2 s) plus the stall timeout of a move (10 s).

## What the model showed

`tables.pml` was written before the code. Its 13 races each break a property.

- "An incomplete replica offers no snapshot" must not hold before the confirmation. With one member silent and one behind the log, the replica with the gap
  is the only source, and without a quorum no rewind can be logged (`gap-prevents-snapshot`).
- But then a complete replica that has fallen behind the log can be replaced by an incomplete one's snapshot (`gap-counts-as-flush`). So a state with a gap does
  not count as flushed, and the log stays.
- Neither race failed at first. The model logged entries without a quorum, and had no entry between the last file and the confirmation.
- The first version had 2.1 million states for one file, one miss and one crash, and some searches did not end in 40 s. Flushing at once when no
  crash remains left 29,000.

## Wrong guesses

- Seed 53: a confirmation overtook its last file, and blocked it in the leader's queue for ever, while "pending" replies kept the donor from timing out. The leader
  now refuses any batch whose predecessor is neither applied, proposed nor queued.
- "An ingestion is durable by itself" was false for a range that had just been deleted: the store's durable list of deleted ranges hid the rows after a crash.
  The simulator's store has no such list, so 16,000 seeds missed it. On real processes a rewind and a later `kill -9` of all three replicas cost one a rebuild, and
  could have cost all three their rows. The store now flushes first in that case, and `StateStoreContractTest` checks both stores.
- The stall timeout was to end the balancer's moves within the grace period, but a queued move does not stall. It now does while its recipient is avoided.
- Seed 19,999: a rebuild began again for ever. Its size estimate was 543 bytes, but write records made it 570 kB, so the
  [write allowance](rebuild-by-tables.md) never slowed the writes. The estimate now counts them.
- Seed 88,987: a member stopped answering during its rebuild. Its last reply still said "rebuilding", so a job waited for ever. Only a responsive member now counts as rebuilding.
- Seed 293,467: a server fell silent while its disk was full, and its last report blocked a drain for ever. A lost server's disk no longer counts.
- Seed 268,881: the harness waited for a rebuild that a hold had paused. It now releases the hold. A paused rebuild would also have blocked every job's table files, so it counts as absent.
- The replacement was to be smaller. `MissingTable`, labels and retention are gone (769 lines of main code), but gaps, rewinds, reports, the member
  rules and the sender's states took 963. What shrank is the number of states in which a replica waits for another.

## The harness

The simulator again lets a second disk fail as soon as the first replica has its log and needs no snapshot, and damaged table files no longer count as a wrong disk.
The liveness phase decides from the topology whether a replica change needs the faulty server. Where it accepts that, it later ends the faults and requires a balanced
cluster, so unrelated work cannot hide behind them. A first version also required a leaving replica to move whenever a healthy server was free. Seed 62,887 showed
that placement does not do that: it still chooses a new server that sends heartbeats although its disk hangs. The old check accepted this, and so does the new one.

## Upgrade

`format-3-moves.zip` is a killed cluster of 0.3.0 with a committed move whose file one replica holds but has not ingested, and an unfinished one whose files it lacks. Labelled files are verified at
start and kept until their entries are applied. `UpgradeTest` requires every row and no snapshot, and exactly one snapshot if that file is deleted.

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/internals/copies.md) has the outline.

### Table files

Sending a large chunk through the recipient's log would write each row twice on every replica. So it travels beside the log as table files, which the replicas add to their stores unchanged, and the log only names them.

The donor keeps every row until the move commits, so a staged copy is disposable. Applying an entry never waits for another machine,
and every table file outside the store is temporary.

1. A replica of the donor exports a sorted file whose keys are already the recipient's. The leader chooses it by its recent speed, and prefers followers.
   If a follower is silent for 1 s, or needs over 10 s, another replica takes over.
2. The recipient's members [fetch and verify it](../../docs/internals/transfers.md) in a chain, each relaying pieces as they arrive.
3. The recipient's leader logs the batch once every present member holds the file. The donor then frees its export.
4. Each replica ingests the file when it applies that entry, and deletes it. A replica that lacks the file, or cannot ingest it, records a **gap**, and goes on.
5. After the last file, each member without a gap reports that its ingestions are durable. The files of later copies do not wait for this.
6. The leader logs the **confirmation** once every present member has reported, provided that they include a quorum of the voters.
   Catching up needs it.
7. Members go on reporting, and the leader logs `Prepare` only while a quorum of the voters has no gap. So a donor deletes no row before then.

An ingested file is durable without a flush of the store. After a crash, the replay of its entry finds its rows there.

| A replica has a gap, and | Result |
|---|---|
| the copy is unconfirmed | The leader **rewinds** the copy: all replicas delete its rows from the gap onward, and the donor sends those again. |
| the copy is confirmed | The leader fails the copy, which restarts from its first row. |
| the copy is dropped | The gap is forgotten. So a copy that is never prepared costs no replica its state. |
| the copy is prepared, and the log does not yet say how it ends | A follower takes a [Raft snapshot](../../docs/internals/consensus.md#snapshots), because the move may have committed. A leader issues no receipt. |
| the copy is committed | The replica stops before that entry, and takes a snapshot. It still votes and acknowledges writes. |

### Absent members

A snapshot costs a whole replica, so table files wait for a member that is likely to return. Users' reads and writes never do,
nor do copies that travel in the log.

| The member | Table files to its shard |
|---|---|
| is slow, or lags in applying | Go at its speed. |
| is a voter without disk space | Wait for space. |
| is being rebuilt | Wait until it has its state. |
| is unreachable, restarting or has a hung disk; is a learner or a rebuild without space; is a paused rebuild | Wait 15 s, and then go on without it. |

A move of the balancer or a drain is aborted after 10 s without progress. Once any chunk is large enough for table files, the balancer opens no move to a shard that has a rebuilding member,
or a silent one that is in maintenance or within the repair timeout. So a reboot beside a rebalance costs no snapshot. A drain prefers other
recipients, and a reshard goes on after the 15 s. `status` names the shard that a move waits for.
