/*
 * The rows of one chunk after every shard has gone on from a survivor with any prefix of its log. The chunk may have left a shard and
 * returned, and a move may have been aborted after its Prepare and repeated. The coordinators survive, or are rebuilt from the shards
 * and from any prefix of their own log. If they survive, the owner may have started on old disks, which raises no doubt.
 * The owner must then serve rows that are as new as any evidence shows, or name the chunk as incomplete.
 */

#include "checks.pml"

#ifndef SHARDS
#define SHARDS 3
#endif

#define NOBODY 255
#define MAX_MOVES 3

bool losesCoordinators;

mtype = {
  ServedRowsAreLatest, /* they include those of the last commit that the coordinators know, and all that a survivor has had as the owner */
  CurrentRowsAreKept,  /* the chunk is not named if the survivor of its last recipient has applied the commit */
  PreparedCopyIsCommitted, OutdatedRowsAreNamed /* goals */
};
mtype = {
  any_prepared_copy_commits, /* a correction does not compare the move id */
  owned_chunk_is_current,    /* it ignores the arrival of a chunk that the shard owns */
  only_digest_begins_check,  /* a shard that owns the chunks of the map never begins a check */
  recovery_ignores_departures,
  recovery_ignores_log
};

/* Rows are a count of writes. A move id or a version of 0 stands for none. */
typedef Shard {
  bool owns;
  byte rows;           /* the last that it has had as the owner */
  byte mapVersion;
  byte receiptMoveId;  /* of a freeze if it owns the chunk, and otherwise of a Prepare */
  byte stagedRows;
  byte appliedMoveId;  /* while that move is unclosed */
  byte departureMoveId /* its hint, whose version is `mapVersion` */
}
Shard shards[SHARDS];
Shard survivors[SHARDS];
bool hasSurvivor[SHARDS];

byte owner, donor = NOBODY, recipient, moveCount, mapVersion;
byte arrivalMoveId, arrivalRows; /* of the last commit */
byte loggedVersion, loggedMoveId, loggedRows; /* of the last commit that rolled-back coordinators have */
bool isCommitted, hasWritten, isFinished;
byte each, other, version, servedRows; /* live within one d_step */
bool claims, isNamed, hasCurrentRows;

#define ACTION(guard, effect) d_step { (guard) -> effect; each = 0 }

/* ---- The cluster before the loss ---- */

inline Write() {
  printf("STEP Write shard=%d\n", owner);
  hasWritten = true;
  shards[owner].rows++
}

inline PrepareMove(target) {
  printf("STEP PrepareMove recipient=%d\n", target);
  moveCount++;
  hasWritten = false;
  donor = owner;
  recipient = target;
  shards[donor].receiptMoveId = moveCount;
  shards[recipient].receiptMoveId = moveCount;
  shards[recipient].stagedRows = shards[donor].rows
}

inline CommitMove() {
  printf("STEP CommitMove\n");
  isCommitted = true;
  mapVersion++;
  owner = recipient;
  arrivalMoveId = moveCount;
  arrivalRows = shards[donor].rows
}

inline ApplyCommit(shard) {
  printf("STEP ApplyCommit shard=%d\n", shard);
  shards[shard].owns = shard == recipient;
  shards[shard].rows = arrivalRows;
  shards[shard].mapVersion = mapVersion;
  shards[shard].receiptMoveId = 0;
  shards[shard].stagedRows = 0;
  shards[shard].appliedMoveId = moveCount;
  shards[shard].departureMoveId = (shard == donor -> moveCount : 0)
}

/* An abort, or the close of a commit that both shards have applied. */
inline EndMove() {
  printf("STEP EndMove isCommitted=%d\n", isCommitted);
  FOR_EACH(each, SHARDS) {
    shards[each].receiptMoveId = 0;
    shards[each].stagedRows = 0;
    shards[each].appliedMoveId = 0
  }
  donor = NOBODY;
  recipient = 0;
  isCommitted = false
}

/* The replica that will survive gets no further entry. */
inline LagSurvivor(shard) {
  printf("STEP LagSurvivor shard=%d\n", shard);
  hasSurvivor[shard] = true;
  survivors[shard].owns = shards[shard].owns;
  survivors[shard].rows = shards[shard].rows;
  survivors[shard].mapVersion = shards[shard].mapVersion;
  survivors[shard].receiptMoveId = shards[shard].receiptMoveId;
  survivors[shard].stagedRows = shards[shard].stagedRows;
  survivors[shard].appliedMoveId = shards[shard].appliedMoveId;
  survivors[shard].departureMoveId = shards[shard].departureMoveId
}

inline LagCoordinators() {
  printf("STEP LagCoordinators\n");
  loggedVersion = mapVersion;
  loggedMoveId = arrivalMoveId;
  loggedRows = arrivalRows
}

/* ---- New coordinators: ChunkClaims ---- */

#define isPrepared(shard) (!survivors[shard].owns && survivors[shard].receiptMoveId != 0)
#define isFrozen(shard) (survivors[shard].owns && survivors[shard].receiptMoveId == loggedMoveId)

