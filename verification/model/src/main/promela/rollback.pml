/*
 * The rollback guard: one shard's fence against a coordinator log that may lose committed entries.
 *
 * A log is the bit set of its actions, which are numbered in the order of their creation. The
 * network retains one directive and one report, and delivers each any number of times.
 */

#include "checks.pml"

#ifndef ACTIONS
#define ACTIONS 4
#endif

byte maxTerm = 3;
byte maxDirectives = 3;
bool losesEntries;

mtype = {
  RollbackIsFenced,
  NoFalseRollback,
  RollbackIsMarked, ElectionHidesRollback, RepeatedTermHidesRollback /* reachability goals */
};
mtype = {
  no_rollback_fence,     /* a shard accepts any higher term */
  repeated_term_passes,  /* a term is identified by its number alone */
  volatile_rollback,     /* the finding lives in the leader's memory */
  deposed_leader_lists   /* a deposed leader lists what it applied in a later term */
};

typedef Stamp { byte term; byte inheritedCount; byte sequence; byte log }

Stamp leader;              /* its log is the coordinator's applied state */
Stamp deposedLeader;       /* only deposed_leader_lists writes it */
Stamp directive, fence, report;
bool isRolledBack;
byte actionTerms[ACTIONS];
byte createdActionCount, directiveCount;

/* History variables. The last two are the cases that the guard does not cover. */
byte lostActions;
bool isFenceReported;
bool hasElectionBeforeReport;
bool hasIdenticalTerm;     /* the first term after the loss has the fence's number and inherited count */

#define ACTION(guard, effect) d_step { (guard) -> effect }
#define actionCountOf(stamp) COUNT(stamp.log)

inline copyStamp(destination, source) {
  destination.term = source.term;
  destination.inheritedCount = source.inheritedCount;
  destination.sequence = source.sequence;
  destination.log = source.log
}

/* ---- Coordinator: ClusterState, DirectiveSender and RollbackDetector ---- */

inline ApplyAction() {
  printf("STEP ApplyAction action=%d\n", createdActionCount);
  leader.log = leader.log | BIT(createdActionCount);
  actionTerms[createdActionCount] = leader.term;
  createdActionCount++
}

inline enterTerm(newTerm) {
  leader.term = newTerm;
  leader.inheritedCount = actionCountOf(leader);
  leader.sequence = 0;
  printf("STEP BeginTerm term=%d inherited=%d\n", leader.term, leader.inheritedCount)
}

inline BeginTerm() {
  if
  :: HAS_RACE(deposed_leader_lists) -> copyStamp(deposedLeader, leader)
  :: else
  fi;
  isRolledBack = isRolledBack && !HAS_RACE(volatile_rollback);
  hasElectionBeforeReport = hasElectionBeforeReport || (lostActions != 0 && !isFenceReported);
  enterTerm(leader.term + 1)
}

/* All coordinators restart with the first keptCount actions, which ends the messages in flight. */
#define canLoseEntries(keptCount, nextTerm) \
  (losesEntries && lostActions == 0 && keptCount < createdActionCount \
   && (keptCount == 0 || nextTerm > actionTerms[keptCount - 1]))
inline LoseEntries(keptCount, nextTerm) {
  printf("STEP LoseEntries kept=%d\n", keptCount);
  lostActions = leader.log & ~(BIT(keptCount) - 1);
  leader.log = leader.log & ~lostActions;
  copyStamp(directive, fence);
  copyStamp(report, fence);
  enterTerm(nextTerm);
  hasIdenticalTerm = leader.term == fence.term && leader.inheritedCount == fence.inheritedCount
}

#define canSendDirective(sender) (sender.term != 0 && !isRolledBack && directiveCount < maxDirectives)
inline SendDirective(sender) {
  directiveCount++;
  sender.sequence++;
  copyStamp(directive, sender);
  directive.log = leader.log;
  printf("STEP SendDirective term=%d sequence=%d actions=%d\n",
      directive.term, directive.sequence, actionCountOf(directive))
}

#define isReportAheadOfLog \
  (report.term == leader.term \
   -> (report.inheritedCount != leader.inheritedCount || report.sequence > leader.sequence \
       || actionCountOf(report) > actionCountOf(leader)) \
   : (report.term > leader.term || actionCountOf(report) > leader.inheritedCount))

/* A deposed leader cannot commit MarkRollback, so only the present leader takes this step. */
inline ReceiveReport() {
  printf("STEP ReceiveReport term=%d actions=%d\n", report.term, actionCountOf(report));
  isFenceReported = lostActions != 0;
  if
  :: isReportAheadOfLog ->
     printf("NOTE MarkRollback commits\n");
     check(NoFalseRollback, lostActions != 0);
     markGoal(RollbackIsMarked, (fence.log & lostActions) != 0);
     isRolledBack = true
  :: else
  fi
}

/* ---- Shard: ShardRules.isAboveFence and Reporter ---- */

#define hasHigherStamp \
  (directive.term > fence.term || (directive.term == fence.term && directive.sequence > fence.sequence))
#define continuesFenceHistory \
  (directive.term == fence.term \
   -> (directive.inheritedCount == fence.inheritedCount || HAS_RACE(repeated_term_passes)) \
   : (directive.inheritedCount >= actionCountOf(fence) || HAS_RACE(no_rollback_fence)))
#define undoesLostActions ((fence.log & ~directive.log) != 0)

inline ApplyDirective() {
  printf("STEP ApplyDirective term=%d sequence=%d\n", directive.term, directive.sequence);
  check(RollbackIsFenced, !undoesLostActions || hasElectionBeforeReport || hasIdenticalTerm);
  markGoal(ElectionHidesRollback, undoesLostActions && !hasIdenticalTerm);
  markGoal(RepeatedTermHidesRollback, undoesLostActions && !hasElectionBeforeReport);
  copyStamp(fence, directive)
}

/* Without a loss the counts refuse nothing, which is why shard.pml compares only the stamps. */
inline RefuseDirective() {
  printf("STEP RefuseDirective term=%d sequence=%d\n", directive.term, directive.sequence);
  check(NoFalseRollback, lostActions != 0)
}

inline SendReport() {
  printf("STEP SendReport\n");
  copyStamp(report, fence)
}

/* ---- Drivers ---- */

proctype Cluster() {
  do
  :: ACTION(createdActionCount < ACTIONS, ApplyAction())
  :: ACTION(leader.term < maxTerm, BeginTerm())
  :: ACTION(canSendDirective(leader), SendDirective(leader))
  :: ACTION(canSendDirective(deposedLeader), SendDirective(deposedLeader))
  :: ACTION(hasHigherStamp && continuesFenceHistory, ApplyDirective())
  :: ACTION(hasHigherStamp && !continuesFenceHistory, RefuseDirective())
  :: ACTION(fence.term != 0, SendReport())
  :: ACTION(report.term != 0, ReceiveReport())
  od
}

proctype Loss(byte keptCount; byte nextTerm) {
  do
  :: ACTION(canLoseEntries(keptCount, nextTerm), LoseEntries(keptCount, nextTerm))
  od
}

init {
  byte first, second;
  atomic {
    CONFIGURE;
    leader.term = 1;
    FOR_EACH(first, ACTIONS) {
      for (second : 1 .. maxTerm) { run Loss(first, second) }
    }
    run Cluster()
  }
}
