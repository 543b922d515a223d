# `can-restart` and `health` exited 0 while two followers could not reach each other

**Found by** a model that recorded requests under faults.

**How it showed.** With the link between the followers cut, `node can-restart` allowed the leader's restart, and the group then had no leader until it returned.

**Cause.** Each member was judged only by its link with the leader.

**Fix.** A Raft heartbeat lists the peers that its sender suspects, and the leader reports those among the voters. A quorum without a node needs a voter with links in both directions to a quorum. A group that fails this for any voter has no spare, and `status` names the link.

**Cost.** A few bytes in heartbeats during faults. `health` fails for as long as such a link is cut.

**Test.** `StatusTruthTest.leaderMayNotRestartWhileItsFollowersCannotReachEachOther`.
