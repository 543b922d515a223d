/*
 * The layers of one row in a repository: backups, one merge that pins nothing, prunes that keep the newest backup, and damage to the merged
 * layer. job.pml has the steps of a backup beside a prune, so here a backup is one step.
 */

#include "checks.pml"

#ifndef BACKUPS
#define BACKUPS 5
#endif

/* What a layer says of the row. Higher numbers are values. */
#define UNCHANGED 0
#define DELETED 1

bool mayDamage = true;

mtype = {
  MergedBackupIsExact, IntactBackupSurvives,
  MergeFreesInputs /* a reachability goal */
};
mtype = {
  merge_drops_deletes,      /* also if older layers remain */
  merge_has_own_directory,  /* which no manifest needs before a backup uses the merge */
  merge_counts_as_shared    /* a prune takes a merged layer for the newest of its inputs, and so does not read it */
};

byte backupCount, value = DELETED;
byte expectedValues[BACKUPS], contents[BACKUPS];
byte layers[BACKUPS];        /* bit sets: the backups whose layers each manifest names */
byte manifests, directories; /* bit sets */
byte usesMerge;              /* bit set: these manifests name the merged layer in place of that of mergeTop */

byte mergeInputs, mergeTop, mergeContent;
bool hasMergeFiles, hasMergeRecord, isMergeDamaged;
byte unneeded;               /* the directories that the running prune deletes */
byte each, index, result;    /* temporaries */

#define ACTION(guard, effect) d_step { (guard) -> effect }
#define newest (backupCount - 1)
#define isIntact(backup) (!CONTAINS(usesMerge, backup) || !isMergeDamaged)

/* Sets `result` to the newest content in the bit set `inputs`. */
inline readLayers(inputs, withMerge) {
  result = UNCHANGED;
  FOR_EACH(index, BACKUPS) {
    if
    :: CONTAINS(inputs, index) && (withMerge) && index == mergeTop -> result = (mergeContent == UNCHANGED -> result : mergeContent)
    :: else -> result = (CONTAINS(inputs, index) && contents[index] != UNCHANGED -> contents[index] : result)
    fi
  };
  index = 0
}

inline checkManifests() {
  FOR_EACH(each, BACKUPS) {
    if
    :: CONTAINS(manifests, each) ->
         readLayers(layers[each], CONTAINS(usesMerge, each));
         check(MergedBackupIsExact,
               (result == UNCHANGED -> DELETED : result) == expectedValues[each] && (layers[each] & ~directories) == 0 &&
               (hasMergeFiles || !CONTAINS(usesMerge, each)))
    :: else
    fi
  };
  each = 0;
  result = 0
}

/* ---- BackupSteps, Layers.applyMerges ---- */

inline AddBackup(isFull, change) {
  printf("STEP AddBackup full=%d change=%d\n", isFull, change);
  value = (change == UNCHANGED -> value : change);
  contents[backupCount] = (isFull -> value : change);
  expectedValues[backupCount] = value;
  layers[backupCount] = BIT(backupCount) | (isFull -> 0 : layers[newest]);
  if
  :: hasMergeRecord && CONTAINS(layers[backupCount], mergeTop) ->
       layers[backupCount] = layers[backupCount] & ~mergeInputs | BIT(mergeTop);
       usesMerge = usesMerge | BIT(backupCount)
  :: else
  fi;
  manifests = manifests | BIT(backupCount);
  directories = directories | BIT(backupCount);
  backupCount++;
  checkManifests()
}

proctype Backups() {
  do
  :: ACTION(backupCount < BACKUPS, AddBackup(true, backupCount + 2))
  :: ACTION(backupCount < BACKUPS && backupCount > 0, AddBackup(false, backupCount + 2))
  :: ACTION(backupCount < BACKUPS && backupCount > 0, AddBackup(false, DELETED))
  :: ACTION(backupCount < BACKUPS && backupCount > 0, AddBackup(false, UNCHANGED))
  od
}

/* ---- MergeSteps. It fails if an input is missing, and its late writes may recreate a deleted directory. ---- */

proctype Merge() {
  byte oldestInput;
  select(oldestInput : 0 .. BACKUPS - 2);
  backupCount > 1;
  ACTION(backupCount > oldestInput + 1 && CONTAINS(layers[newest], oldestInput),
         printf("STEP PlanMerge\n"); mergeTop = newest; mergeInputs = layers[newest] & ~(BIT(oldestInput) - 1));
  ACTION((mergeInputs & ~directories) == 0,
         printf("STEP MergeItem\n");
         readLayers(mergeInputs, false);
         mergeContent = (result == DELETED && (mergeInputs == layers[mergeTop] || HAS_RACE(merge_drops_deletes)) -> UNCHANGED : result);
         result = 0;
         hasMergeFiles = true);
  hasMergeFiles;
  ACTION(true, printf("STEP PublishMerge\n"); hasMergeRecord = true; directories = directories | BIT(mergeTop));
  ACTION(mayDamage, printf("STEP DamageMerge\n"); isMergeDamaged = true)
}

/* ---- Pruner ---- */

#define pruned (manifests & ~BIT(newest))
#define isMergeShared (HAS_RACE(merge_counts_as_shared) || (pruned & ~usesMerge) == 0)

inline DeleteManifests() {
  printf("STEP DeleteManifests\n");
  check(IntactBackupSurvives, isIntact(newest) || (pruned & ~usesMerge) == 0);
  manifests = BIT(newest);
  unneeded = directories & ~layers[newest];
  hasMergeFiles = hasMergeFiles && (!HAS_RACE(merge_has_own_directory) || CONTAINS(usesMerge, newest))
}

inline DeleteDirectories() {
  printf("STEP DeleteDirectories\n");
  markGoal(MergeFreesInputs, (manifests & usesMerge) != 0 && (unneeded & mergeInputs) != 0);
  directories = directories & ~unneeded;
  if :: mergeInputs != 0 && CONTAINS(unneeded, mergeTop) -> hasMergeFiles = false; hasMergeRecord = false :: else fi;
  unneeded = 0;
  checkManifests()
}

proctype Prunes() {
  do
  :: ACTION(backupCount > 1 && unneeded == 0 && (isIntact(newest) || isMergeShared), DeleteManifests())
  :: ACTION(unneeded != 0, DeleteDirectories())
  od
}

init {
  atomic {
    CONFIGURE;
    run Backups();
    run Merge();
    run Prunes()
  }
}
