/*
 * One copy whose rows reach the three replicas of the recipient as table files, outside the log.
 * The log appears as its committed entries, and only names the files. Each replica has a
 * volatile state, a durable state and durable files.
 *
 * The donor may always supply a file that is not logged yet, and never one that is.
 */

#include "checks.pml"

#define REPLICAS 3
#define QUORUM 2
#ifndef FILES
#define FILES 2 /* Leader and MistakeFile assume this value. */
#endif

byte fileCount = FILES;
bool hasTwoDonorLeaders; /* Both files are for one range. Otherwise they are for consecutive ranges. */
bool commitsCopy = true;
bool dropsCopy;
byte maxCrashes = 1;
byte maxDiskLosses;
byte maxReplacements;

mtype = {
  RowsAreExact,   /* a replica has exactly the accepted files' rows after the commit, and none after the drop */
  ReplicasCatchUp /* while a replica is behind the log, some replica can take a step toward its end */
};
mtype = { FileIsFetched, FileIsSkipped, ReplicaIsRebuilt, EarlyIngestionIsRepeated, AllFilesAreDeleted }; /* goals */
mtype = {
  file_logged_without_quorum,    /* one holder suffices */
  unsynced_file_counts,          /* a replica counts as a holder before the file is durable */
  file_id_names_range,           /* two donor leaders give their files for one range the same id */
  refused_file_is_ingested,      /* a batch ingests its file before it checks the cursor */
  file_deleted_before_flush,     /* a file is deleted when its entry is applied, not when that is durable */
  volatile_drop_deletes_file,    /* a file is deleted when the drop is applied, not when that is durable */
  unknown_copy_deletes_file,     /* a replica that has not applied the copy's first entry deletes its files */
  absent_copy_counts_as_dropped, /* a peer says "dropped" of any copy that it no longer has */
  drop_spares_skipped_range,     /* a drop deletes only the rows that this replica knows it ingested */
  rebuild_on_first_answer,       /* a replica discards its state although another peer may have the file */
  replacement_lacks_file         /* a replica is replaced by one that has not applied the logged files */
};

/* ---- The log. Index 1 begins the copy, batches follow, and the last entry commits or drops it. ---- */

#define BEGIN_INDEX 1
byte lastIndex = BEGIN_INDEX;
byte fileIndexes[FILES]; /* the index of the batch that names the file, or 0 */
byte acceptedFiles;      /* the logged files whose batch starts at the copy's cursor */
byte endIndex;
bool isDropped;

#define isScanComplete (hasTwoDonorLeaders -> acceptedFiles != 0 : acceptedFiles == BIT(fileCount) - 1)

/* ---- Replicas. A set of rows is the bit set of the files that they came from. ---- */

typedef Replica {
  bool hasState;
  byte appliedIndex;
  byte durableIndex;
  byte rows;
  byte durableRows;
  byte unflushedIngestions; /* they may survive a crash that loses their entries */
  byte files;
  byte unsyncedFiles;       /* only under unsynced_file_counts */
  byte skippedFiles         /* only under drop_spares_skipped_range */
}
Replica replicas[REPLICAS];

byte crashCount, diskLossCount, replacementCount;
byte eachReplica, eachFile, enabledCount;

#define peer(r, offset) replicas[(r + offset) % REPLICAS]
#define holds(replica, f) CONTAINS(replica.files, f)
#define holderCount(f) (holds(replicas[0], f) + holds(replicas[1], f) + holds(replicas[2], f))
#define hasEnded(index) (endIndex != 0 && index >= endIndex)

/* ---- The recipient's leader ---- */

#define canStageFile(r, f) \
  (endIndex == 0 && fileIndexes[f] == 0 && !holds(replicas[r], f) \
   && (hasTwoDonorLeaders || acceptedFiles == BIT(f) - 1))
inline StageFile(r, f) {
  printf("STEP StageFile replica=%d file=%d\n", r, f);
  replicas[r].files = replicas[r].files | BIT(f);
  replicas[r].unsyncedFiles = (HAS_RACE(unsynced_file_counts) -> replicas[r].unsyncedFiles | BIT(f) : 0)
}

