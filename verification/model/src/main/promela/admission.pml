/*
 * Which Raft messages a coordinator takes from a node that its state does not name. That node is added, all other disks are
 * restored from before, and `node add` may assign its id again. Any coordinator can lag or restart. Unlike in
 * verification.pml the later node may be verified or introduced, as by a node that the restore has missed.
 */

#include "checks.pml"

mtype = {
  DiscardedCoordinatorIsRefused, AddedCoordinatorIsAdmitted,
  DiscardedIdIsAdmittedAgain /* reachability goal */
};
mtype = {
  sponsor_admits_any_coordinator, /* the record of discarded coordinators does not bind a verified or introduced one */
  only_leader_hears_coordinator,  /* a follower does not report join ids */
  id_identifies_coordinator,      /* the record has no join id */
  follower_discards_coordinator,  /* a replica decides by its own state */
  unknown_coordinator_is_refused  /* nothing admits an unknown coordinator */
};

/* Join ids. */
#define NONE 0
#define LOST 1
#define CURRENT 2

/* An entry adds the node with a join id, or reports that join id. */
#define ADD(joinId) (joinId)
#define REPORT(joinId) (CURRENT + (joinId))
#define MAX_INDEX 4

byte entries[MAX_INDEX], commitIndex;
byte appliedIndex[COORDINATORS], assignedJoinId[COORDINATORS];
byte discardedJoinIds[COORDINATORS], unmatchedJoinIds[COORDINATORS]; /* bit sets */
bool hasSponsor[COORDINATORS];
byte leader;
bool hasLostNode, isRestored, hasCurrentNode;
/* A coordinator has heard the lost node and not restarted since, and later the group has had nothing left to commit or apply. */
byte hearingNodes;
bool isSettled;

#define ACTION(guard, effect) d_step { (guard) -> effect }
#define isUnmatched(n, joinId) (assignedJoinId[n] != joinId && !CONTAINS(discardedJoinIds[n], joinId))

inline Commit(entry) {
  entries[commitIndex] = entry;
  commitIndex++
}

inline AddNode(joinId) {
  printf("STEP AddNode join_id=%d\n", joinId);
  hasLostNode = true;
  hasCurrentNode = joinId == CURRENT;
  Commit(ADD(joinId))
}

inline RestoreVolumes() {
  printf("STEP RestoreVolumes\n");
  isRestored = true;
  entries[0] = 0;
  commitIndex = 0
}

/* ---- DiscardedCoordinators ---- */

inline ApplyEntry(n) {
  printf("STEP ApplyEntry node=%d\n", n);
  if
  :: entries[appliedIndex[n]] <= CURRENT -> assignedJoinId[n] = entries[appliedIndex[n]]
  :: entries[appliedIndex[n]] > CURRENT && assignedJoinId[n] != entries[appliedIndex[n]] - CURRENT ->
     discardedJoinIds[n] = discardedJoinIds[n] | BIT(entries[appliedIndex[n]] - CURRENT)
  :: else
  fi;
  appliedIndex[n]++;
  unmatchedJoinIds[n] = unmatchedJoinIds[n] & ~(discardedJoinIds[n] | BIT(assignedJoinId[n]))
}

/* ---- RollbackDetector. The leader's own state may lag too. One index stays free for the addition. ---- */

#define canReport(n, joinId) \
  (CONTAINS(unmatchedJoinIds[n], joinId) && isUnmatched(leader, joinId) && commitIndex < MAX_INDEX - !hasCurrentNode && \
   (n == leader || !HAS_RACE(only_leader_hears_coordinator)))

inline ReportJoinId(n, joinId) {
  printf("STEP ReportJoinId node=%d join_id=%d\n", n, joinId);
  Commit(REPORT(joinId))
}

/* ---- CoordinatorNode ---- */

#define isDiscarded(n, joinId) \
  (HAS_RACE(id_identifies_coordinator) -> discardedJoinIds[n] != 0 : CONTAINS(discardedJoinIds[n], joinId))
#define admitsUnknownNode(n) (hasSponsor[n] && !HAS_RACE(unknown_coordinator_is_refused))
#define accepts(n, joinId) \
  ((!isDiscarded(n, joinId) || (hasSponsor[n] && HAS_RACE(sponsor_admits_any_coordinator))) && \
   (assignedJoinId[n] != NONE || admitsUnknownNode(n)))

inline ReceiveBatch(n, joinId) {
  printf("STEP ReceiveBatch node=%d join_id=%d\n", n, joinId);
  check(DiscardedCoordinatorIsRefused, joinId != LOST || !isSettled || !accepts(n, joinId));
  check(AddedCoordinatorIsAdmitted, joinId != CURRENT || accepts(n, joinId) || (!hasSponsor[n] && assignedJoinId[n] == NONE));
  markGoal(DiscardedIdIsAdmittedAgain, joinId == CURRENT && isSettled && assignedJoinId[n] == NONE && accepts(n, joinId));
  hearingNodes = hearingNodes | (joinId == LOST -> BIT(n) : 0);
  if
  :: isUnmatched(n, joinId) && HAS_RACE(follower_discards_coordinator) && !hasSponsor[n] ->
     discardedJoinIds[n] = discardedJoinIds[n] | BIT(joinId)
  :: else -> unmatchedJoinIds[n] = unmatchedJoinIds[n] | (isUnmatched(n, joinId) -> BIT(joinId) : 0)
  fi
}

inline Restart(n) {
  printf("STEP Restart node=%d\n", n);
  unmatchedJoinIds[n] = 0;
  hearingNodes = hearingNodes & ~BIT(n);
  hasSponsor[n] = false
}

#define isIdle(n) (appliedIndex[n] == commitIndex && !canReport(n, LOST))

#define COORDINATOR_ACTIONS(n) \
  :: ACTION(isRestored && appliedIndex[n] < commitIndex, ApplyEntry(n)) \
  :: ACTION(isRestored, ReceiveBatch(n, LOST)) \
  :: ACTION(hasCurrentNode, ReceiveBatch(n, CURRENT)) \
  :: ACTION(canReport(n, LOST), ReportJoinId(n, LOST)) \
  :: ACTION(canReport(n, CURRENT), ReportJoinId(n, CURRENT)) \
  :: ACTION(isRestored && !hasSponsor[n], printf("STEP VerifyOrIntroduceSender node=%d\n", n); hasSponsor[n] = true) \
  :: ACTION(isRestored && leader != n, printf("STEP BecomeLeader node=%d\n", n); leader = n) \
  :: ACTION(isRestored, Restart(n))

proctype Cluster() {
  do
  :: ACTION(!hasLostNode, AddNode(LOST))
  :: ACTION(hasLostNode && !isRestored, RestoreVolumes())
  :: ACTION(isRestored && !hasCurrentNode, AddNode(CURRENT))
  :: ACTION(hearingNodes != 0 && commitIndex < MAX_INDEX - !hasCurrentNode && isIdle(0) && isIdle(1) && isIdle(2),
         printf("STEP Settle\n"); isSettled = true)
  COORDINATOR_ACTIONS(0)
  COORDINATOR_ACTIONS(1)
  COORDINATOR_ACTIONS(2)
  od
}

init {
  atomic {
    CONFIGURE;
    run Cluster()
  }
}
