/*
 * The rollback guard: one shard's fence against a coordinator log that may lose committed entries.
 *
 * A log is the bit set of its decisions, which are numbered in the order of their creation. Other
 * entries are left out. Leaderships are numbered too, which stands for their random ids. The
 * network retains one directive and one report, and delivers each any number of times.
 */

#include "checks.pml"

#ifndef DECISIONS
#define DECISIONS 4
#endif

byte maxTerm = 3;
byte maxDirectives = 3;
bool losesEntries;

mtype = {
  RollbackIsFenced,
  NoFalseRollback,
  RollbackIsMarked, LostTermIsPassed /* reachability goals */
};
mtype = {
  no_rollback_fence,     /* a shard accepts any higher term */
  decisions_are_counted, /* a decision is identified by its index alone */
  repeated_term_passes,  /* a term is identified by its number alone */
  lost_term_is_rollback  /* a fence of a lost term counts as a lost decision */
};

typedef Stamp { byte term; byte leadership; byte sequence; byte log }
typedef Decision { byte term; byte leadership; byte index }

Stamp leader;              /* its log is the coordinator's applied state */
Stamp directive, fence, report;
bool isRolledBack;
Decision decisions[DECISIONS];
byte decisionCount, leadershipCount, directiveCount;

/* History variables. */
bool hasLostEntries, hasPassedTerm;
byte lostDecisions;

#define ACTION(guard, effect) d_step { (guard) -> effect }

inline copyStamp(destination, source) {
  destination.term = source.term;
  destination.leadership = source.leadership;
  destination.sequence = source.sequence;
  destination.log = source.log
}

/* Decisions.includes, for the latest decision of the log `seen`. */
#define latestOf(log) ((log) >= 8 -> 3 : ((log) >= 4 -> 2 : ((log) >= 2 -> 1 : 0)))
#define covers(log, own, seen) \
  (CONTAINS(log, own) && decisions[own].index >= decisions[latestOf(seen)].index \
   && (decisions[own].leadership == decisions[latestOf(seen)].leadership || HAS_RACE(decisions_are_counted)))
#define includes(log, seen) \
  ((seen) == 0 || covers(log, 0, seen) || covers(log, 1, seen) || covers(log, 2, seen) || covers(log, 3, seen))

/* ---- Coordinator: DecisionHistory, DirectiveSender and RollbackDetector ---- */

inline Decide() {
  printf("STEP Decide decision=%d\n", decisionCount);
  leader.log = leader.log | BIT(decisionCount);
  decisions[decisionCount].term = leader.term;
  decisions[decisionCount].leadership = leader.leadership;
  decisions[decisionCount].index = COUNT(leader.log);
  decisionCount++
}

inline BeginTerm(newTerm) {
  leadershipCount++;
  leader.term = newTerm;
  leader.leadership = leadershipCount;
  leader.sequence = 0;
  printf("STEP BeginTerm term=%d\n", leader.term)
}

/* All coordinators restart with the first keptCount decisions, which ends the messages in flight. */
#define canLoseEntries(keptCount, nextTerm) \
  (losesEntries && !hasLostEntries && keptCount <= decisionCount \
   && (keptCount == 0 || nextTerm > decisions[keptCount - 1].term))
inline LoseEntries(keptCount, nextTerm) {
  printf("STEP LoseEntries kept=%d\n", keptCount);
  hasLostEntries = true;
  lostDecisions = leader.log & ~(BIT(keptCount) - 1);
  leader.log = leader.log & ~lostDecisions;
  copyStamp(directive, fence);
  copyStamp(report, fence);
  BeginTerm(nextTerm)
}

inline SendDirective() {
  directiveCount++;
  leader.sequence++;
  copyStamp(directive, leader);
  printf("STEP SendDirective term=%d sequence=%d\n", directive.term, directive.sequence)
}

#define hasLostTerm \
  (report.term > leader.term || (report.term == leader.term && report.leadership != leader.leadership))

/* A deposed leader can neither commit nor confirm a read, so only the present leader takes this step. */
inline ReceiveReport() {
  printf("STEP ReceiveReport term=%d\n", report.term);
  if
  :: !includes(leader.log, report.log) || (hasLostTerm && HAS_RACE(lost_term_is_rollback)) ->
     printf("NOTE MarkRollback commits\n");
     check(NoFalseRollback, (report.log & lostDecisions) != 0);
     markGoal(RollbackIsMarked, true);
     isRolledBack = true
  :: else ->
     if
     :: hasLostTerm -> hasPassedTerm = true; BeginTerm(report.term + 1)
     :: else
     fi
  fi
}

/* ---- Shard: ShardRules.isAboveFence and Reporter ---- */

#define hasHigherStamp \
  (directive.term > fence.term || (directive.term == fence.term && directive.sequence > fence.sequence))
#define continuesFenceHistory \
  (directive.term == fence.term \
   -> (directive.leadership == fence.leadership || HAS_RACE(repeated_term_passes)) \
   : (includes(directive.log, fence.log) || HAS_RACE(no_rollback_fence)))

inline ApplyDirective() {
  printf("STEP ApplyDirective term=%d sequence=%d\n", directive.term, directive.sequence);
  check(RollbackIsFenced, (fence.log & ~directive.log) == 0);
  markGoal(LostTermIsPassed, hasPassedTerm && directive.leadership == leader.leadership);
  copyStamp(fence, directive)
}

/* Without a loss nothing is refused here, which is why shard.pml compares only the stamps. */
inline RefuseDirective() {
  printf("STEP RefuseDirective term=%d sequence=%d\n", directive.term, directive.sequence);
  check(NoFalseRollback, hasLostEntries)
}

inline SendReport() {
  printf("STEP SendReport\n");
  copyStamp(report, fence)
}

/* ---- Drivers ---- */

proctype Cluster() {
  do
  :: ACTION(decisionCount < DECISIONS, Decide())
  :: ACTION(leader.term < maxTerm, BeginTerm(leader.term + 1))
  :: ACTION(!isRolledBack && directiveCount < maxDirectives, SendDirective())
  :: ACTION(hasHigherStamp && continuesFenceHistory, ApplyDirective())
  :: ACTION(hasHigherStamp && !continuesFenceHistory, RefuseDirective())
  :: ACTION(fence.term != 0, SendReport())
  :: ACTION(report.term != 0 && !isRolledBack, ReceiveReport())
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
    BeginTerm(1);
    FOR_EACH(first, DECISIONS + 1) {
      for (second : 1 .. maxTerm) { run Loss(first, second) }
    }
    run Cluster()
  }
}
