/*
 * One row on the three replicas of a shard, its delete records, and the incremental backups of it. One replica may lose the row or a
 * record. Every replica pins a cut at the same log index, so here all apply each entry at once, and an upload is one step.
 */

#include "checks.pml"

#ifndef MAX_VERSION
#define MAX_VERSION 4
#endif
#define REPLICAS 3
#define ABSENT 0

byte maxWrites = 2;
byte maxLosses = 1;

mtype = {
  IncrementIsExact, BaseKeepsItsDeletes,
  DeleteFollowsFailedBackup /* a reachability goal */
};
mtype = {
  unconfirmed_backup_rows,    /* no second replica reads the rows */
  only_own_delete_versions,   /* the uploader asks only about the versions of which it has records */
  increment_without_records,  /* a shard that has dropped records still uploads only its changes */
  records_expire_by_count     /* a shard keeps the records of its last two versions, whatever the base */
};

byte expectedValue, writeCount, lossCount;
byte values[REPLICAS], rowVersions[REPLICAS];
byte deleteVersions[REPLICAS]; /* bit sets: DeleteRecords */
byte version, minDeleteVersion = 1;
bool exceededBudget;

bool hasBegun;
byte baseVersion, baseValue;   /* of the newest backup. Version 0 means that there is none. */
byte each;

#define ACTION(guard, effect) d_step { (guard) -> effect }

/* ---- Shard: DeleteRecords ---- */

inline Write() {
  printf("STEP Write\n");
  writeCount++;
  expectedValue = writeCount;
  FOR_EACH(each, REPLICAS) { values[each] = writeCount; rowVersions[each] = version };
  each = 0
}

/* A replica that has lost the row records no delete. */
inline Delete() {
  printf("STEP Delete\n");
  expectedValue = ABSENT;
  FOR_EACH(each, REPLICAS) {
    if :: values[each] != ABSENT && version >= minDeleteVersion -> deleteVersions[each] = deleteVersions[each] | BIT(version) :: else fi;
    values[each] = ABSENT
  };
  each = 0
}

inline dropVersionsBelow(limit) {
  minDeleteVersion = ((limit) > minDeleteVersion -> (limit) : minDeleteVersion);
  FOR_EACH(each, REPLICAS) { deleteVersions[each] = deleteVersions[each] & ~(BIT(minDeleteVersion) - 1) };
  each = 0
}

/* ---- Coordinator: BackupBases. A backup that begins while another is unfinished replaces that. ---- */

inline BeginBackup() {
  printf("STEP BeginBackup\n");
  version++;
  hasBegun = true;
  if
  :: HAS_RACE(records_expire_by_count) -> dropVersionsBelow(version - 1)
  :: else -> dropVersionsBelow(baseVersion)
  fi
}

/* ---- Upload: PinnedCut, CutConfirmer ---- */

#define isIncremental (baseVersion > 0 && (minDeleteVersion <= baseVersion || HAS_RACE(increment_without_records)))
#define rowPage(n) (!isIncremental || rowVersions[n] >= baseVersion -> values[n] : ABSENT)
#define deletePages(n) (isIncremental -> deleteVersions[n] & ~(BIT(baseVersion) - 1) : 0)
#define askedVersions(n) (HAS_RACE(only_own_delete_versions) -> deleteVersions[n] : 255)
#define isConfirmed(n, other) \
  ((rowPage(n) == rowPage(other) || HAS_RACE(unconfirmed_backup_rows)) && \
   ((deletePages(n) ^ deletePages(other)) & askedVersions(n)) == 0)

inline Upload(n) {
  printf("STEP Upload replica=%d\n", n);
  check(BaseKeepsItsDeletes, isIncremental || baseVersion == 0 || exceededBudget);
  markGoal(DeleteFollowsFailedBackup, version > baseVersion + 2 && baseValue != ABSENT && deletePages(n) != 0);
  baseValue = (rowPage(n) == ABSENT && isIncremental && deletePages(n) == 0 -> baseValue : rowPage(n));
  check(IncrementIsExact, baseValue == expectedValue);
  baseVersion = version;
  hasBegun = false
}

proctype Replica(byte n) {
  do
  :: ACTION(hasBegun && (isConfirmed(n, (n + 1) % REPLICAS) || isConfirmed(n, (n + 2) % REPLICAS)), Upload(n))
  :: ACTION(lossCount < maxLosses, printf("STEP LoseRow replica=%d\n", n); lossCount++; values[n] = ABSENT)
  :: ACTION(lossCount < maxLosses, printf("STEP LoseRecords replica=%d\n", n); lossCount++; deleteVersions[n] = 0)
  od
}

proctype Leader() {
  do
  :: ACTION(writeCount < maxWrites, Write())
  :: ACTION(expectedValue != ABSENT, Delete())
  :: ACTION(version < MAX_VERSION, BeginBackup())
  :: ACTION(!exceededBudget, printf("STEP ExceedBudget\n"); exceededBudget = true; dropVersionsBelow(version + 1))
  od
}

init {
  atomic {
    CONFIGURE;
    run Replica(0); run Replica(1); run Replica(2);
    run Leader()
  }
}
