/*
 * One staged copy whose rows reach the three replicas of the recipient as table files, outside the
 * log. The log appears as its committed entries, and only names the files. A file is temporary: a
 * replica may lack it when it applies the entry, and always lacks it in a replay. An ingestion that
 * fails is the same step: its gap is saved with the entry, and no report, rewind or confirmation precedes it.
 *
 * The donor supplies any range again until the confirmation. Until the commit the copy can be dropped.
 */

#include "checks.pml"

#define REPLICAS 3
#define QUORUM 2
#define MAX_INDEX 15
#define NO_GAP FILES
#define NO_REPLICA REPLICAS

byte fileCount = FILES;
/* The faults that may still happen. */
byte missedFileCount;
byte crashCount;
byte diskLossCount;
byte silenceCount;
byte fullReplica = NO_REPLICA; /* It never has space for a file. */
byte writeCount;
bool compactsLog;
bool commitsAtOnce = true; /* One entry stands for the confirmation, the preparation and the commit. */
bool mayAbort;

mtype = {
  RowsAreExact,   /* a replica that has applied the commit has exactly the rows of the confirmed files */
  ReplicasCatchUp /* once faults cease, every live replica applies the log, and a quorum with space commits or drops the copy */
};
mtype = { RewoundCopyIsConfirmed, ReplicaIsRebuilt, ReplayFindsRows, CopyWithGapIsDropped }; /* goals */
mtype = {
  entry_waits_for_file,       /* a replica that lacks a file stops applying */
  replay_ignores_stored_rows, /* a replayed batch is a gap although its file was ingested */
  report_before_ingestion,    /* a replica reports before its ingestions are durable */
  report_before_rewind_flush, /* a replica reports while a replay would repeat the rewind */
  report_outlives_state,      /* a report counts after its replica's state was lost or discarded */
  report_outlives_rewind,     /* a report counts for files that a rewind has replaced */
  confirmation_without_quorum,
  gap_is_not_rewound,
  rewind_keeps_rows,
  gap_passes_commit,          /* a replica with a gap applies the commit */
  gap_stops_at_confirmation,  /* a replica with a gap needs a snapshot although the copy may never commit */
  confirmed_gap_is_ignored,   /* the leader keeps a confirmed copy of which a member has a gap */
  prepare_without_reports,    /* the reports of the confirmation suffice for the preparation */
  prepared_gap_is_ignored,    /* a replica with a gap counts as recovered while the move may have committed */
  snapshot_omits_gap,         /* a snapshot of an incomplete copy arrives as a complete one */
  gap_prevents_snapshot,      /* a replica offers no snapshot while it has an unconfirmed gap */
  gap_counts_as_flush         /* a state with a gap lets the log be discarded */
};

/* ---- The log. The cursor counts files, and a set of rows is the bit set of their batches' indexes. ---- */

#define BATCH 1
#define REWIND 2
#define CONFIRMATION 3
#define WRITE 4 /* of another chunk */
#define PREPARE 5
#define COMMIT 6
#define DROP 7
byte kinds[MAX_INDEX + 1];
byte ranges[MAX_INDEX + 1]; /* the cursor at which a batch begins, or to which a rewind returns */
byte lastIndex, baseIndex, rewindIndex, cursor;
int rowsFrom[FILES + 1];    /* the batches ever logged at or above each cursor */
int expectedRows;

bool wasPrepared;

#define isEnded (kinds[lastIndex] == COMMIT || kinds[lastIndex] == DROP)
#define isConfirmed (kinds[lastIndex] == CONFIRMATION || kinds[lastIndex] == PREPARE || isEnded)
#define rowsAt(range) (rowsFrom[range] & ~rowsFrom[range + 1])

/* ---- Replicas ---- */

typedef Replica {
  byte appliedIndex, durableIndex;
  byte gap = NO_GAP, durableGap = NO_GAP; /* the cursor of the first missing file */
  int rows, durableRows;
  int pendingRows;    /* ingestions that are not durable yet */
  byte restartIndex;  /* the files of the entries up to here were lost in a restart */
  byte recoveryIndex; /* an emptied disk is wrong until this entry is applied */
  bool hasReported;
  bool awaitsSnapshot /* it has requested one, and applies nothing */
}
Replica replicas[REPLICAS];
byte silentReplica = NO_REPLICA;
byte each;

#define self replicas[r]
#define isLive(r) (silentReplica != r)
#define nextKind(r) (isLive(r) && replicas[r].appliedIndex >= baseIndex && !replicas[r].awaitsSnapshot \
    -> kinds[replicas[r].appliedIndex + 1] : 0)
#define COUNT_REPLICAS(predicate) (predicate(0) + predicate(1) + predicate(2))

/* ---- The leader: StagingQueue and StagingReports ---- */

