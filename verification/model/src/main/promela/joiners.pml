/*
 * A server that is added, and keeps its disk while the coordinators lose the addition. In a restore of volumes the other
 * servers lose it too. A later `node add` assigns the same id again.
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

#define MEMBER_COUNT 7

byte leader = FIRST, members[MEMBER_COUNT], restartCount;
/* Since the loss, the leader has had a heartbeat of this server without a lost placement. */
bool isWitness[MEMBER_COUNT];
byte witnessCount;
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
  byte index;
  for (index : 0 .. MEMBER_COUNT - 1) {
    members[index] = (restoresServers -> FIRST : members[index])
  }
  index = 0
}

inline AssignIdAgain() {
  printf("STEP AssignIdAgain\n");
  markGoal(SuspendedIdIsAssignedAgain, isSuspended);
  leader = READDED
}

inline ApplyTopology(server) {
  printf("STEP ApplyTopology server=%d\n", server);
  members[server] = leader
}

/* ---- RollbackDetector ---- */

inline ReceiveMemberHeartbeat(server) {
  printf("STEP ReceiveMemberHeartbeat server=%d\n", server);
  isRolledBack = isRolledBack || (members[server] == ADDED && leader != ADDED);
  if
  :: hasLostEntries && members[server] != ADDED && !isWitness[server] ->
     isWitness[server] = true;
     witnessCount++
  :: else
  fi;
  check(LossIsDetected, !hasLostEntries || members[server] != ADDED || isRolledBack)
}

#define isNoMember \
  ((leader == FIRST && !HAS_RACE(unassigned_node_reports)) || (leader == READDED && !HAS_RACE(id_identifies_node)))

inline ReceiveJoinerHeartbeat() {
  printf("STEP ReceiveJoinerHeartbeat\n");
  if
  :: isSuspended -> isSuspended = leader != ADDED && !isRolledBack
  :: !isSuspended && isNoMember && !isRolledBack ->
     isSuspended = 2 * witnessCount > MEMBER_COUNT;
     wasSuspended = wasSuspended || isSuspended
  :: else -> isRolledBack = isRolledBack || leader != ADDED
  fi;
  check(RestoreIsNoRollback, !isRestored || !isRolledBack);
  check(OnlyDiscardedNodeStaysSuspended, !isSuspended || (hasLostEntries && !isRolledBack))
}

/* ---- PeerFilter, while the member hears the coordinator leader or its groups have leaders ---- */

inline ReceiveJoinerAppend(server) {
  printf("STEP ReceiveJoinerAppend server=%d\n", server);
  /* With a reused id the server relies on the suspension. See journal/bugs/manual-1.md. */
  check(DiscardedLogIsNotFollowed, !isRestored || (members[server] == READDED && !wasSuspended))
}

inline RestartJoiner() {
  printf("STEP RestartJoiner\n");
  restartCount++;
  isSuspended = isSuspended && !HAS_RACE(suspension_is_volatile)
}

#define MEMBER_ACTIONS(server) \
  :: ACTION(members[server] == FIRST, ApplyTopology(server)) \
  :: ACTION(true, ReceiveMemberHeartbeat(server)) \
  :: ACTION(hasJoined && !isSuspended && (members[server] != FIRST || HAS_RACE(unknown_node_replicates)), ReceiveJoinerAppend(server))

proctype Cluster() {
  do
  :: ACTION(!hasJoined, AddNode())
  :: ACTION(hasJoined && !hasLostEntries, LoseEntries())
  :: ACTION(isRestored && leader == FIRST && !isRolledBack, AssignIdAgain())
  MEMBER_ACTIONS(0)
  MEMBER_ACTIONS(1)
  MEMBER_ACTIONS(2)
  MEMBER_ACTIONS(3)
  MEMBER_ACTIONS(4)
  MEMBER_ACTIONS(5)
  MEMBER_ACTIONS(6)
  :: ACTION(hasJoined, ReceiveJoinerHeartbeat())
  :: ACTION(hasJoined && restartCount < MAX_RESTARTS, RestartJoiner())
  od
}

init {
  atomic {
    CONFIGURE;
    run Cluster()
  }
}
