/*
 * `recover --coordinators` beside two moves from shard 0 to shard 1. The old coordinators go on for as
 * long as a shard accepts them, because they may only be cut off, and their directives may be in
 * flight. The new leader can change at any time, and then reads every shard again.
 */

#include "checks.pml"

#ifndef SHARDS
#define SHARDS 2
#endif

#define MOVES 2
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

typedef Move {
  mtype copies[SHARDS];
  bool owns[SHARDS];
  mtype decision = undecided; /* of the old coordinators */

  /* The new leader's memory. */
  mtype reportedCopies[SHARDS];
  bool reportedOwns[SHARDS];

  /* The new log. */
  bool isCompleted;
  byte owner
}
Move moves[MOVES];
bool isFenced[SHARDS];
bool hasInventory[SHARDS];
byte failoverCount;
bool isFinished;
byte each; /* live within one d_step */

#define ACTION(guard, effect) d_step { (guard) -> effect; each = 0 }
#define move moves[each]

/* ---- Shard: DirectiveActions and HistoryFencing ---- */

inline applyCommit(shard) {
  if
  :: move.copies[shard] == receipted -> move.copies[shard] = applied; move.owns[shard] = (shard == RECIPIENT)
  :: else
  fi
}

inline ApplyOldDirective(shard) {
  printf("STEP ApplyOldDirective shard=%d\n", shard);
  FOR_EACH(each, MOVES) {
    if
    :: move.decision == committed -> applyCommit(shard)
    :: move.decision == aborted -> move.copies[shard] = absent
    :: move.decision == undecided && (shard == DONOR || move.copies[DONOR] == receipted) -> move.copies[shard] = receipted
    :: else
    fi
  }
}

inline FenceHistory(shard) {
  printf("STEP FenceHistory shard=%d\n", shard);
  isFenced[shard] = true;
  FOR_EACH(each, MOVES) {
    if
    :: HAS_RACE(fence_drops_copies) -> move.copies[shard] = absent
    :: else
    fi
  }
}

inline ApplyNewDirective(shard) {
  printf("STEP ApplyNewDirective shard=%d\n", shard);
  isFenced[shard] = true;
  FOR_EACH(each, MOVES) {
    if
    :: move.isCompleted -> applyCommit(shard)
    :: else -> move.copies[shard] = absent
    fi;
    check(RecoveredMapIsExact, move.owns[shard] == (move.owner == shard));
    markGoal(RecoveryCompletesMove, move.isCompleted);
    markGoal(RecoveryAbortsPreparedMove, !move.isCompleted && move.decision == committed)
  }
}

/* ---- New coordinators: RecoveredMap and MapRebuilder ---- */

inline ReadInventory(shard) {
  printf("STEP ReadInventory shard=%d\n", shard);
  hasInventory[shard] = true;
  FOR_EACH(each, MOVES) {
    move.reportedCopies[shard] = move.copies[shard];
    move.reportedOwns[shard] = move.owns[shard]
  }
}

#define isHalfApplied(first, second) (move.reportedCopies[first] == applied && move.reportedCopies[second] == receipted)
inline FinishRecovery() {
  printf("STEP FinishRecovery\n");
  FOR_EACH(each, MOVES) {
    move.isCompleted =
      (isHalfApplied(DONOR, RECIPIENT) || isHalfApplied(RECIPIENT, DONOR)) && !HAS_RACE(recovery_aborts_all_moves);
    check(RecoveredMapIsExact, move.isCompleted || move.reportedOwns[DONOR] != move.reportedOwns[RECIPIENT]);
    move.owner = (move.isCompleted || move.reportedOwns[RECIPIENT] -> RECIPIENT : DONOR)
  }
  isFinished = true
}

inline ChangeLeader() {
  printf("STEP ChangeLeader\n");
  failoverCount++;
  hasInventory[DONOR] = false;
  hasInventory[RECIPIENT] = false
}

/* ---- Drivers ---- */

#define isUndecided(index) (moves[index].decision == undecided)
#define hasBothReceipts(index) (moves[index].copies[DONOR] == receipted && moves[index].copies[RECIPIENT] == receipted)

proctype OldCoordinators(byte index) {
  do
  :: ACTION(isUndecided(index) && hasBothReceipts(index), printf("STEP CommitMove index=%d\n", index); moves[index].decision = committed)
  :: ACTION(isUndecided(index), printf("STEP AbortMove index=%d\n", index); moves[index].decision = aborted)
  od
}

proctype NewCoordinators() {
  do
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
    FOR_EACH(each, MOVES) {
      move.copies[DONOR] = copying;
      move.copies[RECIPIENT] = copying;
      move.owns[DONOR] = true;
      run OldCoordinators(each)
    }
    each = 0;
    run NewCoordinators();
    run Shard(DONOR);
    run Shard(RECIPIENT)
  }
}