#define acknowledges(r) (isLive(r) && replicas[r].appliedIndex >= baseIndex)
#define canLog (!isConfirmed && COUNT_REPLICAS(acknowledges) >= QUORUM)
inline appendEntry(kind, range) {
  lastIndex++;
  kinds[lastIndex] = kind;
  ranges[lastIndex] = range
}

inline LogBatch() {
  printf("STEP LogBatch\n");
  appendEntry(BATCH, cursor);
  cursor++;
  FOR_EACH(each, cursor) { rowsFrom[each] = rowsFrom[each] | BIT(lastIndex) }
  expectedRows = expectedRows | BIT(lastIndex)
}

/* The gap of a replica that the leader does not await causes no rewind. */
#define canLogRewind(r) (canLog && isLive(r) && r != fullReplica && self.gap != NO_GAP \
    && self.appliedIndex >= rewindIndex && !HAS_RACE(gap_is_not_rewound))
inline LogRewind(r) {
  printf("STEP LogRewind replica=%d\n", r);
  cursor = replicas[r].gap;
  appendEntry(REWIND, cursor);
  rewindIndex = lastIndex;
  expectedRows = expectedRows & ~rowsFrom[cursor];
  FOR_EACH(each, REPLICAS) {
    replicas[each].hasReported = replicas[each].hasReported && HAS_RACE(report_outlives_rewind)
  }
}

/* The grace period for the third replica may end at any moment. */
#define isReporter(r) replicas[r].hasReported
#define hasReports (COUNT_REPLICAS(isReporter) >= (HAS_RACE(confirmation_without_quorum) -> 1 : QUORUM))
#define canLogConfirmation (canLog && cursor == fileCount && hasReports)
inline LogConfirmation() {
  printf("STEP LogConfirmation\n");
  wasPrepared = commitsAtOnce;
  appendEntry((commitsAtOnce -> COMMIT : CONFIRMATION), 0)
}

#define canLogAfter(kind) (kinds[lastIndex] == kind && COUNT_REPLICAS(acknowledges) >= QUORUM)
#define canLogPrepare (canLogAfter(CONFIRMATION) && (hasReports || HAS_RACE(prepare_without_reports)))
inline LogPrepare() {
  printf("STEP LogPrepare\n");
  wasPrepared = true;
  appendEntry(PREPARE, 0)
}

/* The receipt may have left at once, so a later gap cannot prevent the commit. */
inline LogCommit() {
  printf("STEP LogCommit\n");
  appendEntry(COMMIT, 0)
}

#define reportsConfirmedGap(r) (canLogAfter(CONFIRMATION) && isLive(r) && self.gap != NO_GAP \
    && self.appliedIndex == lastIndex && !HAS_RACE(confirmed_gap_is_ignored))
inline LogDrop() {
  printf("STEP LogDrop\n");
  mayAbort = false;
  appendEntry(DROP, 0)
}

/* ---- Each replica: RecipientActions and StagingReporter ---- */

#define mayHoldFile(r) (self.appliedIndex >= self.restartIndex && r != fullReplica)
inline IngestFile(r) {
  printf("STEP IngestFile replica=%d\n", r);
  self.appliedIndex++;
  self.rows = self.rows | BIT(self.appliedIndex);
  self.pendingRows = self.pendingRows | BIT(self.appliedIndex)
}

#define canApplyWithoutFile(r) \
  (nextKind(r) == BATCH && (!mayHoldFile(r) || missedFileCount > 0) && !HAS_RACE(entry_waits_for_file))
inline ApplyWithoutFile(r) {
  printf("STEP ApplyWithoutFile replica=%d\n", r);
  missedFileCount = missedFileCount - mayHoldFile(r);
  self.appliedIndex++;
  if
  :: (self.rows & rowsAt(ranges[self.appliedIndex])) != 0 && !HAS_RACE(replay_ignores_stored_rows) ->
     markGoal(ReplayFindsRows, isConfirmed)
  :: else -> self.gap = (self.gap == NO_GAP -> ranges[self.appliedIndex] : self.gap)
  fi
}

inline ApplyRewind(r) {
  printf("STEP ApplyRewind replica=%d\n", r);
  self.appliedIndex++;
  self.rows = (HAS_RACE(rewind_keeps_rows) -> self.rows : self.rows & ~rowsFrom[ranges[self.appliedIndex]]);
  self.gap = (self.gap >= ranges[self.appliedIndex] -> NO_GAP : self.gap)
}

#define needsRows(kind) (kind == COMMIT || (kind == CONFIRMATION && HAS_RACE(gap_stops_at_confirmation)))
#define isIncomplete(r) (replicas[r].awaitsSnapshot \
    || (needsRows(kinds[replicas[r].appliedIndex + 1]) && replicas[r].gap != NO_GAP))

