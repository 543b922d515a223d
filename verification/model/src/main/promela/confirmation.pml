/*
 * One row on the three replicas of a donor, of which faulty memory flips or drops one. Users overwrite the row, a copy scans it,
 * a replica is rebuilt from another, and the scrub compares them. All of these are ordered by the donor's log, and each
 * replica applies it at its own pace. A digest is the row itself.
 */

#include "checks.pml"

#ifndef REPLICAS
#define REPLICAS 3
#endif

byte maxWrites = 2;
byte maxFlips;
byte maxDrops; /* A drop, a rebuild from that replica and a flip on the third leave no right row. */
byte maxRebuilds = 1; /* besides those of the scrub */
byte maxDisputedRebuilds; /* further ones, while the row is disputed */
bool keepsFormerRow; /* A good row that a rebuild replaces stays on its server. No copy runs, since it can send a wrong row after two rebuilds. */
bool isStaged; /* The row belongs to an uncommitted incoming copy, so no comparison reads it. */

mtype = {
  NoWrongRowMoves, NoFalseMismatch, NoFlippedRowSpreads, GoodRowSurvives, LastCopyIsKept,
  MoveFollowsRepair, ChecksumsOutvoteMajority /* reachability goals */
};
mtype = {
  unconfirmed_scan,        /* the exporter's rows are sent as they are */
  copy_confirms_source,    /* the confirmer may have been rebuilt from the exporter */
  confirmer_reads_later,   /* it reads whatever it has applied by then */
  unchecked_rebuild,       /* a snapshot's rows are not checked */
  copy_outvotes_original,  /* the scrub counts replicas, not origins */
  copies_end_dispute,      /* a dispute ends when rebuilds have made all replicas copies of one */
  staged_row_is_compared,  /* a comparison of the owned rows clears the origin of a staged row too */
  uncompared_deletion,     /* a replaced voter deletes its row without the leader's verdict */
  copies_release_row       /* the verdict omits that the compared replicas were copies of one */
};

/* A row is MISSING, FLIPPED, or the number of writes that it reflects, plus FIRST_VALUE. */
#define NOT_READ 0
#define MISSING 1
#define FLIPPED 2
#define FIRST_VALUE 3

byte writeCount, flipCount, dropCount, rebuildCount;
byte appliedWrites[REPLICAS];
byte rows[REPLICAS];
byte origins[REPLICAS];      /* ReplicaOrigin */
byte stagedOrigins[REPLICAS]; /* InheritedCopies */
bool isDisputed, hadMismatch, isSent;
bool hasFormerRow;           /* FormerReplicas */
bool hadSingleOrigin;        /* ScrubProgress.single_origin_step_count has changed since then */

bool hasStep;                /* ExportStep, which follows stepWrites writes in the log */
byte stepWrites, exporter, confirmer;
byte readRows[REPLICAS];
byte each, rightRow;           /* temporaries */

#define ACTION(guard, effect) d_step { (guard) -> effect }
#define isGood(n) (rows[n] == appliedWrites[n] + FIRST_VALUE)
#define next(n) (((n) + 1) % REPLICAS)
#define previous(n) (((n) + REPLICAS - 1) % REPLICAS)

/* ---- Copy: ExportDelegator, ConfirmerSelector, FollowerExports ---- */

#define hasIndependentPeer(n) (origins[next(n)] != origins[n] || origins[previous(n)] != origins[n])
#define canConfirm(n, other) (origins[n] != origins[other] || !hasIndependentPeer(n) || HAS_RACE(copy_confirms_source))
#define canBeginStep(n, other) (!isStaged && !keepsFormerRow && !hasStep && !isSent && !isDisputed && canConfirm(n, other))
inline BeginStep(first, second) {
  printf("STEP BeginStep exporter=%d confirmer=%d\n", first, second);
  hasStep = true;
  stepWrites = writeCount;
  exporter = first;
  confirmer = second
}

