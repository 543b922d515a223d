/*
 * A shard of three voters on four servers, whose members change while replicas arrive as the store's files. It has two rows.
 * A fault may drop the first on one replica. The second is deleted, but each source still has it in the base of its page.
 *
 * A comparison has one step, which is an entry of the log, so all its nodes read at one instant. A difference ends the
 * comparisons; confirmation.pml has the pass that follows it. rebuild.pml has the offer and the log of a transfer.
 */
#include "checks.pml"

#ifndef NODES
#define NODES 4
#endif
#define NO_NODE NODES

byte maxTransfers = 3;
byte maxChanges = 2;
byte maxLosses = 1; /* of a server, or of a voter's state. Each waits until the shard reports a spare replica. */
byte maxDrops = 1;
byte maxInterruptions;

mtype = {
  SpareMeansTwoRightReplicas, /* while the shard reports a spare replica, the loss of any voter leaves the row */
  RightRowSurvives,
  DeletedRowStaysDeleted,
  RepairRestoresSpare, InterruptedLearnerIsPromoted /* reachability goals */
};

mtype = {
  copy_counts_as_spare,        /* a voter counts as soon as it has a state */
  copy_is_compared_with_source,
  returned_copy_is_original,   /* a replica that is rebuilt from a copy of itself needs no comparison */
  promotion_without_comparison,
  comparison_outlives_rebuild, /* a replica that was copied again after its step counts as compared */
  discarded_page_keeps_base,
  restart_keeps_base
};

mtype = { ABSENT, LEARNER, VOTER };

typedef Replica {
  mtype role = ABSENT;
  bool isDead, hasState, hasRow, hasDeletedRow;
  byte origin;                  /* ReplicaOrigin */
  bool isCopy;                  /* it has not been compared */
  byte comparedNode = NO_NODE;
  bool missedStep;              /* its rows have arrived since the step of the comparison */
  byte source = NO_NODE;        /* of the running transfer, whose snapshot the fields above hold */
  bool hasBase
}

Replica replicas[NODES];
byte transferCount, changeCount, lossCount, dropCount, interruptionCount;
byte leavingVoter = NO_NODE;
byte comparedNodes;             /* ReplicaComparison.nodes, as a set */
bool isComparing, isEqual, isDisputed;
byte each;                      /* lives within one d_step */

#define COUNT_NODES(predicate) (predicate(0) + predicate(1) + predicate(2) + predicate(3))
#define isUsable(n) (replicas[n].role != ABSENT && !replicas[n].isDead && replicas[n].hasState)
#define isVoter(n) (replicas[n].role == VOTER)
#define isRightVoter(n) (isVoter(n) && isUsable(n) && replicas[n].hasRow)
#define isCountedVoter(n) (isVoter(n) && isUsable(n) && (!replicas[n].isCopy || HAS_RACE(copy_counts_as_spare)))
#define hasSpare (COUNT_NODES(isCountedVoter) >= 3)
#define servesDeletedRow(n) (isUsable(n) && replicas[n].hasDeletedRow)

inline finishAction() {
  check(SpareMeansTwoRightReplicas, !hasSpare || COUNT_NODES(isRightVoter) >= 2);
  check(RightRowSurvives, COUNT_NODES(isRightVoter) >= 1);
  check(DeletedRowStaysDeleted, COUNT_NODES(servesDeletedRow) == 0);
  markGoal(RepairRestoresSpare, hasSpare && lossCount > 0 && changeCount > 0 && replicas[3].role == VOTER && replicas[0].isDead);
  each = 0
}

#define ACTION(guard, effect) d_step { (guard) -> effect; finishAction() }

inline discardState(n) {
  replicas[n].hasState = false;
  replicas[n].hasRow = false;
  replicas[n].hasDeletedRow = false;
  replicas[n].hasBase = false;
  replicas[n].isCopy = false;
  replicas[n].origin = 0;
  replicas[n].comparedNode = NO_NODE;
  replicas[n].source = NO_NODE
}

