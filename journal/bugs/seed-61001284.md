# seed-61001284: after a cold start, a node with the marker of a closed snapshot window kept its groups down

**Found by** the simulator, in one of 4,884 new seeds of release 0.7.0. A model diagnosed it. It was not tried on processes.

**How it showed.** A server has the marker of a snapshot window, because it was down at the window's end, or came back on an old disk as in the seed. A later window opens and ends. Then all nodes restart. That server stayed parked, its peers waited for it, and no row was readable.
`recover --resume-history` succeeded, and changed nothing. Without the later window the cluster was down too, until that command. A coordinator with such a marker had the same effect.

**Cause.** The waits formed a cycle. Only a verified coordinator gave a verdict on a marker, so that coordinators from after the snapshots cannot spoil restored volumes. After a cold start the coordinators are verified only by shards that have a leader, and those need the parked node's answer.

**Fix.** An unverified coordinator also decides on the marker of a closed window while it hears a majority of the coordinators, and of most witness shards, running their replicas. A restore of volumes would have parked those majorities.
These are the groups that would verify it if they could recover, as they already could with commit witnesses. The verdict itself is unchanged, so an old disk is still found to be outdated. `volumes.pml` has the rule as `hasRunningMajority`.

**Rejected.** To let `recover --resume-history` cover every earlier window, as first proposed. It needs an operator, and the log keeps the resumed window for good: any later, unverified coordinator could then spoil every earlier set of snapshots.

**Test.** `RestartOutageTest.coldStartReleasesAServerWithTheMarkerOfAnEarlierWindow` and `LeftoverMarkerTest`. The seed itself passes on later builds, whose runs differ.

**Cost.** An operator who restores one volume, and starts all nodes before restoring the others, must restore that one again. That was already so without the restart.

**Wrong guess.** That the parked server did not reach a leader that was added later. The other coordinators forward its reports.
