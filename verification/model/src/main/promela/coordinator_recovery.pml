/*
 * `recover --coordinators` beside one move from shard 0 to shard 1. The old coordinators go on for as
 * long as a shard accepts them, because they may only be cut off, and their directives may be in
 * flight. The new leader can change at any time, and then reads every shard again.
 */

#include "checks.pml"

#ifndef SHARDS
#define SHARDS 2
#endif

#define DONOR 0
#define RECIPIENT 1

byte maxFailovers = 1;

mtype = {
  RecoveredMapIsExact,
  RecoveryCompletesMove, RecoveryAbortsPreparedMove /* reachability goals */
};
mtype = {
  map_is_read_before_fence, /* a shard reports its ranges while it still accepts the old coordinators */
  fence_drops_copies,       /* the fence is a directive with an empty list */
  recovery_aborts_all_moves /* a move that only one shard has applied is aborted too */
};
mtype = { absent, copying, receipted, applied };
mtype = { undecided, committed, aborted };

mtype copies[SHARDS];
bool owns[SHARDS];
bool isFenced[SHARDS];
mtype decision = undecided; /* of the old coordinators */

/* The new leader's memory. */
bool hasInventory[SHARDS];
mtype reportedCopies[SHARDS];
bool reportedOwns[SHARDS];
byte failoverCount;

/* The new log. */
bool isFinished, completesMove;
byte owner;

#define ACTION(guard, effect) d_step { (guard) -> effect }

/* ---- Shard: DirectiveActions and HistoryFencing ---- */

inline applyCommit(shard) {
  if
  :: copies[shard] == receipted -> copies[shard] = applied; owns[shard] = (shard == RECIPIENT)
  :: else
  fi
}

inline ApplyOldDirective(shard) {
  printf("STEP ApplyOldDirective shard=%d\n", shard);
  if
  :: decision == committed -> applyCommit(shard)
  :: decision == aborted -> copies[shard] = absent
  :: decision == undecided && (shard == DONOR || copies[DONOR] == receipted) -> copies[shard] = receipted
  :: else
  fi
}

inline FenceHistory(shard) {
  printf("STEP FenceHistory shard=%d\n", shard);
  isFenced[shard] = true;
  if
  :: HAS_RACE(fence_drops_copies) -> copies[shard] = absent
  :: else
  fi
}

inline ApplyNewDirective(shard) {
  printf("STEP ApplyNewDirective shard=%d\n", shard);
  isFenced[shard] = true;
  if
  :: completesMove -> applyCommit(shard)
  :: else -> copies[shard] = absent
  fi;
  check(RecoveredMapIsExact, owns[shard] == (owner == shard));
  markGoal(RecoveryCompletesMove, completesMove);
  markGoal(RecoveryAbortsPreparedMove, !completesMove && decision == committed)
}

/* ---- New coordinators: RecoveredMap and MapRebuilder ---- */

inline ReadInventory(shard) {
  printf("STEP ReadInventory shard=%d\n", shard);
  hasInventory[shard] = true;
  reportedCopies[shard] = copies[shard];
  reportedOwns[shard] = owns[shard]
}

#define isHalfApplied(first, second) (reportedCopies[first] == applied && reportedCopies[second] == receipted)
inline FinishRecovery() {
  printf("STEP FinishRecovery\n");
  completesMove =
    (isHalfApplied(DONOR, RECIPIENT) || isHalfApplied(RECIPIENT, DONOR)) && !HAS_RACE(recovery_aborts_all_moves);
  check(RecoveredMapIsExact, completesMove || reportedOwns[DONOR] != reportedOwns[RECIPIENT]);
  owner = (completesMove || reportedOwns[RECIPIENT] -> RECIPIENT : DONOR);
  isFinished = true
}

inline ChangeLeader() {
  printf("STEP ChangeLeader\n");
  failoverCount++;
  hasInventory[DONOR] = false;
  hasInventory[RECIPIENT] = false
}

/* ---- Drivers ---- */

#define hasBothReceipts (copies[DONOR] == receipted && copies[RECIPIENT] == receipted)

proctype Coordinators() {
  do
  :: ACTION(decision == undecided && hasBothReceipts, printf("STEP CommitMove\n"); decision = committed)
  :: ACTION(decision == undecided, printf("STEP AbortMove\n"); decision = aborted)
  :: ACTION(!isFinished && hasInventory[DONOR] && hasInventory[RECIPIENT], FinishRecovery())
  :: ACTION(!isFinished && failoverCount < maxFailovers, ChangeLeader())
  od
}

proctype Shard(byte shard) {
  do
  :: ACTION(!isFenced[shard], ApplyOldDirective(shard))
  :: ACTION(!isFenced[shard], FenceHistory(shard))
  :: ACTION(!isFinished && (isFenced[shard] || HAS_RACE(map_is_read_before_fence)), ReadInventory(shard))
  :: ACTION(isFinished, ApplyNewDirective(shard))
  od
}

init {
  atomic {
    CONFIGURE;
    copies[DONOR] = copying;
    copies[RECIPIENT] = copying;
    owns[DONOR] = true;
    run Coordinators();
    run Shard(DONOR);
    run Shard(RECIPIENT)
  }
}
