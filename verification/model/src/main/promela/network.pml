/*
 * The network of the exhaustive search. A message is delivered at once, or is never sent (loss),
 * or is retained and delivered any number of times at any later point (duplication, reordering).
 * A retained directive of an earlier term is also how a deposed leader keeps acting: its applied
 * state is a prefix of the log, so every list that it can send is one that could be retained.
 * Reports need no messages here: see MoveSide.
 */

Directive delayedDirectives[SHARDS];
byte delayedDirectiveCount;
byte unrepeatedSequence[SHARDS]; /* list_not_resent: 1 + the sequence of a list that was lost */
Batch delayedBatch;
byte delayedBatchCopy;
Directive promptDirective;
Batch promptBatch;

/* Derived. Phases only increase, so their sum orders the lists of one term. */
byte listSequence;
byte openMovesFrom[SHARDS];

inline updateLeaderView() {
  listSequence = 0;
  FOR_EACH(eachShard, SHARDS) { openMovesFrom[eachShard] = 0 }
  FOR_EACH(eachMove, MOVES) {
    listSequence = listSequence + moves[eachMove].phase + copies[eachMove].phase;
    if
    :: moves[eachMove].phase == OPEN ->
       openMovesFrom[copyOf(eachMove).donor] = openMovesFrom[copyOf(eachMove).donor] | BIT(eachMove)
    :: else
    fi
  }
  skip
}

inline buildDirective(list, freezes) {
  list.stampTerm = term;
  list.sequence = listSequence;
  FOR_EACH(eachMove, MOVES) {
    list.hasCopy[eachMove] = isCopyListed(eachMove);
    list.movePhase[eachMove] = (CONTAINS(freezes, eachMove) -> FROZEN : listedPhaseOf(eachMove))
  }
  skip
}

inline DeliverDirective(s, freezes) {
  buildDirective(promptDirective, freezes);
  ApplyDirective(s, promptDirective);
  clearDirective(promptDirective)
}

#define isDirectiveDelayed(s) (delayedDirectives[s].stampTerm != 0)
#define canDelayDirective(s) (!isDirectiveDelayed(s) && delayedDirectiveCount < maxDelayedDirectives)
inline DelayDirective(s, freezes) {
  printf("STEP DelayDirective shard=%d term=%d sequence=%d\n", s, term, listSequence);
  buildDirective(delayedDirectives[s], freezes);
  delayedDirectiveCount++
}

inline clearDelayedDirective(s) {
  clearDirective(delayedDirectives[s]);
  delayedDirectiveCount--
}

inline LoseDirective(s) {
  printf("STEP LoseDirective shard=%d\n", s);
  unrepeatedSequence[s] = (HAS_RACE(list_not_resent) -> 1 + delayedDirectives[s].sequence : 0);
  clearDelayedDirective(s)
}

#define canSendBatch(k) \
  (donorCopies[k].isPresent && recipientCopies[k].cursor <= donorCopies[k].changeCount)
inline DeliverBatch(k) {
  readBatch(k, recipientCopies[k].cursor, promptBatch);
  Copy(k, promptBatch);
  promptBatch.fromCursor = 0;
  promptBatch.toCursor = 0;
  FOR_EACH(eachChunk, CHUNKS) { promptBatch.rows[eachChunk] = 0 }
  skip
}

#define isBatchDelayed(k) (delayedBatch.toCursor != 0 && delayedBatchCopy == k)
#define canDelayBatch(k) (delaysBatches && canSendBatch(k))
inline DelayBatch(k) {
  printf("STEP DelayBatch copy=%d\n", k);
  delayedBatchCopy = k;
  readBatch(k, recipientCopies[k].cursor, delayedBatch)
}

/* The fence only rises, so a directive that is refused once is refused for ever. */
inline discardUndeliverableMessages() {
  updateLeaderView();
  FOR_EACH(eachShard, SHARDS) {
    if
    :: isDirectiveDelayed(eachShard) && !canApplyDirective(eachShard, delayedDirectives[eachShard]) ->
       markGoal(StaleDirectiveIsRefused, delayedDirectives[eachShard].stampTerm < term);
       clearDelayedDirective(eachShard)
    :: else
    fi
  }
  skip
}

/* The leader stops resending once a shard is at the current stamp, so nothing would end the copy. */
#define hasCurrentList(s) (shards[s].fenceTerm == term && shards[s].fenceSequence == listSequence)
inline checkNoOrphanedCopy() {
  FOR_EACH(eachCopy, copyCount) {
    check(NoOrphanedCopy, copies[eachCopy].phase == OPEN
        || !((donorCopies[eachCopy].isPresent && hasCurrentList(copies[eachCopy].donor))
            || (recipientCopies[eachCopy].isPresent && hasCurrentList(copies[eachCopy].recipient))))
  }
  skip
}
