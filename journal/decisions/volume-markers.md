# Volume snapshots identify themselves

## The problem

A restore of volumes and a restart left the same bytes on every disk. So the nodes guessed, and each wrong guess got another rule: nodes from after the snapshots served the discarded
history ([manual-1, manual-2](../bugs/manual-1.md)), and a group whose latest volume was from a rebuild waited ([volumes-3](../bugs/volumes-3.md)). Restoring only the servers rolled every shard back without a word.
A script with a plain `stop` was never told that its volumes might not fit. And a restore beside a dead server waited for `recover --trust-disks`, although one of 400 is usually dead.

## The design

The missing fact is put on the disk before the snapshots, as PostgreSQL's `backup_label` is. A node that starts with the marker is parked, and learns which of three things happened.

| Who answers | Fact | Recovery rule (`DiskTrust`) |
|---|---|---|
| A verified leader, whose log has no deletion of this marker | It crashed in the window | `UNPROVED`: the ordinary one |
| The same, and the log has the deletion | The disk is an old copy | `OUTDATED`: it answers no peer until it has caught up, so two such disks wait |
| The leader of a history that `restore --volumes` began from this window | It was restored | `RESTORED`: it counts towards its own majority |

`recover --resume-history` adds no fourth rule. It starts the coordinators, and lets their leader answer before it is verified. A volume that was restored by mistake is therefore still found to be outdated.

Both commands are ordinary commands of the coordinators' log, so their ids, retries, audit records and HTTP routes needed no code. The coordinator that receives one does what must precede a log, and the simulator runs that same code.

## Options

| Option | Verdict |
|---|---|
| Begin a new history when all nodes start with markers | Loses writes within the fault model: one old disk, a power cut and a slow third replica. Race `automatic-new-history`. |
| Write the marker at every stop | A stop would wait for 400 disks, and a power cut during a change freeze would need an operator. |
| Keep the marker in the node's RocksDB store | No new interface, but it needs a flush of every server, and an operator cannot see it in a snapshot. |
| Let the CLI survey the nodes over HTTP | The HTTP route would need a second implementation, and the simulator a third. |
| A verified server releases parked coordinators | It would spare a sole coordinator the command. But one server that the operator forgot to stop would turn a restore into a silent rollback of the old history. |
| Keep an outdated node parked until its peers are known to be current | No change in Raft, but it needs mutual exclusion between two outdated nodes, and fails beside a revoked voter. The flag in `Recovery` is three conditions. |
| A new window for each hold | Nested or overlapping `hold-while`s, which worked, would fail each other. They share one, unless it has a problem already. |
| Log each node's intact replicas | 30,000 numbers in every checkpoint at 10,000 shards. The nodes repeat their reports instead, and the log has only the verdicts. |
| A list of windows, each with the nodes that have not confirmed | A dead node would add one every night. The log keeps one number for each node: the oldest window whose marker it may have. |

## Wrong guesses

- **"A node that adopts the new history may count itself."** A drill restores one set twice. If only the servers were restored the second time, two of them would form a majority, and roll back the new history.
  So a server adopts the history from a coordinator, and then still asks for a verdict.
- **"An outdated node keeps its marker until it has caught up."** It then has entries from after the window, and a later `restore --volumes` would count it. Race `released-marker-stays`. The marker is first rewritten as outdated.
- **"Any leader can give the verdict."** Coordinators from after the snapshots would declare every restored server outdated, and so spoil the volumes. Race `unverified-leader-releases`.
- **"A repeated command should reuse the history that it sees on a peer."** That peer may be left over from an earlier restore of the same set, whose later nodes would come back with it. The id is stored in the markers of a majority first,
  while the coordinators can still talk to each other, and only that is reused.
- **"Every restore resets the shards' fences."** That is safe only because no chunk moves in a window. With `--unmarked` it would hide a lost move, so there the fences stay.
- **"Kept copies can go on after a restore."** An abort in the window can reach the donor's volume and not the recipient's. All copies start again under new ids.
- **"The leader waits 5 s for a slow node."** With a hung disk on one node and a new leader every 3 s, no stop or start ever returned: 3 of the simulator's first 120 seeds with windows. The 5 s are now cluster time.
- **"A window that the log does not know is an old one."** That holds for a leader after a read confirmation. But any coordinator must be able to release the others, and one that had not yet applied the window's entry declared both
  peers outdated, after which they waited for each other: 2 of 500 seeds. The model has one coordinator, and could not show it. Such a state now answers "still open".
- **"A parked server asks the coordinators that it knows."** Only the leader may answer it, and that may have joined after the server's disk (seed 253). A parked server gets no topology, so it waited for ever. A follower now forwards its report and the verdict.
- **"An outdated disk is as good as an empty one."** It also has a log, which can have diverged, and then its recovery never completes without a leader. Beside a restarted peer that needed its answer, the group waited for ever
  (1 of 150 restores). It now answers as soon as it has sufficient answers itself.

## Cost

A stop for volume snapshots takes two more log entries and two syncs on every node, and its start one entry and one sync. In the window each node sends a report of about 100 bytes to each coordinator twice a second.
Outside it nothing runs. A power cut of all coordinators in the window needs one command. A restore loses the progress of copies.

## Checks

`volumes.pml`, `VolumeMarkerTest` (one test for each attack that I knew), `VolumeRestoreTest` (seeded), `VolumeSnapshotTest` and `guarantees/volume_restore.py` (processes), and the black box's `snapshot-window`.

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/operating/snapshots.md) has the outline.

### Take the snapshots

```
shardfence hold-while -- ./snapshot-all-volumes
```

