/* Shard log entries and the snapshot read. Each action is a guard macro canX and an effect X. */

inline dropRecipientCopy(k) {
  recipientCopies[k].isPresent = false;
  recipientCopies[k].isPrepared = false;
  recipientCopies[k].cursor = 0;
  FOR_EACH(eachChunk, CHUNKS) { recipientCopies[k].rows[eachChunk] = 0 }
  skip
}

inline dropDonorCopy(k) {
  donorCopies[k].isPresent = false;
  donorCopies[k].changeCount = 0
}

inline clearDirective(list) {
  list.stampTerm = 0;
  list.sequence = 0;
  FOR_EACH(eachMove, MOVES) {
    list.hasCopy[eachMove] = false;
    list.movePhase[eachMove] = ABSENT
  }
  skip
}

/* ---- The parts of ApplyDirective ---- */

inline ApplyCommit(s, m) {
  if
  :: copyOf(m).donor == s && donorSides[m].phase != APPLIED ->
     printf("NOTE ApplyCommit: shard %d releases the chunks of move %d\n", s, m);
     donorSides[m].phase = APPLIED;
     donorSides[m].hasApplied = true;
     shards[s].owned = shards[s].owned & ~copyOf(m).chunks;
     shards[s].frozen = shards[s].frozen & ~copyOf(m).chunks;
     queuedCleanup[s] = (HAS_RACE(cleanup_deletes_new_copy) -> copyOf(m).chunks : 0);
     FOR_EACH(eachChunk, CHUNKS) {
       shards[s].rows[eachChunk] =
           (CONTAINS(copyOf(m).chunks, eachChunk) -> 0 : shards[s].rows[eachChunk])
     }
     dropDonorCopy(moves[m].copy)
  :: copyOf(m).recipient == s && recipientSides[m].phase != APPLIED ->
     printf("NOTE ApplyCommit: shard %d activates the chunks of move %d\n", s, m);
     markGoal(WrittenChunkMoves, recipientSides[m].position > 0);
     recipientSides[m].phase = APPLIED;
     recipientSides[m].hasApplied = true;
     shards[s].owned = shards[s].owned | copyOf(m).chunks;
     FOR_EACH(eachChunk, CHUNKS) {
       shards[s].rows[eachChunk] = (CONTAINS(copyOf(m).chunks, eachChunk)
           -> recipientCopies[moves[m].copy].rows[eachChunk] : shards[s].rows[eachChunk])
     }
     dropRecipientCopy(moves[m].copy)
  :: else
  fi
}

inline dropMove(s, m) {
  if
  :: copyOf(m).donor == s ->
     if
     :: donorSides[m].phase == FROZEN ->
        printf("NOTE shard %d unfreezes move %d\n", s, m);
        shards[s].frozen = shards[s].frozen & ~copyOf(m).chunks
     :: else
     fi;
     donorSides[m].phase = ABSENT
  :: copyOf(m).recipient == s ->
     if
     :: recipientSides[m].phase == FROZEN -> recipientCopies[moves[m].copy].isPrepared = false
     :: else
     fi;
     recipientSides[m].phase = ABSENT
  :: else
  fi
}

inline Freeze(s, m) {
  printf("NOTE Freeze: shard %d freezes move %d\n", s, m);
  donorSides[m].phase = FROZEN;
  shards[s].frozen = shards[s].frozen | copyOf(m).chunks;
  donorSides[m].position = donorCopies[moves[m].copy].changeCount
}

/* A report derives from applied state, so a frozen or prepared move is receipted in each new term. */
inline renewReceipt(s, side) {
  side.receiptTerm = (side.phase == FROZEN -> shards[s].fenceTerm : side.receiptTerm)
}

inline advanceMove(s, m, listedPhase) {
  if
  :: copyOf(m).donor == s ->
     if
     :: listedPhase == FROZEN && donorSides[m].phase < FROZEN -> Freeze(s, m)
     :: listedPhase == COPYING && donorSides[m].phase == ABSENT -> donorSides[m].phase = COPYING
     :: else
     fi;
     renewReceipt(s, donorSides[m])
  :: copyOf(m).recipient == s ->
     if
     :: listedPhase != ABSENT && recipientSides[m].phase == ABSENT -> recipientSides[m].phase = COPYING
     :: else
     fi;
     renewReceipt(s, recipientSides[m])
  :: else
  fi
}

inline synchronizeCopy(s, k, isListed) {
  if
  :: copies[k].donor == s && isListed -> donorCopies[k].isPresent = true
  :: copies[k].donor == s && !isListed -> dropDonorCopy(k)
  :: copies[k].recipient == s && isListed -> recipientCopies[k].isPresent = true
  :: copies[k].recipient == s && !isListed -> dropRecipientCopy(k)
  :: else
  fi
}

/* ---- Actions ---- */

#define isAtOrAboveFence(s, list) \
  (list.stampTerm > shards[s].fenceTerm \
   || (list.stampTerm == shards[s].fenceTerm && list.sequence >= shards[s].fenceSequence))