/* A move that only one of its shards has applied is completed. */
inline readClaim(shard) {
  claims = survivors[shard].owns;
  version = survivors[shard].mapVersion;
  FOR_EACH(other, SHARDS) {
    if
    :: survivors[shard].receiptMoveId != 0 && survivors[shard].receiptMoveId == survivors[other].appliedMoveId ->
       claims = isPrepared(shard);
       version = survivors[other].mapVersion
    :: else
    fi
  }
}

/* Replaces `owner`, and the last arrival: `mapVersion` and `arrivalMoveId`. A listed commit counts as an arrival. */
inline RebuildMap(anyShard) {
  owner = NOBODY;
  mapVersion = 0;
  arrivalMoveId = 0;
  arrivalRows = loggedRows;
  FOR_EACH(each, SHARDS) {
    readClaim(each);
    if
    :: claims && (owner == NOBODY || version > mapVersion) ->
       owner = each;
       mapVersion = version;
       arrivalMoveId = (isPrepared(each) -> survivors[each].receiptMoveId : 0)
    :: else
    fi
  }
  FOR_EACH(each, SHARDS) {
    if
    :: survivors[each].departureMoveId != 0 && survivors[each].mapVersion > mapVersion && !HAS_RACE(recovery_ignores_departures) ->
       owner = NOBODY;
       mapVersion = survivors[each].mapVersion;
       arrivalMoveId = survivors[each].departureMoveId
    :: else
    fi
  }
  if
  :: loggedVersion > mapVersion && !isFrozen(0) && !isFrozen(1) && !isFrozen(2) && !HAS_RACE(recovery_ignores_log) ->
     owner = NOBODY;
     mapVersion = loggedVersion;
     arrivalMoveId = loggedMoveId
  :: else
  fi;
  FOR_EACH(each, SHARDS) {
    owner = (owner == NOBODY && isPrepared(each) && survivors[each].receiptMoveId == arrivalMoveId -> each : owner)
  }
  owner = (owner == NOBODY -> anyShard : owner)
}

/* ---- The owner's correction: MissedArrivals and OwnershipRepair ---- */

/* For an owner whose digest matches. Its list names the last arrival: as a commit while that is unclosed, and then by its version. */
#define lacksListedCommit (isCommitted && survivors[owner].receiptMoveId != arrivalMoveId && survivors[owner].mapVersion < mapVersion)
#define lacksClosedArrival (!isCommitted && survivors[owner].mapVersion < mapVersion)
#define isChecked (losesCoordinators || ((lacksListedCommit || lacksClosedArrival) && !HAS_RACE(only_digest_begins_check)))

inline FinishRecovery(fallbackOwner) {
  printf("STEP FinishRecovery fallbackOwner=%d\n", fallbackOwner);
  hasCurrentRows = survivors[owner].owns && survivors[owner].mapVersion == mapVersion;
  if
  :: losesCoordinators -> RebuildMap(fallbackOwner)
  :: else
  fi;
  if
  :: isPrepared(owner) && (survivors[owner].receiptMoveId == arrivalMoveId || HAS_RACE(any_prepared_copy_commits)) ->
     markGoal(PreparedCopyIsCommitted, survivors[owner].mapVersion < mapVersion);
     servedRows = survivors[owner].stagedRows
  :: survivors[owner].owns && (survivors[owner].mapVersion >= mapVersion || !isChecked || HAS_RACE(owned_chunk_is_current)) ->
     servedRows = survivors[owner].rows
  :: else ->
     markGoal(OutdatedRowsAreNamed, survivors[owner].owns);
     isNamed = true
  fi;
  check(CurrentRowsAreKept, !(isNamed && hasCurrentRows));
  check(ServedRowsAreLatest, isNamed || servedRows >= arrivalRows);
  FOR_EACH(each, SHARDS) {
    check(ServedRowsAreLatest, isNamed || servedRows >= survivors[each].rows)
  }
  isFinished = true
}

/* ---- Drivers ---- */

#define isRunning (!hasSurvivor[0] || !hasSurvivor[1] || !hasSurvivor[2])

proctype Mover() {
  do
  :: ACTION(isRunning && losesCoordinators && loggedVersion == 0 && mapVersion > 0, LagCoordinators())
  :: ACTION(isRunning && !hasWritten && shards[owner].owns && shards[owner].receiptMoveId == 0, Write())
  :: ACTION(isRunning && donor != NOBODY && !isCommitted, CommitMove())
  :: ACTION(isRunning && donor != NOBODY && (!isCommitted || shards[donor].receiptMoveId + shards[recipient].receiptMoveId == 0), EndMove())
  od
}

proctype Group(byte shard) {
  do
  :: ACTION(isRunning && donor == NOBODY && moveCount < MAX_MOVES && shard != owner, PrepareMove(shard))
  :: ACTION(isRunning && isCommitted && shards[shard].receiptMoveId != 0, ApplyCommit(shard))
  :: ACTION(!hasSurvivor[shard], LagSurvivor(shard))
  :: ACTION(!isRunning && !isFinished, FinishRecovery(shard))
  od
}

init {
  atomic {
    CONFIGURE;
    shards[0].owns = true;
    run Mover();
    FOR_EACH(each, SHARDS) {
      run Group(each)
    }
    each = 0
  }
}