Or, with a stop and a start of your own:

```
shardfence stop --id tonight --volume-snapshots
./snapshot-all-volumes
shardfence start --stop-id tonight
```

Your script snapshots the data directory of every node, the coordinators too, in any order. Each snapshot must be atomic, as those of LVM, ZFS and block stores are.
`cp` or `rsync` of a running node is not. The stop returns once the running nodes have their markers, and the start once they have deleted them.

**Keep the snapshots only if `hold-while` or the start exits 0.** Under `--json` that is `volumes_consistent`.

| Event | Result |
|---|---|
| A node is dead, or has not written its marker after 5 s | The window opens without it, if every group has a majority of marked replicas that have caught up. Its volume is not needed. |
| Some group has no such majority | The stop waits, and exits 75 with the group's name. |
| A repair, or a `node` or `shard` command, is under way | Exit 3, and `members_unchanged` is false. The hold pauses only the optional replica moves. |
| Replicas are rebuilt in the window, and leave a group without a majority of other marked ones | Exit 3. |
| A backup is being restored | Exit 3. `hold-while` does not run your script if it knows that beforehand, and otherwise `restore_unchanged` is false. |
| Someone else releases the hold | Exit 3. |
| A node crashes or is restarted | It goes on by itself as soon as a running coordinator has answered. |
| Every coordinator is down at once, as in a power cut | The nodes wait for [`recover --resume-history`](../../docs/operating/snapshots.md#a-power-cut-in-the-window). So do not restart a sole coordinator in the window. |
| Another such stop begins | The two share the window, which closes with the last start. |

### Restore them

1. Stop every node, also those that joined after the snapshots.
2. Put the volumes back, and start their nodes in any order. If nodes have joined or left since, use the cluster file of that time. `status` now exits 75, and names the next command.
3. Run `shardfence restore --volumes`. It begins a new [history](../../docs/concepts/histories.md), and exits 0 once every shard serves.
4. Resume or abort each job. All come back paused, because an abort from after the snapshots is lost with them. Copies in progress start again.
5. Release the hold, which is part of the snapshots. The command prints how.

| `restore --volumes` finds | Result |
|---|---|
| A node of the old history that still serves | Exit 3. Stop it. |
| Markers of different windows, or volumes between which the members changed | Exit 3, with the nodes' names. |
| A group in which no majority runs on marked volumes | Exit 3, with the group and its missing nodes. Nothing has changed, so start them and repeat the command. |
| A member that does not answer within 5 s | It is listed in `excluded_nodes`. If its volume has the marker, it joins whenever it starts, until the next restore or recovery. |
| A volume without the marker, as of a node that was dead | It is listed too, and stays in the old history. Start that node on an empty directory. |
| A node that joined after the snapshots | It stays in the old history, and [serves nothing](../../docs/concepts/histories.md#nodes-from-after-the-snapshots). To use its machine, empty its directory and run `node add`. |
| That the restore has begun already | Exit 0, for as long as the restored hold is in place. So repeat the command after an exit 75, or if a power cut right after the restore leaves the nodes waiting. |

Each group resumes from the best log among a majority of its marked replicas. One that was being rebuilt at its snapshot does not count, and is rebuilt again. A replica
that starts late with other entries is [rebuilt](../../docs/internals/recovery.md#diverged-logs) too, and leaves its old rows in `diverged/` until you delete that. Java clients of the old history must reconnect.

### Restoring only some volumes

The coordinators log which nodes have deleted their markers. A node that starts with such a marker beside the running cluster has an **outdated** disk. Like an empty one, it counts only once it has caught up
from the other replicas. One such disk in a group is harmless. With two, the group waits, and `status` says so, because the writes since the snapshots may be on no other disk. Put the current disks back, restore all
volumes anew, or give up those writes with `recover --trust-disks`. A volume that has been started in this way is no snapshot any more.

### Volumes without markers

Releases up to 0.6.2 wrote no marker, and neither does a plain `stop`. Nodes start on such volumes as after a power cut, and may serve at once, in the old history.
A shard whose [commit witness](../../docs/internals/recovery.md#commit-witnesses) has a later volume than its replicas waits instead. So first stop
every node that is not restored, also a member that was dead during the snapshots, then start the others, and run:

```
shardfence restore --volumes --unmarked
```

It begins a new history on every member that is running, whatever its marker, and pauses the jobs. A member that misses the command stays in the old history, where `status` shows it as down,
and must start on an empty directory. So the command exits 3 and changes nothing unless a majority of every group answers. After an exit 75 repeat it with the same `--id`, because another id begins another history.

With `--accept-data-loss` a majority of the coordinators suffices, which brings up what remains of an incomplete set. Keep the absent servers stopped.

Nothing checks that these volumes fit together: if a chunk moved between two of them, the coordinators report
lost entries, and need [`recover --coordinators`](../../docs/operating/coordinator-recovery.md).

### Limits

- Take the snapshots again if, between the first and the last, the members of one group restart 64 times while another member is down. A replica remembers only that many [branches](../../docs/internals/recovery.md#diverged-logs).
- A node checks for rebuilds every 100 ms, so the start can miss a shorter one, or one that has just begun. If that group then lacks a majority of usable volumes, it waits after the restore, and `status` names the remedy.
- Nodes that joined after the snapshots are a second, complete cluster if they include the coordinators and most of the shards' replicas. `restore --volumes` refuses to run beside those that it hears.
- If the coordinators' disks are lost in the window, no one can release the servers. Stop them, delete `volume-snapshot` from their data directories, and run [`recover --coordinators`](../../docs/operating/coordinator-recovery.md).
