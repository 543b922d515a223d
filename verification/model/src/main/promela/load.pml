/*
 * A restore or an import as a job: the coordinator, and one shard that loads two segments of two rows each.
 * tables.pml covers how a segment's files reach the replicas, so staging is one step here.
 *
 * A directive is the epoch of the coordinator's state that it lists, and the shard may skip to any later one.
 * A job is named by the epoch of its begin. The coordinator keeps the last report that has reached it, however old.
 */

#include "checks.pml"

#define KEYS (2 * SEGMENTS)
#define MAX_EPOCH 7
#define ALL_KEYS (BIT(KEYS) - 1)

bool imports, overwrites;
byte maxWrites, maxCuts;

mtype = {
  LoadIsComplete,     /* a job commits only when the shard has loaded every row */
  AbortedLoadStays,   /* an aborted job never commits */
  ImportIsOneWrite,   /* each imported row takes effect once, as a SET or a SET NX would */
  IncrementHasImport, /* the backup after an imported row's commit contains it */
  CopyHasImport,      /* a copy of the chunks has the rows that were loaded after its scan */
  DiscardedRestoreFinishes, MergedImportCommits /* goals */
};
mtype = {
  report_outlives_job,   /* the report of an earlier run of the restore counts */
  discard_keeps_progress,  /* a shard that has deleted its rows still counts them as loaded */
  end_ignores_abort,       /* the leader's memory decides whether the job is active */
  switch_drops_rows,       /* a switch does not carry the existing rows over */
  merging_segment_dropped, /* a segment is loaded again although some of its rows were merged */
  switch_across_cut,       /* a segment that began before a cut is switched */
  copy_outlives_begin      /* a kept copy resumes after a load */
};
mtype = { none, loading, discarding };
mtype = { absent, userValue, loadedValue };

/* Coordinator. */
byte epoch;
mtype listed[MAX_EPOCH + 1] = none;
bool isActive, isEnded, wasDiscarded;
bool reportIsComplete;
byte reportEpoch;
byte proposedEpoch; /* of an EndLoad that is in the log, or 0 */
bool hasCopy, copyHasScanned;

/* Shard. */
byte shardEpoch;
mtype rows[KEYS] = absent;
byte nextSegment;
bool isStaged, spansCut, isMerging, hasMerged;
byte rowVersion, stagedVersion;

/* History variables. */
byte loadedKeys, keysAtScan;
byte cutVersion;

#define ACTION(guard, effect) d_step { (guard) -> effect }
#define shardLoads (listed[shardEpoch] == loading)

/* ---- Coordinator: LoadJobActions and LoadJobDriver ---- */

inline changeState(state) {
  epoch++;
  listed[epoch] = state
}

inline BeginLoad() {
  printf("STEP BeginLoad\n");
  isActive = true;
  hasCopy = hasCopy && HAS_RACE(copy_outlives_begin);
  copyHasScanned = copyHasScanned && hasCopy;
  changeState(loading)
}

inline Abort() {
  printf("STEP Abort\n");
  isActive = false;
  isEnded = imports;
  changeState(none)
}

inline Discard() {
  printf("STEP Discard\n");
  isActive = false;
  wasDiscarded = true;
  changeState(discarding)
}

inline EndLoad() {
  printf("STEP EndLoad\n");
  if
  :: proposedEpoch == epoch || (HAS_RACE(end_ignores_abort) && proposedEpoch + 1 == epoch && listed[epoch] == none) ->
     check(AbortedLoadStays, isActive);
     check(LoadIsComplete, loadedKeys == ALL_KEYS && listed[shardEpoch] != discarding && shardEpoch == epoch || !isActive);
     markGoal(DiscardedRestoreFinishes, wasDiscarded);
     markGoal(MergedImportCommits, hasMerged);
     isActive = false;
     isEnded = true;
     changeState(none)
  :: else
  fi;
  proposedEpoch = 0
}

inline CommitMove() {
  printf("STEP CommitMove\n");
  check(CopyHasImport, keysAtScan == loadedKeys);
  hasCopy = false;
  copyHasScanned = false
}

/* ---- Shard: LoadActions ---- */

inline dropSegment() {
  isStaged = false;
  isMerging = false;
  spansCut = false;
  stagedVersion = 0
}