/* ---- Transfer: SnapshotExporter, IncomingSnapshot ---- */

#define needsState(n) (replicas[n].role != ABSENT && !replicas[n].isDead && !replicas[n].hasState)
#define isReceiving(n) (needsState(n) && replicas[n].source != NO_NODE)
#define canFetch(n) (isReceiving(n) && isUsable(replicas[n].source))
#define canBeginTransfer(n, peer) (needsState(n) && !canFetch(n) && isUsable(peer) && transferCount < maxTransfers)

inline BeginTransfer(n, peer) {
  printf("STEP BeginTransfer node=%d source=%d\n", n, peer);
  transferCount++;
  discardState(n);
  replicas[n].source = peer;
  replicas[n].hasRow = replicas[peer].hasRow;
  replicas[n].origin = replicas[peer].origin;
  replicas[n].comparedNode = replicas[peer].comparedNode;
  replicas[n].missedStep = true
}

inline IngestBase(n) {
  printf("STEP IngestBase node=%d\n", n);
  replicas[n].hasBase = true;
  replicas[n].hasDeletedRow = true
}

inline install(n) {
  replicas[n].hasState = true;
  replicas[n].hasBase = false;
  replicas[n].source = NO_NODE;
  replicas[n].isCopy = replicas[n].origin != n || !HAS_RACE(returned_copy_is_original)
}

inline IngestChanges(n) {
  printf("STEP IngestChanges node=%d\n", n);
  replicas[n].hasDeletedRow = false;
  install(n)
}

/* An export of rows has no deletions. */
inline IngestRows(n) {
  printf("STEP IngestRows node=%d\n", n);
  install(n)
}

#define canInterrupt(n) (isReceiving(n) && replicas[n].hasBase && interruptionCount < maxInterruptions)

/* After a failed ingestion, or when the change of members is paused. */
inline DiscardPage(n) {
  printf("STEP DiscardPage node=%d\n", n);
  interruptionCount++;
  replicas[n].hasBase = false;
  replicas[n].hasDeletedRow = HAS_RACE(discarded_page_keeps_base)
}

inline Restart(n) {
  printf("STEP Restart node=%d\n", n);
  interruptionCount++;
  replicas[n].hasBase = false;
  replicas[n].hasDeletedRow = HAS_RACE(restart_keeps_base)
}

/* ---- Comparison: CopyComparison, ReplicaOrigin ---- */

#define needsComparison(n) (isUsable(n) && (replicas[n].isCopy || replicas[n].role == LEARNER))
#define isIndependent(n, peer) (replicas[n].origin != replicas[peer].origin || HAS_RACE(copy_is_compared_with_source))
#define canCompare(n, peer) \
  (!isComparing && !isDisputed && n != peer && needsComparison(n) && isVoter(peer) && isUsable(peer) && isIndependent(n, peer))
#define isCompared(n) CONTAINS(comparedNodes, n)
#define differsFrom(n, other) (isCompared(other) && replicas[other].hasRow != replicas[n].hasRow)

inline ReadStep(n, peer) {
  comparedNodes = BIT(n) | BIT(peer);
  if
  :: replicas[n].role == LEARNER && isUsable(leavingVoter) -> comparedNodes = comparedNodes | BIT(leavingVoter)
  :: else
  fi;
  printf("STEP ReadStep nodes=%d\n", comparedNodes);
  isComparing = true;
  isEqual = true;
  FOR_EACH(each, NODES) {
    isEqual = isEqual && !differsFrom(n, each);
    replicas[each].missedStep = false;
    replicas[each].comparedNode = (isCompared(each) -> each : NO_NODE)
  }
}

