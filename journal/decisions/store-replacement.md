# Damage in a file that all replicas share

## Problem

In 0.4.0 damage in level 0 stopped all replicas of a server, damage in a log stopped the node, and `EIO` on a log write blocked it. The remedy was always an operator who emptied the directory.

## Options

Only the chosen one was built.

| Option | Verdict |
|---|---|
| Drop the file from the open database | [No way was found](damaged-replicas.md#level-0). |
| Keep the log, and replace only the state | A log that begins above an empty state is a new case for recovery and its model. |
| Exit, and let the supervisor start the node | `local up` has none. |
| Reopen the stores inside the process | Every component would need a shutdown path. Today each start is a crash recovery. |
| **`execv` with empty stores** | Chosen. To the group it is an empty disk, which the model and the simulator already cover. |

## When it is safe

An empty disk is the group's one wrong disk, and the old files may hold the last good copy of a row.

- A server that still runs asks each other voter for a snapshot, and declines the offer. An offer proves that the peer has recovered and has read all its rows. A damaged replica offers none, so two damaged
  servers wait for each other and are repaired elsewhere, instead of leaving one replica beside two empty disks. An offer is void when its peer's incarnation changes.
- A node that cannot run can ask nobody, so it moves its stores to `damaged/` first, and deletes them after one such offer for each group. A disk that is 70% full cannot hold both copies, so the rebuilds wait for that.
- A second corruption while `damaged/` exists ends the node. That bounds the restarts on a dead disk.

In 0.5.0 these rules were neither model-checked nor simulated, and [had holes](#what-damaged-stores-prove).

## `EIO` on a write

Treating it as corruption was rejected: one outage of shared storage would empty all three replicas. A buffered write fails when it must first read a bad block, which happens in recycled segments.
The retry now truncates the file at the write's offset, and so gets new blocks. If it still fails, the server counts as [stalled](stalled-servers.md). A failed sync still ends the process, because its pages are lost.

## Wrong guess

The first version looked for offers among the group's members. An empty replica knows none, so `damaged/` was deleted only where the log alone could rebuild it.

## Two gaps that the review found

An offer stayed valid until its peer restarted, so a server that waited long for one group could delete its store after both peers of another were damaged. `IntactCopiesTest` reproduced that.
An offer now lasts 15 s, and is renewed every 5. A replica that had only fallen behind the log discarded its rows without asking its source to read its own; it now asks, at the cost of that read.

That read had two costs. Beside a dead voter the group acknowledged no write until it ended, about 30 minutes for 280 GiB by estimate, so it is skipped while a voter is down. And in seed 1014472 a request to a
node that received nothing took 19 s, in which the other source's verification expired. A source that leaves a request unanswered is now skipped for 30 s. A reply that says "verifying", instead of a refusal, would need no such rule.

## What damaged stores prove

Five losses had one cause: `damaged/` counted as an empty disk, and "may accept entries" was the same step as "may delete rows". The decisions moved from the server into
`StoreReplacement`, behind `DamagedStores`, so the simulator runs them. `replacement.pml` has a race for each old rule. It was written after the code, and found no further bug.
The simulator found one, in seed 13 with 30 chunks: a server with a damaged store was given a new replica, which knew no voters, so it never had "an offer from every voter" and the store was never replaced.
A replica without any entry now needs no offer (`KeptStoresTest.replicaWithoutEntriesDoesNotBlockTheReplacementOfADamagedStore`).

| Floor of a node with `damaged/` | Verdict |
|---|---|
| The last readable log position, as the report proposed | Rejected. After a power cut it may be an uncommitted entry on no other disk, and one wrong disk would stop the group (`kept-log-is-floor`). |
| The applied index of the last flush | Up to 15 s old, and gone if the state is what is damaged. |
| **The commit index of the hard state, or the applied index if higher** | Chosen. The hard state is now saved with each sync in which the commit index has grown, and within a second. That costs one record of about 130 bytes for each group and sync; it was not timed. |

The entries after that index cannot be told from uncommitted ones. Beside a second wrong disk they could still be lost, so the rejected floor [now applies too](../bugs/consensus-8.md#the-remainder), unless the peers are proved current.
The floor is read from `damaged/` at each start, not recorded at the move, because the files may be unreadable just then. The kept term is not adopted: the recovery's answers raise the term as for any empty disk.

| Stores that were only unreadable for a while | Verdict |
|---|---|
| Retry the read | An outage of shared storage lasts longer than a start may wait. |
| **Verify them every 15 s, and restart with them** | Chosen, but only while no log of the new stores has an entry. Otherwise the node would itself drop entries that it has acknowledged. |

`recover --trust-disks` is refused where it provably loses committed entries, and otherwise makes the nodes rename `damaged/` instead of deleting it. No option was added: moving the directory away is the consent.
A first version marked only the node that got the command. The second damaged node then recovered from the first by itself and deleted its stores, so a trusted replica now says so in its answers.

## Advancing the log without the rows

An offer can now have one of four purposes (`SnapshotReceiver.Purpose`). `ADVANCE_LOG` discards the state logically, as the rebuild model has it, but deletes and fetches nothing.

| Option | Verdict |
|---|---|
| Count an elected leader as recovered | Its entries may name table files that only `damaged/` holds. |
| Keep the old state machine open beside the advanced log | Its applied index would be wrong for exports and staging reports. |
| **Close the machine, and open the rows only for `salvage`** | Chosen. It costs a second offer, and the source's read of the shard also beside a dead voter. The receiver's log grows for that long, up to its backlog limit, after which writes wait. |

## Changes to existing tests

- Store replacement was first simulated by changing `WrongDisks.corruptDisk` and `damageBlocks`, so existing seeds ran other faults than before. A model that reviewed the changed tests objected. Both are as in
  0.5.0 again. `CORRUPT_STORES` and `SHARED_FILE_DAMAGE` are additional faults of seeds 501 to 1,000 of each thousand; one more kind in every seed would have shifted all draws.
- `SnapshotTest` runs 10 simulated ms after a removal before it counts keys, because the `removed` checkpoint stays until the log's sync.

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/operating/scrub.md) has the outline.

All replicas of a node share one log and one state store, so damage to a common file cannot be repaired one replica at a time.
The node then restarts itself with empty stores, under the same process id, and rebuilds all its replicas. It keeps the damaged stores until its peers have shown that they hold everything in them. Until the damaged stores are discarded a server counts as
lost, so its replicas are also [rebuilt elsewhere](../../docs/concepts/placement.md#replicas) if there is room.

| Damage in | The restart comes | The damaged stores are discarded |
|---|---|---|
| A running server's newest table files (level 0), or its own records | When every other voter of its shards has read all its rows without damage. Until then it routes, votes and answers `salvage`, but serves no row. | At the restart |
| A log, a coordinator's store, or a store that does not open. Also a missing or emptied log segment, manifest or `CURRENT`, a truncated segment, a manifest that has lost the record of an ingestion, a missing sync marker, and a state that is older than its log's first entry. | At once. The stores move to `damaged/` in the data directory. | When one replica of each group has applied every entry of theirs that can have committed, and has read all its rows without damage. Until then the node acknowledges new entries, but fetches no rows. |

The node asks its peers once more just before it discards the stores. It keeps them in `discarded/` until all its replicas are rebuilt, if the free space is twice their size, and stays above 2.5 reserves.
If the peers fail meanwhile, stop the node, and replace its `log/` and `state/` by those in `discarded/`.

The node reads the last committed entry of each group from `damaged/`, also from behind a damaged record, and never recovers from logs that lack it. So a group with a second wrong disk
waits, and `status` names the nodes that keep `damaged/`.

The later entries of that log may have been acknowledged too. So the node helps its group only if a peer's log is at least as up to date, or if enough peers have recovered without it or were shut down cleanly.
Only the second case applies if a record after the group's last readable entry is lost, or the [sync marker](../../runtime/storage/README.md#segmented-log) is missing. So a group of three can wait although only one disk is damaged, if another replica has
crashed too, as in a power cut, or is a coordinator that has restarted. Check that the others run on their latest disks; `recover --trust-disks` then loses nothing.

| While a group waits | Result |
|---|---|
| The files are readable again, as after an outage of shared storage | A node that has received no entry of any group checks them every 15 s, and restarts with them. On any other, stop the node, replace its `log/` and `state/` by those in `damaged/`, remove `damaged/`, and start it. |
| `recover --trust-disks`, and a running replica has those committed entries | The group goes on. `damaged/` is renamed to `damaged-TIME/` and never deleted, because it may hold later writes. Delete it yourself; the rebuilds may need its space. |
| `recover --trust-disks`, and none has them | It is refused, with exit 3. To give up those writes, stop each such node, move `damaged/` out of its data directory, start it, and repeat the command. |

`damaged/` is renamed in the same way if the node finds that its group went on without those entries, through `recover` or a restore of volumes.

A log write that fails is repeated on new blocks. If it goes on failing, the disk counts as [hung](../../docs/concepts/placement.md#replicas).
