/*
 * `recover --coordinators` after every shard has gone on from a survivor with any prefix of its log. Several shards may
 * then claim a chunk, and only the latest owner among them has the writes of the others.
 */

#include "checks.pml"

#ifndef SHARDS
#define SHARDS 3
#endif

#define CHUNKS 2
#define NOBODY 255

byte maxMoves = 3;

mtype = {
  LatestOwnerKeepsChunk,
  ChunkIsDisputed /* reachability goal */
};
mtype = {
  first_claim_wins,           /* the claims are taken in the order of the shards */
  completed_move_dates_shard  /* a move that the recovery completes raises the version of its recipient's other chunks */
};
mtype = { absent, receipted, applied };

typedef Shard {
  byte mapVersion;
  bool owns[CHUNKS];
  byte acquiredVersions[CHUNKS]; /* only for the check */
  mtype copies[CHUNKS];
  byte moveIds[CHUNKS];
  byte copyVersions[CHUNKS];
  bool isRecipient[CHUNKS]
}
Shard shards[SHARDS];
Shard survivors[SHARDS];
bool hasSurvivor[SHARDS];

byte owners[CHUNKS];
byte donors[CHUNKS] = NOBODY;
byte recipients[CHUNKS];
byte commitVersions[CHUNKS];
byte mapVersion;
byte moveCount;
bool isFinished;
byte each, other, third, bestShard, bestVersion, bestAcquired, maxAcquired, version, acquired, claimCount; /* live within one d_step */
bool claims;

#define ACTION(guard, effect) d_step { (guard) -> effect; each = 0; other = 0 }

/* ---- The cluster before the loss ---- */

inline logReceipt(shard, chunk, receives) {
  shards[shard].copies[chunk] = receipted;
  shards[shard].moveIds[chunk] = moveCount;
  shards[shard].isRecipient[chunk] = receives
}

inline PrepareMove(chunk, recipient) {
  printf("STEP PrepareMove chunk=%d recipient=%d\n", chunk, recipient);
  moveCount++;
  donors[chunk] = owners[chunk];
  recipients[chunk] = recipient;
  logReceipt(donors[chunk], chunk, false);
  logReceipt(recipient, chunk, true)
}

inline CommitMove(chunk) {
  printf("STEP CommitMove chunk=%d\n", chunk);
  mapVersion++;
  commitVersions[chunk] = mapVersion;
  owners[chunk] = recipients[chunk]
}

/* A directive is the complete list of the shard's copies. */
inline ApplyDirective(shard) {
  printf("STEP ApplyDirective shard=%d\n", shard);
  FOR_EACH(each, CHUNKS) {
    if
    :: shards[shard].copies[each] == receipted && commitVersions[each] != 0 ->
       shards[shard].copies[each] = applied;
       shards[shard].copyVersions[each] = commitVersions[each];
       shards[shard].owns[each] = shards[shard].isRecipient[each];
       shards[shard].acquiredVersions[each] = commitVersions[each];
       shards[shard].mapVersion = (commitVersions[each] > shards[shard].mapVersion -> commitVersions[each] : shards[shard].mapVersion)
    :: else
    fi
  }
}

inline CloseMove(chunk) {
  printf("STEP CloseMove chunk=%d\n", chunk);
  shards[donors[chunk]].copies[chunk] = absent;
  shards[recipients[chunk]].copies[chunk] = absent;
  donors[chunk] = NOBODY;
  commitVersions[chunk] = 0
}

/* The replica that will survive gets no further entry. */
inline LagSurvivor(shard) {
  printf("STEP LagSurvivor shard=%d\n", shard);
  hasSurvivor[shard] = true;
  survivors[shard].mapVersion = shards[shard].mapVersion;
  FOR_EACH(each, CHUNKS) {
    survivors[shard].owns[each] = shards[shard].owns[each];
    survivors[shard].acquiredVersions[each] = shards[shard].acquiredVersions[each];
    survivors[shard].copies[each] = shards[shard].copies[each];
    survivors[shard].moveIds[each] = shards[shard].moveIds[each];
    survivors[shard].copyVersions[each] = shards[shard].copyVersions[each];
    survivors[shard].isRecipient[each] = shards[shard].isRecipient[each]
  }
}

/* ---- New coordinators: ChunkClaims ---- */

#define isHalfApplied(shard, peer, chunk) (survivors[shard].copies[chunk] == receipted && \
  survivors[peer].copies[chunk] == applied && survivors[shard].moveIds[chunk] == survivors[peer].moveIds[chunk])

inline readClaim(shard, chunk) {
  claims = survivors[shard].owns[chunk];
  version = survivors[shard].mapVersion;
  acquired = survivors[shard].acquiredVersions[chunk];
  FOR_EACH(third, SHARDS) {
    if
    :: isHalfApplied(shard, third, chunk) ->
       claims = survivors[shard].isRecipient[chunk];
       version = survivors[third].copyVersions[chunk];
       acquired = version
    :: HAS_RACE(completed_move_dates_shard) && !isHalfApplied(shard, third, chunk) && isHalfApplied(shard, third, 1 - chunk) ->
       version = survivors[third].copyVersions[1 - chunk]
    :: else
    fi
  }
}

inline FinishRecovery() {
  printf("STEP FinishRecovery\n");
  FOR_EACH(each, CHUNKS) {
    bestShard = NOBODY;
    FOR_EACH(other, SHARDS) {
      readClaim(other, each);
      if
      :: claims && (bestShard == NOBODY || (version > bestVersion && !HAS_RACE(first_claim_wins))) ->
         bestShard = other; bestVersion = version; bestAcquired = acquired
      :: else
      fi;
      claimCount = claimCount + claims;
      maxAcquired = (claims && acquired > maxAcquired -> acquired : maxAcquired)
    }
    check(LatestOwnerKeepsChunk, bestAcquired == maxAcquired);
    markGoal(ChunkIsDisputed, claimCount > 1);
    bestVersion = 0; bestAcquired = 0; maxAcquired = 0; claimCount = 0
  }
  bestShard = 0; third = 0; version = 0; acquired = 0; claims = false;
  isFinished = true
}

/* ---- Drivers ---- */

#define isRunning (!hasSurvivor[0] || !hasSurvivor[1] || !hasSurvivor[2])
#define isIdle(chunk) (isRunning && donors[chunk] == NOBODY && moveCount < maxMoves)
#define hasApplied(shard, chunk) (shards[shard].copies[chunk] == applied)

proctype Chunk(byte chunk) {
  do
  :: ACTION(isIdle(chunk), PrepareMove(chunk, (owners[chunk] + 1) % SHARDS))
  :: ACTION(isIdle(chunk), PrepareMove(chunk, (owners[chunk] + 2) % SHARDS))
  :: ACTION(isRunning && donors[chunk] != NOBODY && commitVersions[chunk] == 0, CommitMove(chunk))
  :: ACTION(isRunning && donors[chunk] != NOBODY && hasApplied(donors[chunk], chunk) && hasApplied(recipients[chunk], chunk), CloseMove(chunk))
  od
}

proctype Group(byte shard) {
  do
  :: ACTION(isRunning, ApplyDirective(shard))
  :: ACTION(!hasSurvivor[shard], LagSurvivor(shard))
  :: ACTION(shard == 0 && !isRunning && !isFinished, FinishRecovery())
  od
}

init {
  atomic {
    CONFIGURE;
    FOR_EACH(each, CHUNKS) {
      owners[each] = each;
      shards[each].owns[each] = true;
      run Chunk(each)
    }
    FOR_EACH(each, SHARDS) {
      run Group(each)
    }
    each = 0
  }
}