#define canLogBatch(f) \
  (endIndex == 0 && fileIndexes[f] == 0 && holderCount(f) >= (HAS_RACE(file_logged_without_quorum) -> 1 : QUORUM))
inline LogBatch(f) {
  printf("STEP LogBatch file=%d\n", f);
  lastIndex++;
  fileIndexes[f] = lastIndex;
  acceptedFiles = acceptedFiles | (isScanComplete -> 0 : BIT(f))
}

inline LogEnd(isDrop) {
  printf("STEP LogEnd dropped=%d\n", isDrop);
  lastIndex++;
  endIndex = lastIndex;
  isDropped = isDrop
}

/* ---- Applying ---- */

#define isNextIndex(r, index) (replicas[r].hasState && replicas[r].appliedIndex + 1 == index)
#define needsFile(r, f) (isNextIndex(r, fileIndexes[f]) && CONTAINS(acceptedFiles, f))
#define lacksFile(r, f) (needsFile(r, f) && !holds(replicas[r], f))

#define canApplyBegin(r) isNextIndex(r, BEGIN_INDEX)
inline ApplyBegin(r) {
  printf("STEP ApplyBegin replica=%d\n", r);
  replicas[r].appliedIndex++
}

inline ingestFile(r, file) {
  replicas[r].rows = replicas[r].rows | BIT(file);
  replicas[r].unflushedIngestions = replicas[r].unflushedIngestions | BIT(file)
}

/* A batch that does not start at the cursor needs no file. */
#define canApplyBatch(r, f) (isNextIndex(r, fileIndexes[f]) && !lacksFile(r, f))
inline ApplyBatch(r, f) {
  printf("STEP ApplyBatch replica=%d file=%d\n", r, f);
  markGoal(EarlyIngestionIsRepeated, needsFile(r, f) && CONTAINS(replicas[r].rows, f));
  if
  :: needsFile(r, f) || (HAS_RACE(refused_file_is_ingested) && holds(replicas[r], f)) -> ingestFile(r, f)
  :: else
  fi;
  replicas[r].appliedIndex++
}

#define canMistakeFile(r, f) (HAS_RACE(file_id_names_range) && needsFile(r, f) && holds(replicas[r], 1 - f))
inline MistakeFile(r, f) {
  printf("STEP MistakeFile replica=%d file=%d\n", r, f);
  ingestFile(r, (1 - f));
  replicas[r].appliedIndex++
}

#define canApplyEnd(r) isNextIndex(r, endIndex)
inline ApplyEnd(r) {
  printf("STEP ApplyEnd replica=%d\n", r);
  replicas[r].rows = (isDropped -> replicas[r].rows & replicas[r].skippedFiles : replicas[r].rows);
  replicas[r].appliedIndex++
}

#define canFlush(r) (replicas[r].durableIndex < replicas[r].appliedIndex)
inline Flush(r) {
  printf("STEP Flush replica=%d\n", r);
  replicas[r].durableIndex = replicas[r].appliedIndex;
  replicas[r].durableRows = replicas[r].rows;
  replicas[r].unflushedIngestions = 0
}

/* ---- A replica that lacks a file ---- */

#define canFetchFile(r, f) (lacksFile(r, f) && holderCount(f) > 0)
inline FetchFile(r, f) {
  printf("STEP FetchFile replica=%d file=%d\n", r, f);
  markGoal(FileIsFetched, true);
  replicas[r].files = replicas[r].files | BIT(f)
}

#define saysDropped(replica) \
  (hasEnded(replica.appliedIndex) && (isDropped || HAS_RACE(absent_copy_counts_as_dropped)))
