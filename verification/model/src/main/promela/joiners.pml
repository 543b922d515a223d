/*
 * A server that is added, and keeps its disk while the coordinators lose the addition. In a restore of volumes the other
 * servers lose it too. One of them stands for all. A later `node add` assigns the same id again.
 */

#include "checks.pml"

bool restoresServers = true;

mtype = {
  RestoreIsNoRollback, DiscardedLogIsNotFollowed, LossIsDetected, OnlyDiscardedNodeStaysSuspended,
  SuspendedIdIsAssignedAgain /* reachability goal */
};
mtype = {
  unassigned_node_reports,  /* the detector takes the heartbeat of any node */
  unknown_node_replicates,  /* a server takes Raft messages from any node */
  id_identifies_node,       /* join ids are not compared */
  suspension_is_volatile    /* a restart ends a suspension */
};

/* Topologies: the first, the one that adds the joiner, and the one that assigns its id again. */
#define FIRST 0
#define ADDED 1
#define READDED 2

byte leader = FIRST, member = FIRST, restartCount;
bool hasJoined, hasLostEntries, isRolledBack, isSuspended, wasSuspended;

#define ACTION(guard, effect) d_step { (guard) -> effect }
#define isRestored (hasLostEntries && restoresServers)

inline AddNode() {
  printf("STEP AddNode\n");
  leader = ADDED;
  hasJoined = true
}

inline LoseEntries() {
  printf("STEP LoseEntries\n");
  hasLostEntries = true;
  leader = FIRST;
  member = (restoresServers -> FIRST : member)
}

inline AssignIdAgain() {
  printf("STEP AssignIdAgain\n");
  markGoal(SuspendedIdIsAssignedAgain, isSuspended);
  leader = READDED
}

inline ApplyTopology() {
  printf("STEP ApplyTopology\n");
  member = leader
}

/* ---- RollbackDetector ---- */

inline ReceiveMemberHeartbeat() {
  printf("STEP ReceiveMemberHeartbeat\n");
  isRolledBack = isRolledBack || (member == ADDED && leader != ADDED);
  check(LossIsDetected, !hasLostEntries || member != ADDED || isRolledBack)
}

#define isNoMember \
  ((leader == FIRST && !HAS_RACE(unassigned_node_reports)) || (leader == READDED && !HAS_RACE(id_identifies_node)))

inline ReceiveJoinerHeartbeat() {
  printf("STEP ReceiveJoinerHeartbeat\n");
  if
  :: isSuspended -> isSuspended = leader != ADDED && !isRolledBack
  :: !isSuspended && isNoMember && !isRolledBack ->
     isSuspended = member != ADDED;
     wasSuspended = wasSuspended || isSuspended
  :: else -> isRolledBack = isRolledBack || leader != ADDED
  fi;
  check(RestoreIsNoRollback, !isRestored || !isRolledBack);
  check(OnlyDiscardedNodeStaysSuspended, !isSuspended || (hasLostEntries && !isRolledBack))
}

/* ---- PeerFilter, while the member hears the coordinator leader or its groups have leaders ---- */

inline ReceiveJoinerAppend() {
  printf("STEP ReceiveJoinerAppend\n");
  /* With a reused id the server relies on the suspension. See journal/bug-manual-1.md. */
  check(DiscardedLogIsNotFollowed, !isRestored || (member == READDED && !wasSuspended))
}

inline RestartJoiner() {
  printf("STEP RestartJoiner\n");
  restartCount++;
  isSuspended = isSuspended && !HAS_RACE(suspension_is_volatile)
}

proctype Cluster() {
  do
  :: ACTION(!hasJoined, AddNode())
  :: ACTION(hasJoined && !hasLostEntries, LoseEntries())
  :: ACTION(isRestored && leader == FIRST && !isRolledBack, AssignIdAgain())
  :: ACTION(member == FIRST, ApplyTopology())
  :: ACTION(true, ReceiveMemberHeartbeat())
  :: ACTION(hasJoined, ReceiveJoinerHeartbeat())
  :: ACTION(hasJoined && !isSuspended && (member != FIRST || HAS_RACE(unknown_node_replicates)), ReceiveJoinerAppend())
  :: ACTION(hasJoined && restartCount < MAX_RESTARTS, RestartJoiner())
  od
}

init {
  atomic {
    CONFIGURE;
    run Cluster()
  }
}
