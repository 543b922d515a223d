/*
 * The segmented log's commit with one sync. A commit writes its pages and one of two slots, which holds its end and a copy
 * of its last page. At a power failure each block that is not synced keeps its value, takes the new one or is destroyed.
 * A failed sync does the same, but the page cache keeps the new values. A kill leaves the blocks in the caches.
 * Every step of a recovery can meet those faults too.
 *
 * A record is the number of the commit that wrote it, or 0 if it is invalid. A page holds two records, the first in its low half.
 */

#include "checks.pml"

#ifndef SEGMENTS
#define SEGMENTS 2
#endif
#define PAGES 3
#define BLOCKS (PAGES + 2)
#define MAX_END (2 * PAGES - 1)
#define END_SEGMENT 15

byte maxCommits = 3;
byte maxFaults = 2;
bool syncsTwice; /* the group has fewer than three voters, and one page may be damaged after a fault */

mtype = {
  AcknowledgedRecordsSurvive, NoFalseCorruption,
  TornPageIsRestoredAfterRotation /* reachability goal */
};
mtype = {
  single_slot,            /* each commit overwrites the slot of its predecessor */
  start_without_sync,     /* a start trusts blocks that a killed process left in the caches */
  start_reads_page_cache, /* a start trusts blocks that a failed sync dropped */
  unsynced_segment_end,   /* the next segment is created before the previous one is synced */
  no_second_sync,         /* damage to the last commit passes for a torn write */
  synced_slot_is_overwritten /* the next commit destroys what the second sync recorded */
};

/* A page is its two records. A slot is VALID, its synced offset, its end offset, and the record before an odd end. */
#define VALID (1 << 10)
#define SLOT(synced, end) (VALID | (synced) << 7 | (end) << 4 | ((end) % 2 -> records[current * 2 * PAGES + (end) - 1] : 0))
#define SYNCED_OF(slot) ((slot) >> 7 & 7)
#define END_OF(slot) ((slot) >> 4 & 7)
#define PAGE(segment, index) ((segment) * BLOCKS + (index))
#define SLOT_BLOCK(index) PAGE(current, PAGES + (index))

short disk[SEGMENTS * BLOCKS], cache[SEGMENTS * BLOCKS];
short dirtyBlocks;                  /* bit set */
byte records[SEGMENTS * 2 * PAGES]; /* the log in the process's memory */
byte acknowledged[SEGMENTS * 2 * PAGES];
byte current, syncedEnd, writtenEnd, freeSlot, commitCount, faultCount;
bool isDamaged;

mtype = { idle, committing, confirming, sealing, tearing, stopped, repairing, corrupt };
mtype phase = idle;
bool keepsCache; /* while tearing: the sync has failed, and the machine runs on */

/* These hold no state between steps. */
byte i, j, record, requiredEnd;
short slot, view[BLOCKS];
bool isValid;

#define ACTION(guard, effect) d_step { (guard) -> effect; i = 0; j = 0; record = 0; requiredEnd = 0; slot = 0; isValid = false }

#define WriteBlock(block, value) cache[block] = (value); dirtyBlocks = dirtyBlocks | BIT(block)

inline WritePages(firstOffset, endOffset) {
  for (i : (firstOffset) / 2 .. ((endOffset) + 1) / 2 - 1) {
    WriteBlock(PAGE(current, i), records[(current * PAGES + i) * 2] | records[(current * PAGES + i) * 2 + 1] << 4)
  }
}

inline Sync() {
  FOR_EACH(i, SEGMENTS * BLOCKS) { disk[i] = (CONTAINS(dirtyBlocks, i) && i / BLOCKS == current -> cache[i] : disk[i]) };
  dirtyBlocks = dirtyBlocks & ~((BIT(BLOCKS) - 1) << current * BLOCKS)
}

inline Acknowledge() {
  FOR_EACH(i, SEGMENTS * 2 * PAGES) { acknowledged[i] = (records[i] == END_SEGMENT -> 0 : records[i]) };
  phase = idle
}