#define canSkipFile(r, f) (lacksFile(r, f) && (saysDropped(peer(r, 1)) || saysDropped(peer(r, 2))))
inline SkipFile(r, f) {
  printf("STEP SkipFile replica=%d file=%d\n", r, f);
  markGoal(FileIsSkipped, true);
  replicas[r].skippedFiles = (HAS_RACE(drop_spares_skipped_range) -> replicas[r].skippedFiles | BIT(f) : 0);
  replicas[r].appliedIndex++
}

#define setState(r, isPresent, index, newRows) \
  replicas[r].hasState = isPresent; \
  replicas[r].appliedIndex = index; \
  replicas[r].durableIndex = replicas[r].appliedIndex; \
  replicas[r].rows = newRows; \
  replicas[r].durableRows = replicas[r].rows; \
  replicas[r].unflushedIngestions = 0

/*
 * Every peer must say that it lacks the file, or a quorum must have flushed its entry. Silence is no answer. The replica
 * keeps its other files.
 */
#define hasFlushedEntry(replica, f) (replica.hasState && replica.durableIndex >= fileIndexes[f])
#define hasDiscardedFile(replica, f) (replica.appliedIndex >= fileIndexes[f] && !holds(replica, f))
#define canRequestRebuild(r, f) \
  (lacksFile(r, f) && (hasDiscardedFile(peer(r, 1), f) || hasDiscardedFile(peer(r, 2), f)) \
   && (holderCount(f) == 0 || (hasFlushedEntry(peer(r, 1), f) && hasFlushedEntry(peer(r, 2), f)) \
       || HAS_RACE(rebuild_on_first_answer)))
inline RequestRebuild(r) {
  printf("STEP RequestRebuild replica=%d\n", r);
  markGoal(ReplicaIsRebuilt, true);
  setState(r, false, 0, 0)
}

#define canInstallSnapshot(r, offset) (!replicas[r].hasState && peer(r, offset).hasState)
inline InstallSnapshot(r, offset) {
  printf("STEP InstallSnapshot replica=%d source=%d\n", r, (r + offset) % REPLICAS);
  setState(r, true, peer(r, offset).appliedIndex, peer(r, offset).rows)
}

/*
 * The earliest safe deletion. The code waits longer, for the retained index, which spares its
 * peers a rebuild; but the disk budget may raise that index, so no property may depend on it.
 */
#define isEntryDurable(r, f) \
  (fileIndexes[f] != 0 && fileIndexes[f] <= \
   (HAS_RACE(file_deleted_before_flush) -> replicas[r].appliedIndex : replicas[r].durableIndex))
#define canDeleteFile(r, f) \
  (holds(replicas[r], f) \
   && (isEntryDurable(r, f) || hasEnded(replicas[r].durableIndex) \
       || (HAS_RACE(volatile_drop_deletes_file) && isDropped && hasEnded(replicas[r].appliedIndex)) \
       || (HAS_RACE(unknown_copy_deletes_file) && replicas[r].appliedIndex < BEGIN_INDEX)))
inline DeleteFile(r, f) {
  printf("STEP DeleteFile replica=%d file=%d\n", r, f);
  replicas[r].files = replicas[r].files & ~BIT(f);
  markGoal(AllFilesAreDeleted,
      endIndex != 0 && !isDropped && (replicas[0].files | replicas[1].files | replicas[2].files) == 0)
}

/* ---- Faults and membership ---- */

#define canCrash(r) (crashCount < maxCrashes && (canFlush(r) || replicas[r].unsyncedFiles != 0))
inline Crash(r, keepsIngestions) {
  printf("STEP Crash replica=%d keeps_ingestions=%d\n", r, keepsIngestions);
  crashCount++;
  replicas[r].files = replicas[r].files & ~replicas[r].unsyncedFiles;
  replicas[r].unsyncedFiles = 0;
  setState(r, replicas[r].hasState, replicas[r].durableIndex,
      replicas[r].durableRows | (keepsIngestions -> replicas[r].unflushedIngestions : 0))
}

inline LoseDisk(r) {
  printf("STEP LoseDisk replica=%d\n", r);
  diskLossCount++;
  replicas[r].files = 0;
  setState(r, false, 0, 0)
}

