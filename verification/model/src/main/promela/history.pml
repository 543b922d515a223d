/*
 * A donor whose log loses any suffix, as after a restore of volume snapshots or `recover --trust-disks`,
 * while a copy's recipient and a backup repository keep what they got from it. Its only chunk may then
 * move, and a second backup builds on the first.
 *
 * A set of rows is the bit set of their writes. The donor's state after each entry is kept, so that a
 * rollback only shortens the log.
 */

#include "checks.pml"

#define MAX_WRITES 3
#define MAX_LEADERSHIPS 3

byte rollbackCount; /* that may still happen */

mtype = {
  CommitKeepsRows, /* the recipient activates exactly the donor's rows */
  IncrementIsExact /* a base and the changes since are the owner's rows */
};
mtype = { CopyResumesAfterRollback, IncrementFollowsRollback }; /* goals */
mtype = {
  cursor_is_a_count,        /* a donor resumes at any change count that it has reached */
  cursor_omits_later_reads, /* a cursor names only the last change that it counts */
  receipts_compare_counts,  /* receipts match by their freeze positions */
  base_is_a_version,        /* any backup is a base */
  only_owner_checks_base    /* only the shard that uploads a chunk checks its own cut of the base */
};

/* ---- The donor: ShardHistory, DirectiveActions and WriteActions ---- */

typedef Entry {
  byte leadership, rows, changeCount;
  byte lastChangeIndex; /* 0 without a copy */
  bool isFrozen
}
Entry entries[MAX_INDEX + 1];
byte lastIndex, leadership = 1, writeCount;
byte rowsAtChangeCount[MAX_WRITES + 1];

#define donor entries[lastIndex]
#define containsEntry(id, index) (index <= lastIndex && entries[index].leadership == id)
#define canLog (lastIndex < MAX_INDEX && !isCommitted)

/* The recipient's cursor and rows. */
bool isScanned, isPrepared, isCommitted;
byte copiedRows, copiedCount, copiedLeadership, copiedIndex;

/* The first backup. The writes after its cut have its row version or a higher one. */
byte baseLeadership, baseIndex, baseRows, rowsAfterBase;

inline appendEntry() {
  entries[lastIndex + 1].rows = donor.rows;
  entries[lastIndex + 1].changeCount = donor.changeCount;
  entries[lastIndex + 1].lastChangeIndex = donor.lastChangeIndex;
  entries[lastIndex + 1].isFrozen = donor.isFrozen;
  lastIndex++;
  donor.leadership = leadership
}

inline recordChange(count) {
  donor.changeCount = count;
  donor.lastChangeIndex = lastIndex;
  rowsAtChangeCount[donor.changeCount] = donor.rows
}

inline Write() {
  printf("STEP Write\n");
  appendEntry();
  donor.rows = donor.rows | BIT(writeCount);
  rowsAfterBase = (baseIndex > 0 -> rowsAfterBase | BIT(writeCount) : 0);
  writeCount++;
  if
  :: donor.lastChangeIndex > 0 -> recordChange(donor.changeCount + 1)
  :: else
  fi
}

inline BeginCopy() {
  printf("STEP BeginCopy\n");
  appendEntry();
  recordChange(0)
}

inline Freeze() {
  printf("STEP Freeze\n");
  appendEntry();
  donor.isFrozen = true
}

inline TakeBase() {
  printf("STEP TakeBase\n");
  appendEntry();
  baseLeadership = leadership;
  baseIndex = lastIndex;
  baseRows = donor.rows
}

/* ---- The copy: CopySource, RecipientActions and Cutover ---- */

#define canResume (donor.lastChangeIndex > 0 && !isPrepared && copiedCount <= donor.changeCount \
    && (!isScanned || containsEntry(copiedLeadership, copiedIndex) || HAS_RACE(cursor_is_a_count)))

inline copyLastChange() {
  copiedIndex = donor.lastChangeIndex;
  copiedLeadership = entries[copiedIndex].leadership
}

inline CopyChanges() {
  printf("STEP CopyChanges\n");
  markGoal(CopyResumesAfterRollback, isScanned && rollbackCount == 0 && copiedCount < donor.changeCount);
  copiedRows = (isScanned -> copiedRows | (donor.rows & ~rowsAtChangeCount[copiedCount]) : donor.rows);
  copiedCount = donor.changeCount;
  isScanned = true;
  copyLastChange()
}

/* A batch whose values are newer than its change count. */
inline CopyLaterRows() {
  printf("STEP CopyLaterRows\n");
  copiedRows = copiedRows | (donor.rows & ~rowsAtChangeCount[copiedCount]);
  if
  :: HAS_RACE(cursor_omits_later_reads)
  :: else -> copyLastChange()
  fi
}

#define isSameFreeze (donor.isFrozen && copiedCount == donor.changeCount)
#define canCommit (isPrepared && !isCommitted && isSameFreeze && (HAS_RACE(receipts_compare_counts) \
    || (copiedIndex == donor.lastChangeIndex && containsEntry(copiedLeadership, copiedIndex))))

inline Commit() {
  printf("STEP Commit\n");
  isCommitted = true;
  check(CommitKeepsRows, copiedRows == donor.rows)
}

/* ---- The second backup: BackupCuts and RepositoryBackup. The recipient has lost nothing. ---- */

#define continuesBase (containsEntry(baseLeadership, baseIndex) || HAS_RACE(base_is_a_version) \
    || (isCommitted && HAS_RACE(only_owner_checks_base)))

inline TakeIncrement() {
  printf("STEP TakeIncrement\n");
  check(IncrementIsExact, (baseRows | (donor.rows & rowsAfterBase)) == donor.rows);
  markGoal(IncrementFollowsRollback, rollbackCount == 0 && isCommitted)
}

/* ---- Faults ---- */

inline RollBack(index) {
  printf("STEP RollBack index=%d\n", index);
  rollbackCount--;
  lastIndex = index;
  leadership++
}

/* ---- Drivers ---- */

#define ACTION(guard, effect) d_step { (guard) -> effect }
#define canRollBack(index) (rollbackCount > 0 && !isCommitted && index < lastIndex)

proctype Cluster() {
end:
  do
  :: ACTION(canLog && !donor.isFrozen && writeCount < MAX_WRITES, Write())
  :: ACTION(canLog && donor.lastChangeIndex == 0, BeginCopy())
  :: ACTION(canLog && donor.lastChangeIndex > 0 && !donor.isFrozen, Freeze())
  :: ACTION(canLog && baseIndex == 0, TakeBase())
  :: ACTION(leadership + rollbackCount < MAX_LEADERSHIPS, printf("STEP Elect\n"); leadership++)
  :: ACTION(canResume, CopyChanges())
  :: ACTION(canResume && isScanned, CopyLaterRows())
  :: ACTION(canResume && isScanned && isSameFreeze, printf("STEP Prepare\n"); isPrepared = true)
  :: ACTION(canCommit, Commit())
  :: ACTION(baseIndex > 0 && continuesBase, TakeIncrement())
  :: ACTION(canRollBack(0), RollBack(0))
  :: ACTION(canRollBack(1), RollBack(1))
  :: ACTION(canRollBack(2), RollBack(2))
  :: ACTION(canRollBack(3), RollBack(3))
  :: ACTION(canRollBack(4), RollBack(4))
  od
}

init {
  atomic {
    CONFIGURE;
    run Cluster()
  }
}
