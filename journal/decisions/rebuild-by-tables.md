# Rebuilding a replica from table files

## Problem

The paged snapshot staged its rows under a second key prefix, beside the old state, so it needed twice the shard's size. It read and wrote every row
on the event loop, began again after each disconnection, ignored the operator's rate, and pinned the leader's log until it ended.

## Decisions

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| Where do the new rows go? | The old state is deleted first. All replicas then have equal keys, so one table file serves them all. | Staging does not fit on a disk that is 80% full. |
| Who keeps the log meanwhile? | The receiver, which restarts its log at the snapshot's index and acknowledges. | The leader would need a pin that survives a change of leader, and the group would have one acknowledging replica fewer. |
| Who drives? | The receiver pulls by key, from any member. | A push belongs to one leader, and a leader without state has nothing to push. |
| When may a state be deleted? | On an offer of a strictly later state that is durable at its source. | At once on request: three damaged replicas would delete everything. With an equal or a volatile state, offers can form a cycle. |
| How many at once? | One large snapshot for each node. | Three in parallel each take three times as long, and so together collect three times the log. |
| What if writes outrun it? | Ignore the pacer, then slow the shard's writes in step with the transfer. | Abandoning never ends. Refusing writes at the budget stops the shard for the rest of the transfer. |

Each safety rule has a switch in `rebuild.pml`, and Spin finds a violation for all eight. It is a file of its own, because `recovery.pml` is at
its size limit, and sees a restarted log as an ordinary append. The first version had 6.6 million states; dropping offers that can never be accepted, and one
of two crashes, left 0.3 million.

## The first real run never ended

The setup is that of [log-retention.md](log-retention.md), with disks of 2,900 MiB. Rows were 71% of them, and 80 to 90% was in use.
The simulator had passed, because its disks are a terabyte. In three minutes no shard was rebuilt, and writes fell as low as 1 MiB/s, with timeouts.

1. Table files could not use the last 12.5% of a disk. The storage snapshot kept overwritten rows, the source passed 87.5%, its exports failed, and after 10 s it gave up.
   Exports and snapshot files may now use the disk down to 3%.
2. A transfer that stalled for 5 s let the next shard discard its state, and shards without state did not wait for each other. Soon all three ran at once.
3. The write allowance was a fixed function of the progress. Writes that passed during a stall became a debt, which then stopped all writes for seconds.
   It is now released in increments, and an excess only lowers the later pace.
4. Slowed writes raise the latency that the pacer watches, which would slow the transfer further. This loop was reasoned, not observed.

The four were changed together, so their separate gains are unknown. Afterwards, with the server down for 30 s and killed again 3 s into its first snapshot:
that transfer resumed from its recorded key, the other two of 690 MiB took 4.8 and 5.0 s, and the cluster was healthy 15 s after the second start. No write
failed, the worst 5 s had 17.3 of 20 MiB/s and a longest batch of 653 ms, the disks were at most 91% full at the samples, and no row was wrong.

## Faults that random runs found

- **Two snapshots were mixed.** The source restarted, a delayed request with the same transfer id made it open a later snapshot, and the receiver ingested those files
  under the earlier index. 600 seeds had passed; one more random draw in the fake disk exposed it. Every reply carries its index, which the receiver now compares. The model cannot see this,
  because it installs a snapshot in one step.
- **A source with a hung disk kept its receiver for ever**, because a pending export counted as progress. That was meant for exports that wait for the pacer. An export now has 30 s from its grant.
- A snapshot for a removed member stayed open for five minutes, because a node without a shared group sends no heartbeats and looks disconnected.

## Limits

The storage snapshot keeps overwritten rows of all groups of the source, while only the rebuilt shard's writes are slowed. A transfer does not survive a restart of its source.

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/internals/consensus.md) has the outline.

A replica is **rebuilt** from a snapshot of a peer's state if it is new, if the leader has discarded entries that it lacks, or if its state machine finds its own state unusable.

1. The receiver asks the members in turn, the leader first. A new replica takes the least busy one, and asks a leaving voter last. The source opens a storage snapshot, flushes, and offers its index.
2. If that index is later than its own state, the receiver deletes its state and records that durably. So its disk never holds two
   copies, and the latest durable state of a group is never deleted. It keeps its log if that holds the offered entry, and otherwise restarts the log after it.
3. From now on the receiver accepts entries, acknowledges and votes, so no other replica keeps a log for it. If it is elected, it hands over.
4. The source prepares [its own table files](../../docs/internals/transfers.md#whole-replicas), several at a time. The receiver [fetches](../../docs/internals/transfers.md#the-path-of-a-byte) and ingests them in key order,
   within the pacer's and the operator's rates, and records the next key with each.
5. After the last file and a flush, the receiver opens its state machine and applies its log.

| Event | Result |
|---|---|
| The receiver has rows | The source first reads all of its own. Beside an absent voter a lagging receiver takes steps 2 and 3 at once, but [keeps the rows](../../docs/operating/scrub.md#limits) until then. |
| A change of leader, a disconnection, a restart of either side | The transfer goes on from the recorded key. The source keeps a [checkpoint](../../docs/operating/disk-space.md#long-readers) for that. |
| The source restarts without that checkpoint, cannot export for 30 s, or is silent for as long as the transfer has run (10 s to 5 min) | It begins again, from any member. |
| The receiver is away | The source keeps the snapshot for 5 min, or until its node has logged one backlog. |
| Writes would fill the backlog of either node before the end | The transfer ignores users' latency. If that is not enough, writes to this shard are slowed in step with it. |

A node receives up to eight snapshots at a time, of which only one may be larger than a file. It sends up to four, of different groups. `status` shows the reason for
each rebuild, its progress and what it waits for.
