/*
 * Witness shards: an acknowledged stop outlives every rollback of the coordinators. An abort is a
 * stop that no start releases.
 *
 * A log is the bit set of its decisions. A shard accepts a directive only if it includes the
 * decisions of its fence, which is RollbackIsFenced of rollback.pml. Terms are left out, because a
 * leader passes any term. The coordinators' disks are copied once. The copy either replaces them, or
 * is that of a sole coordinator and starts as a second group beside the grown one.
 */

#include "checks.pml"

#ifndef WITNESSES
#define WITNESSES 3
#endif

byte maxDecisions = 4;
bool grows;

mtype = {
  WitnessedStopHolds,
  MoveFollowsRollback, StopIsAcknowledgedAfterGrowth /* reachability goals */
};
mtype = {
  stop_is_not_witnessed,         /* a stop is OK once the coordinators have logged it */
  leader_moves_before_witnesses, /* a new leader commits moves at once */
  growth_is_not_witnessed        /* a second coordinator votes before the witnesses have its addition */
};

typedef Group {
  bool isRunning;
  byte log;
  bool isHeld;
  byte acceptedShards; /* bit set: they have accepted a directive of this leadership */
  byte currentShards   /* bit set: that directive had the whole log */
}

Group groups[2];
byte copiedLog;
bool hasCopy, isCopyHeld, isCopyOfSoleVoter;
byte fences[WITNESSES];
byte decisionCount;
bool isAdded, isPromoted;

/* History variables. */
bool isStopAcknowledged, hasUsedCopy;

#define ACTION(guard, effect) d_step { (guard) -> effect }
#define isMajority(shards) (2 * COUNT(shards) > WITNESSES)
#define canDecide(g) (groups[g].isRunning && decisionCount < maxDecisions)

/* ---- Coordinator: ClusterState, WitnessProgress, CommandHandler and Cutover ---- */

inline decide(g) {
  groups[g].log = groups[g].log | BIT(decisionCount);
  groups[g].currentShards = 0;
  decisionCount++
}

inline Stop(g) {
  printf("STEP Stop group=%d\n", g);
  decide(g);
  groups[g].isHeld = true
}

inline Start(g) {
  printf("STEP Start group=%d\n", g);
  decide(g);
  groups[g].isHeld = false;
  isStopAcknowledged = false
}

#define canAcknowledgeStop(g) \
  (groups[g].isHeld && (isMajority(groups[g].currentShards) || HAS_RACE(stop_is_not_witnessed)))
inline AcknowledgeStop(g) {
  printf("STEP AcknowledgeStop group=%d\n", g);
  markGoal(StopIsAcknowledgedAfterGrowth, groups[1].isRunning);
  isStopAcknowledged = true
}

#define canCommitMove(g) \
  (groups[g].isRunning && !groups[g].isHeld \
   && (isMajority(groups[g].acceptedShards) || HAS_RACE(leader_moves_before_witnesses)))
inline CommitMove(g) {
  printf("STEP CommitMove group=%d\n", g);
  check(WitnessedStopHolds, !isStopAcknowledged);
  markGoal(MoveFollowsRollback, hasUsedCopy)
}

inline BeginTerm(g) {
  printf("STEP BeginTerm group=%d\n", g);
  groups[g].acceptedShards = 0;
  groups[g].currentShards = 0
}

#define canPromote (isAdded && !isPromoted && (isMajority(groups[0].currentShards) || HAS_RACE(growth_is_not_witnessed)))

/* ---- Shard: ShardRules.isAboveFence and Reporter ---- */

#define acceptsDirective(g, shard) (groups[g].isRunning && (fences[shard] & ~groups[g].log) == 0)
inline ApplyDirective(g, shard) {
  printf("STEP ApplyDirective group=%d shard=%d\n", g, shard);
  fences[shard] = groups[g].log;
  groups[g].acceptedShards = groups[g].acceptedShards | BIT(shard);
  groups[g].currentShards = groups[g].currentShards | BIT(shard)
}

/* ---- Faults ---- */

inline CopyDisks() {
  printf("STEP CopyDisks\n");
  hasCopy = true;
  copiedLog = groups[0].log;
  isCopyHeld = groups[0].isHeld;
  isCopyOfSoleVoter = !isAdded
}

inline StartOnCopy(g) {
  printf("STEP StartOnCopy group=%d\n", g);
  hasUsedCopy = true;
  groups[g].isRunning = true;
  groups[g].log = copiedLog;
  groups[g].isHeld = isCopyHeld;
  groups[g].acceptedShards = 0;
  groups[g].currentShards = 0
}

/* ---- Drivers ---- */

proctype Coordinators(byte g) {
  do
  :: ACTION(canDecide(g), Stop(g))
  :: ACTION(canDecide(g) && groups[g].isHeld, Start(g))
  :: ACTION(canAcknowledgeStop(g), AcknowledgeStop(g))
  :: ACTION(canCommitMove(g), CommitMove(g))
  :: ACTION(groups[g].isRunning, BeginTerm(g))
  od
}

proctype Link(byte g; byte shard) {
  do
  :: ACTION(acceptsDirective(g, shard), ApplyDirective(g, shard))
  od
}

proctype Operator() {
  do
  :: ACTION(!hasCopy, CopyDisks())
  :: ACTION(!grows && hasCopy && !hasUsedCopy, StartOnCopy(0))
  :: ACTION(grows && !isAdded && canDecide(0), printf("STEP AddLearner\n"); decide(0); isAdded = true)
  :: ACTION(canPromote, printf("STEP PromoteLearner\n"); isPromoted = true)
  :: ACTION(isPromoted && isCopyOfSoleVoter && !hasUsedCopy, StartOnCopy(1))
  od
}

init {
  byte index;
  atomic {
    CONFIGURE;
    groups[0].isRunning = true;
    run Operator();
    run Coordinators(0);
    run Coordinators(1);
    FOR_EACH(index, WITNESSES) { run Link(0, index); run Link(1, index) }
  }
}
