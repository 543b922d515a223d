# suspend-1, suspend-4: a later coordinator took over a running restored cluster

**Since 0.7.0** no timeout admits a coordinator, and a sole one resigns only for a peer that it admits: see [explicit history](../decisions/explicit-history.md). That closed the first three cases of manual-2 below. The record of discarded coordinators stays, for one that a node outside the restore verifies or introduces.

**Found by** a model testing the fix of [manual-1](manual-1.md). A coordinator that joined after the volume snapshots started with its directory, and was ignored at first. At the next 5 s without a leader its higher term won, and an
acknowledged stop was gone (suspend-1). Beside a restored sole coordinator it needed no outage (suspend-4).

**Cause.** A coordinator without a leader admits unknown ones, because it may have missed a real addition. Nothing recorded that a leader had already seen this one. A sole coordinator resigned for any later one, as its own disk may be
[old](core-3.md), and so produced those 5 s itself.

**Fix.** A coordinator's Raft batches carry its join id. A replica whose state lacks that pair of id and join id reports it in its heartbeats, and the leader logs it. If the state still lacks the pair when that entry is applied, the
coordinator is **discarded**: every replica drops its batches, with or without a leader. The sender had applied its addition before the entry existed, so in one history the addition comes first, and no member is discarded.

A leading sole coordinator no longer resigns for a peer if it has three or more servers, and none of them names that peer. A promotion needs all servers but one, so two of them would have old disks. Its recovery is unchanged.

| Option | Verdict |
|---|---|
| No timeout | A replica that missed an addition never forms a quorum with the new member (race `unknown-coordinator-is-refused`). |
| A replica saves the ids that it has heard beside a leader | A follower that lags locks out a real member (`follower-discards-coordinator`). |
| Log only the id | `node add` assigns it again, and a replica that misses that locks out the new holder (`id-identifies-coordinator`). |
| Only the leader listens | The later coordinator sends nothing to the one that it replaced, which may lead (`only-leader-hears-coordinator`). |
| Admit only coordinators that the servers name | By reasoning: servers that were cut off with the outdated replica would block its quorum. |
| Suspend the later coordinator, as a server | By reasoning: if the former disks come back, the leader that would end the suspension needs its answer to recover. |
| A new kind of action | 0.6.1 could not replay it. A field of `record_time` needs no new format version. |
| **Log the id and the join id** | Chosen. |

**A fault of the first version,** found by reading. It took a missing join id for a different one. A replica that applied an addition with 0.6.0, beside a 0.6.1 leader, has none, and would have refused a real member.

## What remains, as manual-2

| Case | Why |
|---|---|
| The later coordinator is first heard while the restored ones have no leader, or they lose it within about two seconds | No entry is durable yet. One replica sees the same messages if it has missed a real addition. |
| A sole coordinator has fewer than three servers, or has not heard one since its start, or a later server or its cluster file names the peer | One old disk of a server, or none, explains the same messages. The real group may have acknowledged stops, so it yields. If that peer is already discarded, it waits instead. |
| It is first heard after `node add` has reused its id | Its first batch is accepted before the entry commits. |
| It has no join id | 0.6.0 or an earlier release added it, or its disk has not applied its addition. |
| The later ones form their group alone | They need no restored node. |

**Cost.** 9 bytes in each Raft batch of an added coordinator, and about 14 in the checkpoint for each discarded one. That node is refused until its directory is emptied, also if `recover --trust-disks` lost its addition and no rollback was logged.
A sole coordinator that already leads by mistake (core-3), beside three outdated servers, now yields only to a server that knows better, and no longer to a coordinator.

**Tests.** `LaterNodeTest`, `RestoredSoleCoordinatorTest`, `DiscardedCoordinatorsTest`, `admission.pml`. Seven of the simulated runs failed without the fix. The sole coordinator's rule has no model of its own: `growth.pml` holds without any message from a later coordinator.
