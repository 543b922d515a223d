/*
 * Splits: four positions, in one, two and then four chunks. The protocol model names chunks by their positions, so a
 * split only ends copies there. Here each party stores chunk indexes, which mean positions only at its own level.
 *
 * A directive is the version of the coordinator's state that it lists. The term fence applies directives in order, so a
 * shard may skip to any version that the coordinator has had. One move exists at a time.
 */

#include "checks.pml"

#ifndef MOVES
#define MOVES 3
#endif
#define SHARDS 2
#define POSITIONS 4
#define MAX_LEVEL 2
#define VERSIONS (3 * MOVES + MAX_LEVEL + 1)

byte maxMoves = MOVES;

mtype = {
  SplitKeepsOwners, MoveTakesChosenPositions, RetriedWriteAppliesOnce, SnapshotsMatchOwners,
  WrittenQuarterMoves, ShardSkipsSplit, SnapshotPrecedesSplit /* reachability goals */
};
mtype = {
  split_keeps_copies,      /* a copy outlives a split, with its former index */
  split_before_close,      /* a split does not wait until committed moves are closed */
  split_under_hold,        /* a hold does not bar a split */
  stale_index_opens_move,  /* a move that was proposed before a split opens after it */
  record_follows_one_half, /* a write record belongs to the first half of its split chunk */
  snapshot_ignores_lag     /* a shard's indexes are read at the coordinator's level */
};

#define ABSENT 0
#define OPEN 1
#define COMMITTED 2

/* There are BIT(level) chunks. A set of chunks or of positions is a bit set. */
typedef List { byte level; byte move; byte phase; byte chunk; byte donor }
typedef ShardState { byte version; byte level; byte owned; byte move; byte phase; byte chunk; byte recordChunks }

List current;
List lists[VERSIONS];
byte lastVersion;
byte chunkMap[SHARDS];
bool isHeld;
ShardState shards[SHARDS];
byte preparedMove, preparedRecordChunks;

/* The leader's memory, and a backup's. */
bool hasProposal;
byte proposedLevel, proposedChunk;
bool hasStatus;
byte statusLevel;

/* History variables. The owners follow from the commits alone. */
byte ownedPositions[SHARDS];
byte movingPositions;
byte writtenPosition;
bool isWritten;

/* These live within one d_step. */
byte applied, scaled, eachBit, eachShard;

#define chunkOf(position, atLevel) ((position) >> (MAX_LEVEL - (atLevel)))
#define isFrozen(s, c) (shards[s].phase == OPEN && shards[s].chunk == (c))

/* ChunkSpace.scaleRange. Leaves its result in scaled. */
inline scaleChunks(set, fromLevel, toLevel) {
  scaled = 0;
  FOR_EACH(eachBit, BIT(toLevel)) {
    scaled = scaled | (CONTAINS(set, eachBit >> ((toLevel) - (fromLevel))) << eachBit)
  }
  skip
}

inline publishList() {
  lastVersion++;
  lists[lastVersion].level = current.level;
  lists[lastVersion].move = current.move;
  lists[lastVersion].phase = current.phase;
  lists[lastVersion].chunk = current.chunk;
  lists[lastVersion].donor = current.donor
}

/* ---- Coordinator: SplitActions, MoveActions ---- */

#define canSplit \
  (current.level < MAX_LEVEL && (!isHeld || HAS_RACE(split_under_hold)) \
   && (current.phase != COMMITTED || HAS_RACE(split_before_close)))
inline Split() {
  printf("STEP Split level=%d\n", current.level + 1);
  current.phase = (HAS_RACE(split_keeps_copies) -> current.phase : ABSENT);
  FOR_EACH(eachShard, SHARDS) {
    scaleChunks(chunkMap[eachShard], current.level, current.level + 1);
    chunkMap[eachShard] = scaled
  }
  current.level++;
  publishList()
}