/* The former host keeps its files until the new replica has durably applied every entry that may name one. */
#define canReplaceReplica(r, offset) \
  (replacementCount < maxReplacements && peer(r, offset).hasState \
   && (peer(r, offset).appliedIndex == lastIndex || HAS_RACE(replacement_lacks_file)))
inline ReplaceReplica(r, offset) {
  printf("STEP ReplaceReplica replica=%d\n", r);
  replacementCount++;
  replicas[r].files = 0;
  InstallSnapshot(r, offset)
}

/* ---- Properties ---- */

#define isCaughtUp(r) (replicas[r].appliedIndex == lastIndex)

inline checkInvariants() {
  enabledCount = 0;
  FOR_EACH(eachReplica, REPLICAS) {
    check(RowsAreExact, !hasEnded(replicas[eachReplica].appliedIndex)
        || replicas[eachReplica].rows == (isDropped -> 0 : acceptedFiles));
    enabledCount = enabledCount + canApplyBegin(eachReplica) + canApplyEnd(eachReplica) +
        canInstallSnapshot(eachReplica, 1) + canInstallSnapshot(eachReplica, 2);
    FOR_EACH(eachFile, FILES) {
      enabledCount = enabledCount + canApplyBatch(eachReplica, eachFile) + canFetchFile(eachReplica, eachFile) +
          canSkipFile(eachReplica, eachFile) + canRequestRebuild(eachReplica, eachFile)
    }
  }
  check(ReplicasCatchUp, enabledCount > 0 || (isCaughtUp(0) && isCaughtUp(1) && isCaughtUp(2)));
  eachReplica = 0; eachFile = 0; enabledCount = 0
}

/* ---- Drivers ---- */

#define ACTION(guard, effect) d_step { (guard) -> effect; checkInvariants() }

proctype Leader() {
  do
  :: ACTION(canLogBatch(0), LogBatch(0))
  :: ACTION(canLogBatch(1), LogBatch(1))
  :: ACTION(commitsCopy && endIndex == 0 && isScanComplete, LogEnd(false))
  :: ACTION(dropsCopy && endIndex == 0, LogEnd(true))
  od
}

proctype Host(byte r) {
  do
  :: ACTION(canApplyBegin(r), ApplyBegin(r))
  :: ACTION(canApplyEnd(r), ApplyEnd(r))
  :: ACTION(canFlush(r), Flush(r))
  :: ACTION(canCrash(r), Crash(r, false))
  :: ACTION(canCrash(r), Crash(r, true))
  :: ACTION(diskLossCount < maxDiskLosses, LoseDisk(r))
  :: ACTION(canInstallSnapshot(r, 1), InstallSnapshot(r, 1))
  :: ACTION(canInstallSnapshot(r, 2), InstallSnapshot(r, 2))
  :: ACTION(canReplaceReplica(r, 1), ReplaceReplica(r, 1))
  :: ACTION(canReplaceReplica(r, 2), ReplaceReplica(r, 2))
  od
}

proctype File(byte r; byte f) {
  do
  :: ACTION(canStageFile(r, f), StageFile(r, f))
  :: ACTION(canApplyBatch(r, f), ApplyBatch(r, f))
  :: ACTION(canMistakeFile(r, f), MistakeFile(r, f))
  :: ACTION(canFetchFile(r, f), FetchFile(r, f))
  :: ACTION(canSkipFile(r, f), SkipFile(r, f))
  :: ACTION(canRequestRebuild(r, f), RequestRebuild(r))
  :: ACTION(canDeleteFile(r, f), DeleteFile(r, f))
  od
}

init {
  byte first, second;
  atomic {
    CONFIGURE;
    run Leader();
    FOR_EACH(first, REPLICAS) {
      /* One replica has yet to learn of the copy. */
      setState(first, true, (first == 0 -> 0 : BEGIN_INDEX), 0);
      run Host(first);
      FOR_EACH(second, fileCount) { run File(first, second) }
    }
  }
}