inline ApplyDirective(newEpoch) {
  printf("STEP ApplyDirective epoch=%d\n", newEpoch);
  shardEpoch = newEpoch;
  if
  :: listed[shardEpoch] == discarding ->
     dropSegment();
     FOR_EACH(key, KEYS) { rows[key] = absent }
     loadedKeys = 0;
     nextSegment = (HAS_RACE(discard_keeps_progress) -> nextSegment : 0)
  :: listed[shardEpoch] == none -> dropSegment()
  :: else
  fi;
  key = 0
}

inline BeginSegment() {
  printf("STEP BeginSegment\n");
  isStaged = true;
  stagedVersion = rowVersion
}

inline loadRow(index, version, seesExisting) {
  check(ImportIsOneWrite, !CONTAINS(loadedKeys, index) && (seesExisting || overwrites || rows[index] == absent));
  check(IncrementHasImport, version >= cutVersion);
  loadedKeys = loadedKeys | BIT(index);
  rows[index] = (rows[index] == absent || overwrites || !seesExisting -> loadedValue : rows[index])
}

inline endSegment() {
  nextSegment++;
  dropSegment()
}

inline SwitchSegment() {
  printf("STEP SwitchSegment\n");
  loadRow(2 * nextSegment, stagedVersion, !HAS_RACE(switch_drops_rows));
  loadRow(2 * nextSegment + 1, stagedVersion, !HAS_RACE(switch_drops_rows));
  endSegment()
}

inline MergePage() {
  printf("STEP MergePage\n");
  hasMerged = true;
  loadRow(2 * nextSegment + isMerging, rowVersion, true);
  if
  :: isMerging -> endSegment()
  :: else -> isMerging = true
  fi
}

inline TakeCut() {
  printf("STEP TakeCut\n");
  maxCuts--;
  rowVersion++;
  cutVersion = rowVersion;
  spansCut = isStaged
}

inline Write(index, value) {
  printf("STEP Write key=%d\n", index);
  maxWrites--;
  rows[index] = value
}

/* ---- Drivers ---- */

proctype Coordinator() {
  do
  :: ACTION(!isActive && !isEnded && epoch < MAX_EPOCH - 1, BeginLoad())
  :: ACTION(isActive && epoch < MAX_EPOCH - 1, Abort())
  :: ACTION(!imports && !isEnded && epoch > 0 && epoch < MAX_EPOCH - 1 && listed[epoch] != discarding, Discard())
  :: ACTION(isActive && proposedEpoch == 0 && reportIsComplete && (reportEpoch == epoch || HAS_RACE(report_outlives_job)),
         printf("STEP ProposeEnd\n"); proposedEpoch = epoch)
  :: ACTION(proposedEpoch != 0, EndLoad())
  :: ACTION(imports && epoch == 0 && !hasCopy, printf("STEP OpenMove\n"); hasCopy = true)
  :: ACTION(hasCopy && !copyHasScanned && !isActive, printf("STEP Copy\n"); copyHasScanned = true; keysAtScan = loadedKeys)
  :: ACTION(copyHasScanned && !isActive && shardEpoch == epoch, CommitMove())
  od
}

proctype Shard() {
  byte key;
  do
  :: ACTION(shardEpoch < epoch, ApplyDirective(shardEpoch + 1))
  :: ACTION(shardEpoch + 1 < epoch, ApplyDirective(epoch))
  :: ACTION(shardLoads && !isStaged && nextSegment < SEGMENTS, BeginSegment())
  :: ACTION(isStaged && (!isMerging || HAS_RACE(merging_segment_dropped)), printf("STEP DropSegment\n"); dropSegment())
  :: ACTION(isStaged && !isMerging && (!spansCut || HAS_RACE(switch_across_cut)), SwitchSegment())
  :: ACTION(isStaged && imports, MergePage())
  :: ACTION(shardLoads, printf("STEP Report\n"); reportEpoch = shardEpoch; reportIsComplete = nextSegment == SEGMENTS)
  :: ACTION(imports && maxCuts > 0, TakeCut())
  :: ACTION(imports && maxWrites > 0, Write(0, userValue))
  :: ACTION(imports && maxWrites > 0, Write(0, absent))
  :: ACTION(imports && maxWrites > 0, Write(3, userValue))
  od
}

init {
  atomic {
    CONFIGURE;
    run Coordinator();
    run Shard()
  }
}