#define canOpenMove \
  (hasProposal && !isHeld && current.phase == ABSENT && current.move < maxMoves \
   && (proposedLevel == current.level || HAS_RACE(stale_index_opens_move)))
inline OpenMove() {
  printf("STEP OpenMove chunk=%d\n", proposedChunk);
  current.move++;
  current.phase = OPEN;
  current.chunk = proposedChunk;
  current.donor = CONTAINS(chunkMap[1], proposedChunk);
  scaleChunks(BIT(proposedChunk), proposedLevel, MAX_LEVEL);
  movingPositions = scaled;
  scaleChunks(BIT(current.chunk), current.level, MAX_LEVEL);
  check(MoveTakesChosenPositions, scaled == movingPositions);
  publishList()
}

#define canCommitMove (current.phase == OPEN && preparedMove == current.move)
inline CommitMove() {
  printf("STEP CommitMove move=%d\n", current.move);
  markGoal(WrittenQuarterMoves, isWritten && movingPositions == BIT(writtenPosition));
  current.phase = COMMITTED;
  FOR_EACH(eachShard, SHARDS) {
    chunkMap[eachShard] = chunkMap[eachShard] ^ BIT(current.chunk);
    ownedPositions[eachShard] = ownedPositions[eachShard] ^ movingPositions
  }
  publishList()
}

#define hasPhase(s, expected) (shards[s].move == current.move && shards[s].phase == expected)
#define canCloseMove (current.phase == COMMITTED && hasPhase(0, COMMITTED) && hasPhase(1, COMMITTED))
inline EndMove() {
  printf("STEP EndMove move=%d\n", current.move);
  current.phase = ABSENT;
  publishList()
}

/* ---- Shard: DirectiveActions, WriteRecords ---- */

/* Commits and drops come first, then the split, then new copies. The list is that of version applied. */
inline ApplyDirective(s) {
  printf("STEP ApplyDirective shard=%d version=%d\n", s, applied);
  shards[s].version = applied;
  if
  :: lists[applied].phase == COMMITTED && shards[s].move == lists[applied].move && shards[s].phase == OPEN ->
     shards[s].owned = shards[s].owned ^ BIT(shards[s].chunk);
     shards[s].recordChunks = shards[s].recordChunks | preparedRecordChunks
  :: else
  fi;
  markGoal(ShardSkipsSplit, lists[applied].level == shards[s].level + 2);
  scaleChunks(shards[s].owned, shards[s].level, lists[applied].level);
  shards[s].owned = scaled;
  scaleChunks(shards[s].recordChunks, shards[s].level, lists[applied].level);
  shards[s].recordChunks = (HAS_RACE(record_follows_one_half) -> scaled & -scaled : scaled);
  shards[s].level = lists[applied].level;
  shards[s].move = lists[applied].move;
  shards[s].phase = lists[applied].phase;
  shards[s].chunk = lists[applied].chunk
}

#define canPrepare (current.phase == OPEN && hasPhase(0, OPEN) && hasPhase(1, OPEN))
inline Prepare() {
  printf("STEP Prepare move=%d\n", current.move);
  preparedMove = current.move;
  preparedRecordChunks =
    (CONTAINS(shards[current.donor].recordChunks, shards[current.donor].chunk) -> shards[current.donor].recordChunks : 0)
}

/* Every attempt is of the same write. */
#define writtenChunk(s) chunkOf(writtenPosition, shards[s].level)
#define canWrite(s) \
  (CONTAINS(shards[s].owned, writtenChunk(s)) && !isFrozen(s, writtenChunk(s)) && shards[s].recordChunks == 0)
inline Write(s) {
  printf("STEP Write shard=%d position=%d\n", s, writtenPosition);
  check(RetriedWriteAppliesOnce, !isWritten);
  isWritten = true;
  shards[s].recordChunks = BIT(writtenChunk(s))
}

