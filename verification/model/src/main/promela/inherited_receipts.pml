/*
 * The cutover of one move across failovers and rollbacks of the coordinators. Every list that a
 * leadership has sent stays in flight for ever. A rollback may repeat terms, so only the decisions
 * order the lists of different leaderships, and a shard may alternate between them.
 */

#include "checks.pml"

#ifndef LEADERSHIPS
#define LEADERSHIPS 4
#endif

#define SHARDS 2
#define NO_LEADERSHIP LEADERSHIPS

byte maxRollbacks = 2;

mtype = {
  CutoverIsNotUndone,
  InheritedReceiptEnds, ReceiptOutlivesLostCommit /* reachability goals */
};
mtype = {
  inherited_receipt_is_dropped,   /* a shard follows every abort that its fence admits */
  abort_is_confirmed_by_any_list, /* the other shard has only accepted the leadership */
  only_first_list_keeps_receipt   /* a shard does not store that its receipt is inherited */
};
mtype = { copying, receipted, applied, dropped };
mtype = { committed, aborted };

/* A decision is named by the leadership that logged it. */
mtype decisions[LEADERSHIPS];
byte logs[LEADERSHIPS]; /* the decision in each leadership's log, or NO_LEADERSHIP */
byte leader;
byte rollbackCount;

/* What each leadership has heard: bit sets of shards. */
byte receipts[LEADERSHIPS];
byte confirmations[LEADERSHIPS];

mtype copies[SHARDS];
bool isInherited[SHARDS];
byte fenceLeaderships[SHARDS];
byte fenceDecisions[SHARDS];

#define ACTION(guard, effect) d_step { (guard) -> effect }
#define OTHER(shard) (1 - (shard))
#define isDecided(decision, kind) (decision != NO_LEADERSHIP && decisions[decision] == kind)

/* ---- Shard: ShardRules.isAboveFence, InheritedReceipts and DirectiveActions ---- */

#define includesFence(shard, decision) (fenceDecisions[shard] == NO_LEADERSHIP || fenceDecisions[shard] == decision)
inline ApplyDirective(shard, sender, decision) {
  printf("STEP ApplyDirective shard=%d leadership=%d decision=%d\n", shard, sender, decision);
  isInherited[shard] = copies[shard] == receipted &&
    (fenceLeaderships[shard] != sender || (isInherited[shard] && !HAS_RACE(only_first_list_keeps_receipt)));
  fenceLeaderships[shard] = sender;
  fenceDecisions[shard] = decision;
  if
  :: decision == NO_LEADERSHIP && copies[shard] == copying -> copies[shard] = receipted
  :: isDecided(decision, committed) && copies[shard] == receipted -> copies[shard] = applied
  :: isDecided(decision, aborted) ->
     if
     :: isInherited[shard] && !(confirmations[sender] & BIT(OTHER(shard))) && !HAS_RACE(inherited_receipt_is_dropped) ->
        printf("NOTE shard %d keeps its receipt\n", shard);
        markGoal(ReceiptOutlivesLostCommit, copies[OTHER(shard)] == applied)
     :: else ->
        markGoal(InheritedReceiptEnds, isInherited[shard]);
        copies[shard] = dropped
     fi
  :: else
  fi;
  check(CutoverIsNotUndone,
        !(copies[shard] == applied && copies[OTHER(shard)] == dropped)
        && !(copies[shard] == dropped && copies[OTHER(shard)] == applied))
}

/* ---- Coordinators: Cutover and AbortConfirmations ---- */

inline ReceiveReport(shard) {
  printf("STEP ReceiveReport shard=%d leadership=%d\n", shard, leader);
  receipts[leader] = receipts[leader] | (copies[shard] == receipted -> BIT(shard) : 0);
  if
  :: isDecided(fenceDecisions[shard], aborted) || HAS_RACE(abort_is_confirmed_by_any_list) ->
     confirmations[leader] = confirmations[leader] | BIT(shard)
  :: else
  fi
}

inline DecideMove(kind) {
  printf("STEP DecideMove leadership=%d commits=%d\n", leader, kind == committed);
  decisions[leader] = kind;
  logs[leader] = leader
}

inline BeginLeadership(decision) {
  printf("STEP BeginLeadership leadership=%d decision=%d\n", leader + 1, decision);
  rollbackCount = rollbackCount + (decision != logs[leader]);
  logs[leader + 1] = decision;
  receipts[leader] = 0;
  leader++
}

/* ---- Drivers ---- */

#define canBeginLeadership (leader + 1 < LEADERSHIPS)
#define canRollBack (canBeginLeadership && rollbackCount < maxRollbacks)

proctype Coordinators() {
  do
  :: ACTION(logs[leader] == NO_LEADERSHIP && receipts[leader] == (BIT(0) | BIT(1)), DecideMove(committed))
  :: ACTION(logs[leader] == NO_LEADERSHIP, DecideMove(aborted))
  :: ACTION(canBeginLeadership, BeginLeadership(logs[leader]))
  :: ACTION(canRollBack, BeginLeadership(NO_LEADERSHIP))
  :: ACTION(canRollBack && leader > 0, BeginLeadership(logs[leader - 1]))
  od
}

/* The lists of leadership `sender` to `shard`. One that decides the move has also sent a list from before that. */
proctype Channel(byte shard; byte sender) {
  do
  :: ACTION(sender <= leader && includesFence(shard, logs[sender]), ApplyDirective(shard, sender, logs[sender]))
  :: ACTION(sender <= leader && logs[sender] == sender && includesFence(shard, NO_LEADERSHIP),
            ApplyDirective(shard, sender, NO_LEADERSHIP))
  :: ACTION(sender == leader && fenceLeaderships[shard] == leader, ReceiveReport(shard))
  od
}

init {
  byte index;
  atomic {
    CONFIGURE;
    logs[0] = NO_LEADERSHIP;
    for (index : 0 .. SHARDS - 1) {
      copies[index] = copying;
      fenceDecisions[index] = NO_LEADERSHIP
    }
    run Coordinators();
    for (index : 0 .. SHARDS * LEADERSHIPS - 1) {
      run Channel(index % SHARDS, index / SHARDS)
    }
  }
}