#define canApplyCommit(r) (nextKind(r) == COMMIT && (self.gap == NO_GAP || HAS_RACE(gap_passes_commit)))
inline ApplyCommit(r) {
  printf("STEP ApplyCommit replica=%d\n", r);
  self.appliedIndex++;
  check(RowsAreExact, self.rows == expectedRows);
  markGoal(RewoundCopyIsConfirmed, rewindIndex > 0)
}

inline ApplyDrop(r) {
  printf("STEP ApplyDrop replica=%d\n", r);
  markGoal(CopyWithGapIsDropped, replicas[0].gap != NO_GAP && replicas[1].gap != NO_GAP && replicas[2].gap != NO_GAP);
  self.appliedIndex++;
  self.rows = 0;
  self.pendingRows = 0;
  self.gap = NO_GAP
}

/* Only a follower requests it, so some other replica can lead. */
#define hasPreparedGap(r) (replicas[r].gap != NO_GAP && kinds[replicas[r].appliedIndex] == PREPARE \
    && !HAS_RACE(prepared_gap_is_ignored))
#define mayLead(r) (isLive(r) && !replicas[r].awaitsSnapshot)
#define canRequestSnapshot(r) \
  (mayLead(r) && hasPreparedGap(r) && self.appliedIndex == lastIndex && COUNT_REPLICAS(mayLead) > 1)
inline RequestSnapshot(r) {
  printf("STEP RequestSnapshot replica=%d\n", r);
  self.awaitsSnapshot = true
}

#define canReport(r) (!wasPrepared && !isEnded && cursor == fileCount && isLive(r) && !self.hasReported \
    && self.appliedIndex == lastIndex && self.gap == NO_GAP \
    && (self.pendingRows == 0 || HAS_RACE(report_before_ingestion)) \
    && (self.durableIndex >= rewindIndex || HAS_RACE(report_before_rewind_flush)))
inline Report(r) {
  printf("STEP Report replica=%d\n", r);
  self.hasReported = true
}

/* ---- The store, log retention and snapshots. rebuild.pml has the steps of a snapshot. ---- */

inline CompleteIngestions(r) {
  printf("STEP CompleteIngestions replica=%d\n", r);
  self.durableRows = self.durableRows | self.pendingRows;
  self.pendingRows = 0
}

inline saveState(r) {
  self.durableIndex = self.appliedIndex;
  self.durableGap = self.gap;
  self.durableRows = self.rows;
  self.pendingRows = 0
}

inline Flush(r) {
  printf("STEP Flush replica=%d\n", r);
  saveState(r)
}

inline replaceState(r, newIndex, newRows, newGap) {
  self.appliedIndex = newIndex;
  self.rows = newRows;
  self.gap = newGap;
  self.awaitsSnapshot = false;
  self.hasReported = self.hasReported && HAS_RACE(report_outlives_state);
  saveState(r)
}

#define releasesEntry(r) \
  (replicas[r].durableIndex > baseIndex && (replicas[r].durableGap == NO_GAP || HAS_RACE(gap_counts_as_flush)))

#define canInstallSnapshot(r, source) (isLive(r) && isLive(source) \
    && (self.appliedIndex < baseIndex || isIncomplete(r)) && !isIncomplete(source) \
    && replicas[source].appliedIndex > self.appliedIndex && replicas[source].durableIndex >= baseIndex \
    && replicas[source].durableIndex == replicas[source].appliedIndex \
    && (replicas[source].gap == NO_GAP || !HAS_RACE(gap_prevents_snapshot)))
inline InstallSnapshot(r, source) {
  printf("STEP InstallSnapshot replica=%d\n", r);
  markGoal(ReplicaIsRebuilt, isIncomplete(r));
  replaceState(r, replicas[source].appliedIndex, replicas[source].rows,
      (HAS_RACE(snapshot_omits_gap) -> NO_GAP : replicas[source].gap))
}

/* ---- Faults ---- */

inline restartReplica(index) {
  replicas[index].appliedIndex = replicas[index].durableIndex;
  replicas[index].gap = replicas[index].durableGap;
  replicas[index].rows = replicas[index].durableRows;
  replicas[index].pendingRows = 0;
  replicas[index].awaitsSnapshot = false;
  replicas[index].restartIndex = lastIndex
}

inline Crash(r) {
  printf("STEP Crash replica=%d\n", r);
  crashCount--;
  restartReplica(r)
}

inline CutPower() {
  printf("STEP CutPower\n");
  crashCount--;
  FOR_EACH(each, REPLICAS) { restartReplica(each) }
}

/*
 * One wrong disk at a time. A replica recovers only while both of its peers answer. An emptied disk whose gap arises
 * after the preparation is wrong until its snapshot. Before the preparation no order is needed, unless the log is discarded.
 */