/* ---- SegmentWriter ---- */

inline WriteCommit(recordCount) {
  printf("STEP WriteCommit records=%d\n", recordCount);
  commitCount++;
  writtenEnd = syncedEnd + recordCount;
  for (i : syncedEnd .. writtenEnd - 1) { records[current * 2 * PAGES + i] = commitCount };
  WritePages(syncedEnd, writtenEnd);
  WriteBlock(SLOT_BLOCK(freeSlot), SLOT(syncedEnd, writtenEnd));
  phase = committing
}

inline SyncCommit() {
  printf("STEP SyncCommit\n");
  Sync();
  syncedEnd = writtenEnd;
  freeSlot = (HAS_RACE(single_slot) -> freeSlot : 1 - freeSlot);
  WriteBlock(SLOT_BLOCK(freeSlot), SLOT(syncedEnd, syncedEnd));
  if
  :: syncsTwice && !HAS_RACE(no_second_sync) -> phase = confirming
  :: else -> Acknowledge()
  fi
}

/* The slot that proves the commit complete is durable now, so the next commit overwrites the other. */
inline SyncSlot() {
  printf("STEP SyncSlot\n");
  Sync();
  freeSlot = (HAS_RACE(synced_slot_is_overwritten) -> freeSlot : 1 - freeSlot);
  Acknowledge()
}

inline WriteSegmentEnd() {
  printf("STEP WriteSegmentEnd\n");
  records[current * 2 * PAGES + syncedEnd] = END_SEGMENT;
  WritePages(syncedEnd, syncedEnd + 1);
  phase = sealing
}

inline CreateSegment() {
  printf("STEP CreateSegment\n");
  if
  :: !HAS_RACE(unsynced_segment_end) -> Sync()
  :: else
  fi;
  current++;
  syncedEnd = 0;
  writtenEnd = 0;
  phase = idle
}

/* ---- LogRecovery, NewestSegment ---- */

#define READ(block) (HAS_RACE(start_reads_page_cache) || CONTAINS(dirtyBlocks, block) -> cache[block] : disk[block])
#define RECORD_AT(offset) (view[(offset) / 2] >> 4 * ((offset) % 2) & 15)

inline ReadSealedSegment(segment) {
  FOR_EACH(i, PAGES) { view[i] = READ(PAGE(segment, i)) };
  record = 0;
  FOR_EACH(i, 2 * PAGES) {
    records[segment * 2 * PAGES + i] = (record == END_SEGMENT -> 0 : RECORD_AT(i));
    record = (record == END_SEGMENT -> record : RECORD_AT(i));
    phase = (record == 0 -> corrupt : phase)
  }
}

inline SelectSlot() {
  FOR_EACH(i, BLOCKS) { view[i] = READ(PAGE(current, i)) };
  syncedEnd = 0;
  requiredEnd = 0;
  FOR_EACH(j, 2) {
    slot = view[PAGES + j];
    requiredEnd = (SYNCED_OF(slot) > requiredEnd -> SYNCED_OF(slot) : requiredEnd);
    isValid = END_OF(slot) > syncedEnd || (syncedEnd > 0 && SYNCED_OF(slot) == syncedEnd && END_OF(slot) == syncedEnd);
    FOR_EACH(i, END_OF(slot) / 2 * 2) { isValid = isValid && RECORD_AT(i) != 0 && RECORD_AT(i) != END_SEGMENT };
    if
    :: isValid -> syncedEnd = END_OF(slot); freeSlot = 1 - j
    :: else
    fi
  };
  FOR_EACH(i, 2 * PAGES) { records[current * 2 * PAGES + i] = (i < syncedEnd / 2 * 2 -> RECORD_AT(i) : 0) };
  if
  :: syncedEnd % 2 ->
     records[current * 2 * PAGES + syncedEnd - 1] = view[PAGES + 1 - freeSlot] & 15;
     markGoal(TornPageIsRestoredAfterRotation, current > 0 && RECORD_AT(syncedEnd - 1) == 0 && acknowledged[2 * PAGES] != 0)
  :: else
  fi;
  phase = (syncedEnd < requiredEnd -> corrupt : phase)
}

