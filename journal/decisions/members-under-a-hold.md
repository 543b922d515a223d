# Members under a hold

Volume snapshots restore only if each group has the same members on every volume. A stop drained chunk moves and nothing else, so three bugs
([coordinator-8](../bugs/coordinator-8.md), [leads-3](../bugs/leads-3.md), [backup-15](../bugs/backup-15.md)) let members change while `hold-while` exited 0.

## Design

| Part | Why |
|---|---|
| A paused target bars the promotion of a learner | The pause used to stop only fetches, and a small shard's learner already had its rows. |
| The shard's leader logs the pause's topology version, and only then reports it | Its successor may have an older topology. The entry supersedes that, by the rule that already ordered targets. |
| `UpdateTopology.expects_no_hold` | A move that was planned just before the stop can follow it in the log. |
| `wait_cleanup` waits until every optional move has ended or has a logged pause, and every working server has the last membership | A server deletes a replica only when it gets the topology. |
| `hold-while` compares `membership_version` and `changing_group_count` around its command | Repair must go on under a hold, so the exit code has to tell. |

`pause.pml` has a race for each of the first four, and each breaks `HoldKeepsMembers`.

## Every start reports it

Only `hold-while` compared the members, so a script with `stop` and `start --stop-id` exited 0 although replicas had moved. Each hold now has `members_unchanged` in the coordinator's state.
It begins true if no group is changing, and the first change of `membership_version` clears it. The coordinators' own Raft membership is not in that state, so the leader puts it into the stop's action.
A paused replica move counts as changing for a plain stop, which does not wait until the shard has logged the pause.

## Options that were rejected

- **Comparing the topology's version.** It also rises for leader weights and disk sizes, so good snapshots would be refused.
- **Comparing the replica lists.** A repair that begins and is cancelled during the command leaves them equal.
- **Making every stop wait.** A plain stop protects ownership, and must not depend on a shard that has no committed move.
- **Waiting for a repair to end before the command.** That can take hours, and snapshot files are valid during one.

## Wrong guesses

- I first paused every move whose learner had not reported. Three existing tests showed that a move that has just begun must be cancelled, because it holds
  room for nothing. The coordinator now waits for the shard's next health report, and decides once.
- I first let a paused learner finish the files in transfer. `SnapshotTest` requires that a paused rebuild fetches nothing, which is what `job pause` is for, so it still discards those files.

## Cost

`hold-while` now needs every shard with an unacknowledged list or an optional replica move to have a leader, and exits 75 otherwise. Beside replica moves its stop waits for a
shard's report and a server's heartbeat, which come every second and every 500 ms. It exits 3 during any repair, even one that promotes no learner before the command ends,
because the coordinator learns of a promotion late. A paused shard logs one entry for each new topology. The write path is unchanged.
