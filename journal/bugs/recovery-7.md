# recovery-7: coordinators on their own disks yielded to a group without a history

**Found by** a model testing recoveries.

**How it showed.** All coordinators started once without their mounts, with `--bootstrap` or with a `recover --coordinators` that exited 75. They founded a group and elected a leader. Each that then returned on its own disk
moved its state to `diverged/`, and was rebuilt from that group. An acknowledged stop was lost, with all outcomes, jobs and settings.

**Cause.** History id 0 is compatible with every id, because an empty replica must reach its group. But the members of a founded group have id 0 too, until its first command is applied. `Divergence` lets the log with a serving leader win.

**Fix.** `UninitializedGroup` has two rules, and `founding.pml` a race for each.

1. A coordinator that has a history, or knows that a founder has one, drops every Raft message in which a peer without one asserts a log. Messages follow a hello at once, so the second rule alone would come too late.
   This rule also holds beside 0.7.0.
2. A member that meets a founder with a history joins that history if its own log begins it, as in an ordinary bootstrap. Otherwise it discards its log, and is an empty replica. So a coordinator whose disk is really gone catches up.

**Rejected.** The report proposed to found the group only when its initialization can follow. That narrows the window, but any crash or lost link between the two opens it again. Dropping all messages of id 0 blocks empty replicas,
which answer recoveries with their floor.

**Wrong guesses.** The first version took a log without entry 1 for one that has a history, but an idle group compacts its first entries. It also let the answers of unrecovered members pass, whose commit the own disks then waited for.
The model showed that an emptied member could follow the same group again, through a member that had not yet met the history.

**Tests.** `UninitializedGroupTest`.

**Cost.** A follower that hears of a new cluster's history before it has the first command recovers as an empty replica, which takes one round trip with a majority.