inline EndStep() {
  FOR_EACH(each, REPLICAS) { readRows[each] = NOT_READ };
  hasStep = false;
  stepWrites = 0;
  exporter = 0;
  confirmer = 0
}

#define awaitsRead(n) (hasStep && (n == exporter || n == confirmer) && readRows[n] == NOT_READ)
#define readsLater(n) (HAS_RACE(confirmer_reads_later) && n == confirmer)
#define canRead(n) (awaitsRead(n) && (appliedWrites[n] == stepWrites || (readsLater(n) && appliedWrites[n] > stepWrites)))

/* A replica that reads a flipped row gives no digest. */
#define canCompare (hasStep && readRows[exporter] != NOT_READ && readRows[exporter] != FLIPPED && \
  ((readRows[confirmer] != NOT_READ && readRows[confirmer] != FLIPPED) || HAS_RACE(unconfirmed_scan)))
inline CompareDigests() {
  if
  :: readRows[exporter] == readRows[confirmer] || HAS_RACE(unconfirmed_scan) ->
     printf("STEP SendBatch\n");
     check(NoWrongRowMoves, readRows[exporter] == stepWrites + FIRST_VALUE);
     markGoal(MoveFollowsRepair, hadMismatch && writeCount == 0);
     isSent = true
  :: else ->
     printf("STEP ReportMismatch\n");
     check(NoFalseMismatch, dropCount > 0);
     hadMismatch = true;
     isDisputed = true
  fi;
  EndStep()
}

/* ---- Rebuild: OutgoingSnapshot. It abandons the reads of the replica that it replaces. ---- */

#define canRebuild(source) (rebuildCount < maxRebuilds + (isDisputed -> maxDisputedRebuilds : 0) && \
  (rows[source] != FLIPPED || HAS_RACE(unchecked_rebuild)))
inline copyReplica(target, original) {
  rows[target] = rows[original];
  appliedWrites[target] = appliedWrites[original];
  origins[target] = origins[original];
  stagedOrigins[target] = stagedOrigins[original];
  EndStep()
}

inline Rebuild(rebuilt, source) {
  printf("STEP Rebuild replica=%d source=%d\n", rebuilt, source);
  check(NoFlippedRowSpreads, rows[source] != FLIPPED);
  rebuildCount++;
  hasFormerRow = hasFormerRow || (keepsFormerRow && isGood(rebuilt));
  copyReplica(rebuilt, source)
}

/* ---- Scrub: ScrubVote, ScrubDriver ---- */

#define areAllCurrent (appliedWrites[0] == writeCount && appliedWrites[1] == writeCount && appliedWrites[2] == writeCount)
#define agreesOrIsFlipped(n, other) (rows[other] == rows[n] || rows[other] == FLIPPED)
#define isIndependentPair(n, other) (rows[other] == rows[n] && (origins[other] != origins[n] || HAS_RACE(copy_outvotes_original)))
#define isRight(n) (rows[n] != FLIPPED && ((agreesOrIsFlipped(n, next(n)) && agreesOrIsFlipped(n, previous(n))) || \
  isIndependentPair(n, next(n)) || isIndependentPair(n, previous(n))))

/* Only the operator, who has the saved rows, ends such a dispute. */
#define needsOperator (isDisputed && origins[0] == origins[1] && origins[1] == origins[2] && !HAS_RACE(copies_end_dispute))

/* If all three agree this is a clean pass, which makes them independent. */
inline Decide(n) {
  printf("STEP Decide right=%d\n", n);
  check(GoodRowSurvives, isGood(n) || !(isGood(next(n)) || isGood(previous(n))));
  markGoal(ChecksumsOutvoteMajority, rows[next(n)] == FLIPPED && rows[previous(n)] == FLIPPED);
  rightRow = rows[n];
  hadSingleOrigin = hadSingleOrigin || (hasFormerRow && origins[0] == origins[1] && origins[1] == origins[2]);
  if
  :: rows[next(n)] == rightRow && rows[previous(n)] == rightRow -> FOR_EACH(each, REPLICAS) { origins[each] = each }
  :: else ->
     if :: rows[next(n)] != rightRow -> copyReplica(next(n), n) :: else fi;
     if :: rows[previous(n)] != rightRow -> copyReplica(previous(n), n) :: else fi
  fi;
  rightRow = 0;
  isDisputed = false
}

