# Lost coordinators are rebuilt from the shards

**Problem.** Coordinators that had lost a decision logged a permanent rollback, whose only remedy was to copy every row into a new cluster: 100 TB for the loss of a few megabytes. Empty coordinators had to be
bootstrapped again, knew no added shard ([bootstrap-1](../bugs/bootstrap-1.md)), and could not admit an emptied server (bootstrap-2). Yet every fact that safety needs is also on the shards.

**Design.** [The manual](../../docs/operating/coordinator-recovery.md) has the steps. The coordinators' leader drives them, and logs a beginning, the map in parts and an end, so the simulator runs the same code and a failover
continues by itself. The command only asks and waits.

| Choice | Rejected | Why |
|---|---|---|
| The coordinators drive | The CLI drives | It would be outside the simulator, and a closed terminal would leave half of the shards fenced. |
| The fence is a log entry of its own | A directive with an empty list | That drops a prepared copy whose donor has released it (`fence-drops-copies`). |
| The inventory is read when the fence is applied | A query before it | Old coordinators that are only cut off can still commit (`map-is-read-before-fence`). |
| Shards compare a history *number* | The history id and its parent | A shard that missed one recovery could not order two ids. The number also serves a restore of volumes. |
| Nothing begins until every shard has a leader | Begin at once | Servers stop serving while they change their history, and a shard without a quorum would leave the cluster half recovered. |
| Copy ids continue at the history number times 2^40 | The highest id that a shard reports | Rows are stored under their copy's id, and no shard remembers the ids of dropped copies. |
| The map is logged in parts of 128 KiB | One entry | 10 million chunks are 20 MB, on the lane of the heartbeats. |
| Old disks are recovered in place | Empty them first | That loses the audit log and the settings. The price is a delay of 1 s before each coordinator changes its history, so that the followers learn the commit. One that misses it must be emptied. |
| The latest topology is that with the highest placement decision | The highest version | Outdated coordinators pass lost versions before they notice the rollback. |
| Every directive carries the restore's record | Only its token | The restore could be discarded but not resumed, and a discard during its check for rows would delete users' rows. |
| Chunks with two owners or none refuse the recovery | Finish with holes in the map | The map has no value for "no owner", and every user of it would need the case. It takes a shard of one replica on a disk from before a move. A rollback into the middle of a cutover was a second way, until [inherited receipts](inherited-receipts.md). `salvage` remains for it. |

**Found by the simulator.** Servers first followed only a *verified* node of the child history. A sole coordinator that crashed between changing its history and the servers' following then waited for their heartbeats
to elect itself, and they for its verification (seed 12 of `CoordinatorLossTest`). The guard against clones is now only that a server hears no leader of its own.

The command first answered "nothing to recover" once the witness shards had accepted the coordinators, although a silent shard of the minority knew a lost decision (seed 132). It now waits for every shard.

A server that is dead during an interrupted recovery whose coordinators are lost again misses two histories, and must be emptied (3 of the first 100 seeds). A list of ancestors in every handshake would avoid that. It was not built,
because such a server is rebuilt from its peers anyway.

**What was not deleted.** I expected most branches on `isRolledBack` to go. They stay, because the state between the detection and the operator's command must still refuse everything. Only those that let a backup run in it are gone.

**Cost.** A directive grows by about 6 bytes once a restore has ended, and by its record during one. On three servers a recovery took 1.6 s with empty coordinators and 4.8 s in place, and the longest gap between a Redis client's writes was 0.37 s, without an error (one run each, on a busy machine).

**Tests.** `coordinator_recovery.pml` (469 states, three races), `CoordinatorRecoveryTest`, `CoordinatorLossTest` (400 seeds of two losses each passed), and on real processes `RecoverCoordinatorsTest` and the case `lost-coordinators`. A cluster in which 0.6.2 had logged a rollback was upgraded and recovered once by hand, and its next backup was incremental.

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/operating/coordinator-recovery.md) has the outline.

1. The coordinators' leader asks every server for its topology, and takes the latest. It waits 5 s for silent servers, and until every shard has a leader. Nothing has changed so far.
2. It logs a new [history](../../docs/concepts/histories.md). Each server follows once it has heard no leader of the old one for 3 s, also if it returns days later. Reads and writes pause meanwhile, on a small cluster for less than a second.
3. Every shard logs a fence against the old coordinators, and only then reports its chunks and copies.
4. A move that one of its shards has applied is completed. Any other is aborted: its recipient has served nothing, and its donor has every row.
5. The leader logs the chunk map, and a stop with the hold `recovery`. That stop is the recovery's audit record.

| State | After a recovery |
|---|---|
| Rows, the chunk map, servers, shards and replicas | Kept |
| An unfinished restore | Kept, with its fence. Resume or discard it as usual. |
| Holds | Replaced by the recovery's hold. `start --stop-id` of an earlier stop exits 3, and the markers of volume snapshots are deleted. |
| Jobs and placement rules | Ended. A job that ran on the old disks is listed as `aborted`, even if the lost entries had committed it, so read the map. A reshard whose commit had reached only some shards stays partly moved. A draining shard is active again, and a server that was being removed stays. |
| [Users](../../docs/operating/security.md#users), retired credential files and the backup schedule | As the servers have stored them. The command lists the users. The schedule is suspended until `backup schedule` sets it again. Empty coordinators ask the servers of their cluster file for the users, so an `admin` can run the command. |
| Settings, the audit log, command outcomes, the [known repositories](../../docs/operating/backup.md#repositories) and the ownership history | As of the old disks, or those of a new cluster if the coordinators were empty. A command whose outcome is lost runs again if it is retried. |
| Map and topology versions | Jump by a million or more, past any that a router may have seen |
| Java clients | Fail with `HISTORY_CHANGED`, and must connect again. Redis clients notice only the pause. |

### Limits of the recovery

- A shard without a quorum blocks step 1, until [`recover --lost-nodes`](../../docs/operating/disasters.md#a-lost-quorum). If its servers were restarted beside a dead one, run `recover --trust-disks`: shutdown tokens are void, because the record of their use is lost.
- The leader needs a direct link to a majority of the coordinators and to each shard's leader, because nothing is relayed until step 5.
- A server that has restarted with the [marker of a volume snapshot](../../docs/operating/snapshots.md#limits) answers nothing. If that leaves a shard without a quorum, stop the server, and delete `volume-snapshot` from its data directory.
- An old coordinator never rejoins, nor does one that was down during the recovery of its group. Empty its directory and start it.
- Servers follow any recovery of their history once they hear no leader. So recover a copy of a cluster only on a network that cannot reach the original.
- A server that misses two recoveries in a row must be emptied.
- If a shard of one replica runs on a disk from before a move, the chunks of that move have two owners or none. The command
  exits 3 and names their positions. Save each shard's rows with [`salvage`](../../docs/operating/scrub.md), and import them into a new cluster. Rows of chunks without an owner must come from a backup.