inline RepairFile() {
  WriteBlock(SLOT_BLOCK(freeSlot), (syncedEnd > 0 -> SLOT(syncedEnd, syncedEnd) : 0));
  WritePages(syncedEnd, 2 * PAGES);
  if
  :: syncedEnd == 0 -> WriteBlock(SLOT_BLOCK(1 - freeSlot), 0)
  :: else
  fi;
  writtenEnd = syncedEnd
}

inline Recover() {
  printf("STEP Recover\n");
  phase = repairing;
  if
  :: !HAS_RACE(start_without_sync) -> Sync()
  :: else
  fi;
  FOR_EACH(j, current) { ReadSealedSegment(j) };
  SelectSlot();
  check(NoFalseCorruption, phase != corrupt || isDamaged);
  FOR_EACH(i, SEGMENTS * 2 * PAGES) {
    check(AcknowledgedRecordsSurvive, phase == corrupt || acknowledged[i] == 0 || acknowledged[i] == records[i])
  };
  FOR_EACH(i, BLOCKS) { view[i] = 0 };
  RepairFile()
}

/* ---- Faults ---- */

inline TearBlock(outcome) {
  i = 0;
  do
  :: CONTAINS(dirtyBlocks, i) -> break
  :: else -> i++
  od;
  printf("STEP TearBlock block=%d outcome=%d\n", i, outcome);
  disk[i] = (outcome == 0 -> 0 : (outcome == 1 -> disk[i] : cache[i]));
  dirtyBlocks = dirtyBlocks & ~BIT(i)
}

inline Stop() {
  FOR_EACH(i, SEGMENTS * BLOCKS) { cache[i] = (keepsCache -> cache[i] : disk[i]) };
  keepsCache = false;
  phase = stopped
}

/* Only a slot that the second sync has made durable tells this from a torn write. */
inline DamagePage(index) {
  printf("STEP DamagePage page=%d\n", index);
  isDamaged = true;
  disk[PAGE(current, index)] = 0;
  cache[PAGE(current, index)] = 0
}

#define canFail (faultCount < maxFaults && phase != tearing && phase != corrupt)
#define canCommit(recordCount) (phase == idle && commitCount < maxCommits && syncedEnd + recordCount <= MAX_END)
#define canDamage (phase == stopped && syncsTwice && !isDamaged && dirtyBlocks == 0)

proctype Node() {
  do
  :: ACTION(canCommit(1), WriteCommit(1))
  :: ACTION(canCommit(2), WriteCommit(2))
  :: ACTION(canCommit(3), WriteCommit(3))
  :: ACTION(phase == committing, SyncCommit())
  :: ACTION(phase == idle && syncedEnd > 0 && current < SEGMENTS - 1, WriteSegmentEnd())
  :: ACTION(phase == sealing, CreateSegment())
  :: ACTION(phase == stopped, Recover())
  :: ACTION(phase == confirming || phase == repairing, SyncSlot())
  :: ACTION(canFail && phase != stopped, printf("STEP Kill\n"); faultCount++; phase = stopped)
  :: ACTION(canFail, printf("STEP FailPower\n"); faultCount++; phase = tearing)
  :: ACTION(canFail, printf("STEP FailSync\n"); faultCount++; keepsCache = true; phase = tearing)
  :: ACTION(phase == tearing && dirtyBlocks != 0, TearBlock(0))
  :: ACTION(phase == tearing && dirtyBlocks != 0, TearBlock(1))
  :: ACTION(phase == tearing && dirtyBlocks != 0, TearBlock(2))
  :: ACTION(phase == tearing && dirtyBlocks == 0, Stop())
  :: ACTION(canDamage, DamagePage(0))
  :: ACTION(canDamage, DamagePage(1))
  od
}

init {
  atomic {
    CONFIGURE;
    run Node()
  }
}