/* SnapshotStream and BackupCut: the header has the chunk count of a status that was read under the same stop. */
inline Snapshot(s) {
  printf("STEP Snapshot shard=%d\n", s);
  markGoal(SnapshotPrecedesSplit, shards[s].level < statusLevel);
  check(SnapshotsMatchOwners, shards[s].level <= statusLevel);
  if
  :: HAS_RACE(snapshot_ignores_lag) -> scaleChunks(shards[s].owned, statusLevel, MAX_LEVEL)
  :: else -> scaleChunks(shards[s].owned, shards[s].level, MAX_LEVEL)
  fi;
  check(SnapshotsMatchOwners, scaled == ownedPositions[s])
}

/* ---- Drivers ---- */

inline finishStep() {
  FOR_EACH(eachShard, SHARDS) {
    scaleChunks(chunkMap[eachShard], current.level, MAX_LEVEL);
    check(SplitKeepsOwners, scaled == ownedPositions[eachShard]);
    scaleChunks(shards[eachShard].owned, shards[eachShard].level, MAX_LEVEL);
    check(SplitKeepsOwners, ((scaled ^ ownedPositions[eachShard]) & ~(current.phase == COMMITTED -> movingPositions : 0)) == 0)
  }
  /* No shard can apply these lists again, so clearing them merges states. */
  FOR_EACH(eachBit, 1 + (shards[0].version < shards[1].version -> shards[0].version : shards[1].version)) {
    lists[eachBit].level = 0;
    lists[eachBit].move = 0;
    lists[eachBit].phase = ABSENT;
    lists[eachBit].chunk = 0;
    lists[eachBit].donor = 0
  }
  scaled = 0;
  eachBit = 0;
  eachShard = 0;
  applied = 0
}

inline clearProposal() {
  hasProposal = false;
  proposedLevel = 0;
  proposedChunk = 0
}

#define ACTION(guard, effect) d_step { (guard) -> effect; finishStep() }

proctype Leader() {
  do
  :: ACTION(canSplit, Split())
  :: ACTION(canOpenMove, OpenMove(); clearProposal())
  :: ACTION(hasProposal, clearProposal())
  :: ACTION(canPrepare, Prepare())
  :: ACTION(canCommitMove, CommitMove())
  :: ACTION(current.phase == OPEN || canCloseMove, EndMove())
  /* An acknowledged stop: it has aborted or awaited the move. */
  :: ACTION(!isHeld && current.phase == ABSENT, printf("STEP Stop\n"); isHeld = true)
  :: ACTION(isHeld && !hasStatus, printf("STEP ReadStatus\n"); hasStatus = true; statusLevel = current.level)
  :: ACTION(isHeld, printf("STEP Start\n"); isHeld = false; hasStatus = false; statusLevel = 0)
  od
}

proctype Chunk(byte c) {
  do
  :: ACTION(!hasProposal && !isHeld && current.phase == ABSENT && current.move < maxMoves && c < BIT(current.level),
            printf("STEP ProposeMove chunk=%d\n", c); hasProposal = true; proposedLevel = current.level; proposedChunk = c)
  od
}

proctype Shard(byte s) {
  do
  :: ACTION(shards[s].version < lastVersion, applied = shards[s].version + 1; ApplyDirective(s))
  :: ACTION(shards[s].version + 1 < lastVersion, applied = shards[s].version + 2; ApplyDirective(s))
  :: ACTION(shards[s].version < lastVersion, applied = lastVersion; ApplyDirective(s))
  :: ACTION(canWrite(s), Write(s))
  :: ACTION(hasStatus, Snapshot(s))
  od
}

init {
  byte index;
  atomic {
    CONFIGURE;
    select(writtenPosition : 0 .. POSITIONS - 1);
    chunkMap[0] = 1;
    shards[0].owned = 1;
    ownedPositions[0] = BIT(POSITIONS) - 1;
    run Leader();
    FOR_EACH(index, POSITIONS) { run Chunk(index) }
    FOR_EACH(index, SHARDS) { run Shard(index) }
  }
}
