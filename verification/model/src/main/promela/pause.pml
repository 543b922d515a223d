/*
 * A hold and one optional change of two members: five voters that lead in turn, each with its own, possibly
 * old, topology. The shard's log appears as its committed membership.
 *
 * The topology's versions are: no change, the change has begun, it is paused, it is paused with its
 * first promotion recorded, and it is complete or cancelled.
 */

#include "checks.pml"

#ifndef VOTERS
#define VOTERS 5
#endif

bool isProposalDelayed, cancelsMove;

mtype = {
  HoldKeepsMembers, CancellationUndoesNoPromotion,
  PausedMoveIsAcknowledged, PartialMoveIsAcknowledged /* reachability goals */
};
mtype = {
  pause_allows_promotion, /* a pause stops only the learner's fetches */
  unlogged_pause,         /* a leader reports a pause that its successor need not know */
  unrecorded_promotion,   /* the OK does not wait until the topology has the voters of a paused change */
  move_begins_under_hold, /* a move that was proposed before the stop applies after it */
  unpaused_cancellation,  /* a move is cancelled on a report that may precede a promotion */
  cleanup_ignores_members /* the OK does not wait for replica moves */
};

#define STEADY 0
#define BEGUN 1
#define PAUSED 2
#define RECORDED 3
#define COMPLETE 4
#define LEARNERS 2

byte topology;
bool isProposed, isHeld, isStopAnswered;
byte knownTopologies[VOTERS];
byte leader;
byte loggedVersion;
byte promotedCount;
bool isPauseReported;

#define ACTION(guard, effect) d_step { (guard) -> effect }
#define target knownTopologies[leader]

/* ---- Coordinator: TopologyDriver, NodeActions, CommandHandler ---- */

inline UpdateTopology(version) {
  printf("STEP UpdateTopology version=%d\n", version);
  check(HoldKeepsMembers, !isStopAnswered);
  topology = version
}

#define canBeginMove (isProposed && topology == STEADY && (!isHeld || HAS_RACE(move_begins_under_hold)))
#define hasLoggedPause (topology == PAUSED && isPauseReported)
#define isSettled \
  (topology == STEADY || topology >= RECORDED || (hasLoggedPause && (promotedCount == 0 || HAS_RACE(unrecorded_promotion))))
#define canCancelMove \
  (cancelsMove && isHeld && !isStopAnswered \
   && ((hasLoggedPause && promotedCount == 0) || (topology == BEGUN && HAS_RACE(unpaused_cancellation))))
inline CancelMove() {
  check(CancellationUndoesNoPromotion, promotedCount == 0);
  UpdateTopology(COMPLETE)
}

#define canAnswerStop (isHeld && !isStopAnswered && (isSettled || HAS_RACE(cleanup_ignores_members)))
inline AnswerStop() {
  printf("STEP AnswerStop\n");
  markGoal(PausedMoveIsAcknowledged, topology == PAUSED);
  markGoal(PartialMoveIsAcknowledged, topology == RECORDED);
  isStopAnswered = true
}

/* ---- Shard: MembershipDriver, Reporter ---- */

#define canPromoteLearner \
  (promotedCount < LEARNERS && target >= loggedVersion && (target == BEGUN || (target == PAUSED && HAS_RACE(pause_allows_promotion))))
inline PromoteLearner() {
  printf("STEP PromoteLearner leader=%d\n", leader);
  check(HoldKeepsMembers, !isStopAnswered);
  check(CancellationUndoesNoPromotion, topology != COMPLETE);
  loggedVersion = target;
  promotedCount++
}

#define canReportPause (target == PAUSED && promotedCount < LEARNERS && (loggedVersion == PAUSED || HAS_RACE(unlogged_pause)))

/* ---- Drivers ---- */

proctype Coordinator() {
  do
  :: ACTION(!isHeld && !isProposed, isProposed = true)
  :: ACTION(canBeginMove, UpdateTopology(BEGUN))
  :: ACTION(!isHeld && (isProposalDelayed || !isProposed || topology != STEADY), printf("STEP Stop\n"); isHeld = true)
  :: ACTION(isHeld && topology == BEGUN, UpdateTopology(PAUSED))
  :: ACTION(hasLoggedPause && promotedCount > 0, UpdateTopology(RECORDED))
  :: ACTION(promotedCount == LEARNERS && topology != COMPLETE, UpdateTopology(COMPLETE))
  :: ACTION(canCancelMove, CancelMove())
  :: ACTION(canAnswerStop, AnswerStop())
  od
}

proctype Voter(byte id) {
  do
  :: ACTION(knownTopologies[id] < topology, knownTopologies[id] = topology)
  :: ACTION(leader != id, printf("STEP BecomeLeader node=%d\n", id); leader = id)
  :: ACTION(leader == id && canPromoteLearner, PromoteLearner())
  :: ACTION(leader == id && target == PAUSED && loggedVersion < PAUSED, printf("STEP RepeatMembership\n"); loggedVersion = PAUSED)
  :: ACTION(leader == id && canReportPause, isPauseReported = true)
  od
}

init {
  byte index;
  atomic {
    CONFIGURE;
    run Coordinator();
    FOR_EACH(index, VOTERS) { run Voter(index) }
  }
}