#define canApplyDirective(s, list) \
  (isAtOrAboveFence(s, list) \
   || (HAS_RACE(no_term_fence) && list.stampTerm < shards[s].fenceTerm) \
   || (HAS_RACE(cancel_overtakes_start) && list.stampTerm == shards[s].fenceTerm))
inline ApplyDirective(s, list) {
  printf("STEP ApplyDirective shard=%d term=%d sequence=%d\n", s, list.stampTerm, list.sequence);
  check(TermFence, list.stampTerm >= shards[s].fenceTerm);
  if
  :: isAtOrAboveFence(s, list) ->
     shards[s].fenceTerm = list.stampTerm;
     shards[s].fenceSequence = list.sequence
  :: else -> printf("NOTE the directive is below the fence\n")
  fi;
  FOR_EACH(eachMove, moveCount) {
    if
    :: list.movePhase[eachMove] == APPLIED -> ApplyCommit(s, eachMove)
    :: else
    fi
  }
  FOR_EACH(eachMove, moveCount) {
    if
    :: list.movePhase[eachMove] == ABSENT -> dropMove(s, eachMove)
    :: else
    fi
  }
  FOR_EACH(eachCopy, copyCount) { synchronizeCopy(s, eachCopy, list.hasCopy[eachCopy]) }
  FOR_EACH(eachMove, moveCount) { advanceMove(s, eachMove, list.movePhase[eachMove]) }
  skip
}

#define canWrite(s, c) CONTAINS(servedChunks(s), c)
inline Write(s, c) {
  printf("STEP Write shard=%d chunk=%d\n", s, c);
  shards[s].rows[c]++;
  acknowledgedWrites[c]++;
  FOR_EACH(eachCopy, copyCount) {
    if
    :: (donorCopies[eachCopy].isPresent && copies[eachCopy].donor == s
        && CONTAINS(copies[eachCopy].chunks, c)
        && !(HAS_RACE(kept_copy_misses_writes) && !CONTAINS(movingChunks, c))) -> donorCopies[eachCopy].changeCount++
    :: else
    fi
  }
  skip
}

/* What the donor sends when it assumes that the recipient is at assumedCursor. */
inline readBatch(k, assumedCursor, batch) {
  batch.fromCursor = assumedCursor;
  batch.toCursor = 1 + donorCopies[k].changeCount;
  FOR_EACH(eachChunk, CHUNKS) {
    batch.rows[eachChunk] =
        (CONTAINS(copies[k].chunks, eachChunk) -> shards[copies[k].donor].rows[eachChunk] : 0)
  }
  skip
}

#define canCopy(k, batchFromCursor) \
  (recipientCopies[k].isPresent && !recipientCopies[k].isPrepared \
   && batchFromCursor == recipientCopies[k].cursor)
inline Copy(k, batch) {
  printf("STEP Copy copy=%d from=%d to=%d\n", k, batch.fromCursor, batch.toCursor);
  recipientCopies[k].cursor = batch.toCursor;
  FOR_EACH(eachChunk, CHUNKS) { recipientCopies[k].rows[eachChunk] = batch.rows[eachChunk] }
  skip
}

/* The donor has announced a freeze position for m, and the recipient holds everything up to it. */
#define canPrepare(m) \
  (recipientSides[m].phase == COPYING && donorSides[m].receiptTerm > 0 \
   && recipientCopies[moves[m].copy].cursor == 1 + donorSides[m].position)
inline Prepare(m) {
  printf("STEP Prepare move=%d\n", m);
  recipientSides[m].phase = FROZEN;
  recipientCopies[moves[m].copy].isPrepared = true;
  recipientSides[m].position = recipientCopies[moves[m].copy].cursor - 1;
  renewReceipt(copyOf(m).recipient, recipientSides[m])
}

/* A backup reads each shard once, at any time and in any order, while a stop is promised. */
#define canSnapshot(s) (promisedStopCount > 0 && !hasSnapshot[s])
inline Snapshot(s) {
  printf("STEP Snapshot shard=%d chunks=%d\n", s, shards[s].owned);
  check(SnapshotsAreComplete, (snapshotClaims & shards[s].owned) == 0);
  FOR_EACH(eachChunk, CHUNKS) {
    check(SnapshotsAreComplete, !CONTAINS(shards[s].owned, eachChunk)
        || shards[s].rows[eachChunk] == acknowledgedWrites[eachChunk])
  }
  snapshotClaims = snapshotClaims | shards[s].owned;
  hasSnapshot[s] = true;
  accumulator = 0;
  FOR_EACH(eachShard, SHARDS) { accumulator = accumulator + hasSnapshot[eachShard] }
  check(SnapshotsAreComplete, accumulator < SHARDS || snapshotClaims == ALL_CHUNKS);
  markGoal(BackupCompletes, accumulator == SHARDS && donorSides[0].hasApplied)
}

inline discardSnapshotsAfterStart() {
  if
  :: promisedStopCount == 0 ->
     snapshotClaims = 0;
     FOR_EACH(eachShard, SHARDS) { hasSnapshot[eachShard] = false }
  :: else
  fi;
  skip
}