inline LogResult() {
  printf("STEP LogResult is_equal=%d\n", isEqual);
  FOR_EACH(each, NODES) {
    if
    :: HAS_RACE(comparison_outlives_rebuild) && isCompared(each) ->
       replicas[each].comparedNode = each;
       replicas[each].missedStep = false
    :: else
    fi;
    if
    :: isEqual && replicas[each].comparedNode != NO_NODE ->
       replicas[each].origin = replicas[each].comparedNode;
       replicas[each].isCopy = replicas[each].missedStep
    :: else
    fi;
    replicas[each].comparedNode = NO_NODE
  }
  isDisputed = !isEqual;
  isComparing = false;
  isEqual = false
}

/* ---- Members: MembershipDriver, LearnerComparison ---- */

#define canAddLearner(n, voter) \
  (replicas[n].role == ABSENT && !replicas[n].isDead && isVoter(voter) && leavingVoter == NO_NODE && changeCount < maxChanges)

inline AddLearner(n, voter) {
  printf("STEP AddLearner node=%d leaving=%d\n", n, voter);
  changeCount++;
  replicas[n].role = LEARNER;
  leavingVoter = voter
}

inline removeMember(n) {
  replicas[n].role = ABSENT;
  discardState(n);
  leavingVoter = NO_NODE
}

inline CancelChange(n) {
  printf("STEP CancelChange node=%d\n", n);
  removeMember(n)
}

#define isProven(n) (!isComparing && !isDisputed && isCompared(n) && isCompared(leavingVoter) && !replicas[n].isCopy)
#define canPromote(n) (replicas[n].role == LEARNER && isUsable(n) \
  && (!isUsable(leavingVoter) || isProven(n) || HAS_RACE(promotion_without_comparison)))

inline Promote(n) {
  printf("STEP Promote node=%d leaving=%d\n", n, leavingVoter);
  markGoal(InterruptedLearnerIsPromoted, interruptionCount > 0 && changeCount > 1);
  replicas[n].role = VOTER;
  removeMember(leavingVoter)
}

/* ---- Faults ---- */

#define canLose(n) (isVoter(n) && hasSpare && lossCount < maxLosses)

proctype Pair(byte n, peer) {
  do
  :: ACTION(canBeginTransfer(n, peer), BeginTransfer(n, peer))
  :: ACTION(canCompare(n, peer), ReadStep(n, peer))
  :: ACTION(canAddLearner(n, peer), AddLearner(n, peer))
  od
}

proctype Host(byte n) {
  do
  :: ACTION(canFetch(n) && !replicas[n].hasBase, IngestBase(n))
  :: ACTION(canFetch(n) && replicas[n].hasBase, IngestChanges(n))
  :: ACTION(canFetch(n) && !replicas[n].hasBase, IngestRows(n))
  :: ACTION(canInterrupt(n), DiscardPage(n))
  :: ACTION(canInterrupt(n), Restart(n))
  :: ACTION(replicas[n].role == LEARNER, CancelChange(n))
  :: ACTION(canPromote(n), Promote(n))
  :: ACTION(isComparing && n == 0, LogResult())
  :: ACTION(isUsable(n) && dropCount < maxDrops && COUNT_NODES(isRightVoter) >= 2,
            printf("STEP DropRow node=%d\n", n); dropCount++; replicas[n].hasRow = false)
  :: ACTION(canLose(n), printf("STEP LoseServer node=%d\n", n); lossCount++; discardState(n); replicas[n].isDead = true)
  :: ACTION(canLose(n), printf("STEP LoseState node=%d\n", n); lossCount++; discardState(n))
  od
}

init {
  byte n, peer;
  atomic {
    CONFIGURE;
    FOR_EACH(n, NODES) {
      if
      :: n < 3 -> replicas[n].role = VOTER; replicas[n].hasState = true; replicas[n].hasRow = true; replicas[n].origin = n
      :: else
      fi;
      run Host(n);
      FOR_EACH(peer, NODES) {
        if
        :: n != peer -> run Pair(n, peer)
        :: else
        fi
      }
    }
  }
}