#define isRecovered(r) (replicas[r].appliedIndex >= replicas[r].recoveryIndex \
    && !(replicas[r].recoveryIndex > 0 && hasPreparedGap(r)))
#define isGroupHealthy (COUNT_REPLICAS(isRecovered) == REPLICAS && silentReplica == NO_REPLICA)
#define canLoseDisk (diskLossCount > 0 && (isGroupHealthy || (!commitsAtOnce && !wasPrepared && !compactsLog)))
inline LoseDisk(r) {
  printf("STEP LoseDisk replica=%d\n", r);
  diskLossCount--;
  replaceState(r, 0, 0, NO_GAP);
  self.restartIndex = lastIndex;
  self.recoveryIndex = lastIndex
}

inline FallSilent(r) {
  printf("STEP FallSilent replica=%d\n", r);
  silenceCount--;
  silentReplica = r
}

/* ---- Drivers ---- */

/* Merges equivalent states. Once no crash remains, an immediate flush enables every step that a later one would. */
inline normalize(r) {
  if
  :: crashCount == 0 -> saveState(r)
  :: else
  fi;
  self.restartIndex = (self.restartIndex > self.appliedIndex -> self.restartIndex : 0);
  self.recoveryIndex = (self.recoveryIndex > self.durableIndex || hasPreparedGap(r) -> self.recoveryIndex : 0);
  self.hasReported = self.hasReported && !wasPrepared && !isEnded
}

#define ACTION(guard, effect) d_step { (guard) -> effect; FOR_EACH(each, REPLICAS) { normalize(each) }; each = 0 }
#define canStage(r) (isLive(r) && r != fullReplica)
#define isCaughtUp(r) (!isLive(r) || replicas[r].appliedIndex == lastIndex)

proctype Leader() {
  do
  :: ACTION(canLog && cursor < fileCount, LogBatch())
  :: ACTION(canLog && writeCount > 0, writeCount--; appendEntry(WRITE, 0))
  :: ACTION(canLogConfirmation, LogConfirmation())
  :: ACTION(canLogPrepare, LogPrepare())
  :: ACTION(canLogAfter(PREPARE), LogCommit())
  :: ACTION(mayAbort && (canLogAfter(CONFIRMATION) || canLogAfter(PREPARE)), LogDrop())
  :: ACTION(mayAbort, mayAbort = false)
  :: ACTION(compactsLog && COUNT_REPLICAS(releasesEntry) >= QUORUM, baseIndex++)
  :: ACTION(crashCount > 0, CutPower())
  :: ACTION(missedFileCount + crashCount + diskLossCount + silenceCount > 0,
         missedFileCount = 0; crashCount = 0; diskLossCount = 0; silenceCount = 0)
  /* Every step advances an index or uses up a fault, so each run ends here. */
  :: timeout -> check(ReplicasCatchUp, (isEnded || COUNT_REPLICAS(canStage) < QUORUM)
         && COUNT_REPLICAS(isCaughtUp) == REPLICAS)
  od
}

proctype Host(byte r) {
  do
  :: ACTION(nextKind(r) == BATCH && mayHoldFile(r), IngestFile(r))
  :: ACTION(canApplyWithoutFile(r), ApplyWithoutFile(r))
  :: ACTION(nextKind(r) == WRITE, self.appliedIndex++)
  :: ACTION(nextKind(r) == REWIND, ApplyRewind(r))
  :: ACTION((nextKind(r) == CONFIRMATION || nextKind(r) == PREPARE) && !isIncomplete(r), self.appliedIndex++)
  :: ACTION(canApplyCommit(r), ApplyCommit(r))
  :: ACTION(nextKind(r) == DROP, ApplyDrop(r))
  :: ACTION(reportsConfirmedGap(r), LogDrop())
  :: ACTION(canRequestSnapshot(r), RequestSnapshot(r))
  :: ACTION(canReport(r), Report(r))
  :: ACTION(canLogRewind(r), LogRewind(r))
  :: ACTION(isLive(r) && self.pendingRows != 0, CompleteIngestions(r))
  :: ACTION(isLive(r) && self.durableIndex < self.appliedIndex, Flush(r))
  :: ACTION(canInstallSnapshot(r, (r + 1) % REPLICAS), InstallSnapshot(r, (r + 1) % REPLICAS))
  :: ACTION(canInstallSnapshot(r, (r + 2) % REPLICAS), InstallSnapshot(r, (r + 2) % REPLICAS))
  :: ACTION(crashCount > 0, Crash(r))
  :: ACTION(canLoseDisk, LoseDisk(r))
  :: ACTION(silenceCount > 0 && isGroupHealthy, FallSilent(r))
  od
}

init {
  atomic {
    CONFIGURE;
    run Leader();
    FOR_EACH(each, REPLICAS) { run Host(each) }
    each = 0
  }
}
