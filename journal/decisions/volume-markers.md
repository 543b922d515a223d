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