/* ---- A staged row: InheritedCopies. Its commit restores the origins that a comparison of the owned rows has cleared. ---- */

inline CommitStagedRow() {
  printf("STEP CommitStagedRow\n");
  FOR_EACH(each, REPLICAS) {
    origins[each] = (HAS_RACE(staged_row_is_compared) -> origins[each] : stagedOrigins[each]);
    stagedOrigins[each] = 0
  };
  isStaged = false
}

/* ---- The row of a replaced voter: FormerReplicas. After a pass of copies only an operator deletes it. ---- */

#define areAllCompared (origins[0] == 0 && origins[1] == 1 && origins[2] == 2 && !isDisputed)
#define canDeleteFormerRow (hasFormerRow && \
  (HAS_RACE(uncompared_deletion) || (areAllCompared && (!hadSingleOrigin || HAS_RACE(copies_release_row)))))
inline DeleteFormerRow() {
  printf("STEP DeleteFormerRow\n");
  check(LastCopyIsKept, isGood(0) || isGood(1) || isGood(2));
  hasFormerRow = false
}

/* ---- Drivers ---- */

proctype Replica(byte n) {
  do
  :: ACTION(appliedWrites[n] < writeCount && (!canRead(n) || readsLater(n)),
         printf("STEP ApplyWrite replica=%d\n", n); appliedWrites[n]++; rows[n] = appliedWrites[n] + FIRST_VALUE)
  :: ACTION(canRead(n), printf("STEP ReadStep replica=%d\n", n); readRows[n] = rows[n])
  :: ACTION(flipCount < maxFlips && rows[n] != MISSING, printf("STEP FlipRow replica=%d\n", n); flipCount++; rows[n] = FLIPPED)
  :: ACTION(dropCount < maxDrops, printf("STEP DropRow replica=%d\n", n); dropCount++; rows[n] = MISSING)
  :: ACTION(canBeginStep(n, next(n)), BeginStep(n, next(n)))
  :: ACTION(canBeginStep(n, previous(n)), BeginStep(n, previous(n)))
  :: ACTION(canRebuild(next(n)), Rebuild(n, next(n)))
  :: ACTION(canRebuild(previous(n)), Rebuild(n, previous(n)))
  :: ACTION(isStaged && origins[n] != n, printf("STEP CompareOwnedRows replica=%d\n", n); origins[n] = n)
  :: ACTION(!isStaged && areAllCurrent && isRight(n) && !needsOperator, Decide(n))
  od
}

proctype Leader() {
  do
  :: ACTION(writeCount < maxWrites, printf("STEP Write\n"); writeCount++)
  :: ACTION(isStaged, CommitStagedRow())
  :: ACTION(canCompare, CompareDigests())
  :: ACTION(canDeleteFormerRow, DeleteFormerRow())
  :: ACTION(needsOperator && areAllCurrent && isGood(0) && isGood(1) && isGood(2), printf("STEP DeleteSavedRows\n"); isDisputed = false)
  :: ACTION(hasStep, printf("STEP AbandonStep\n"); EndStep())
  :: ACTION(!isStaged && areAllCurrent && !isRight(0) && !isRight(1) && !isRight(2), printf("STEP LeaveUndecided\n"); isDisputed = true)
  od
}

init {
  byte index;
  atomic {
    CONFIGURE;
    FOR_EACH(index, REPLICAS) { rows[index] = FIRST_VALUE; origins[index] = index; stagedOrigins[index] = (isStaged -> index : 0); run Replica(index) };
    run Leader()
  }
}
