/*
 * Coordinator log entries. Each action is a guard macro canX and an effect X, and is one apply
 * step of the Java state machine. An entry whose guard is false changes nothing.
 */

#define isJobMove(m) (copyOf(m).job != NO_JOB)

#define isBlockedByHold(j) (holdCount > 0 && !(HAS_RACE(stop_skips_jobs) && j != NO_JOB))
#define isMissedByStop(m) \
  ((HAS_RACE(stop_without_drain) && isInherited[m]) || (HAS_RACE(stop_skips_jobs) && isJobMove(m)))
#define isMissedByDrain(m) (isMissedByStop(m) || (HAS_RACE(memory_only_drain) && isInherited[m]))

#define isCurrentReceipt(side) \
  (side.receiptTerm == term || (HAS_RACE(no_term_fence) && side.receiptTerm > 0))
#define hasMatchingReceipts(m) \
  (isCurrentReceipt(donorSides[m]) && isCurrentReceipt(recipientSides[m]) \
   && donorSides[m].position == recipientSides[m].position)

inline updateDerivedState() {
  movingChunks = 0;
  copiedChunks = 0;
  FOR_EACH(eachCopy, copyCount) {
    copiedChunks = copiedChunks | (copies[eachCopy].phase == OPEN -> copies[eachCopy].chunks : 0)
  }
  committedMoveCount = 0;
  receiptedChunks = 0;
  FOR_EACH(eachMove, moveCount) {
    committedMoveCount = committedMoveCount + (moves[eachMove].phase == COMMITTED);
    if
    :: moves[eachMove].phase != ENDED -> movingChunks = movingChunks | copyOf(eachMove).chunks
    :: else
    fi;
    if
    :: moves[eachMove].phase == OPEN && hasMatchingReceipts(eachMove) ->
       receiptedChunks = receiptedChunks | copyOf(eachMove).chunks
    :: else
    fi
  }
  reservedChunks = 0;
  FOR_EACH(eachJob, JOBS + 1) {
    reservedChunks = reservedChunks | (jobs[eachJob].state == running -> jobs[eachJob].reserved : 0)
  }
  holdCount = 0;
  drainingCount = 0;
  promisedStopCount = 0;
  FOR_EACH(eachCommand, COMMANDS) {
    holdCount = holdCount + commands[eachCommand].holds;
    drainingCount = drainingCount + (commands[eachCommand].outcome == draining);
    promisedStopCount = promisedStopCount + isStopPromised[eachCommand]
  }
  skip
}

/* ---- Leadership ---- */

/* The first entry of a new leader. leaderClock is that leader's wall clock. */
#define canBeginTerm(newTerm) (newTerm > term)
inline BeginTerm(newTerm, leaderClock) {
  printf("STEP BeginTerm term=%d clock=%d\n", newTerm, leaderClock);
  term = newTerm;
  clusterTime =
      (leaderClock > clusterTime || HAS_RACE(wall_clock_commit_time) -> leaderClock : clusterTime)
}

/* ---- Directives: what the leader lists, from its applied state. It may show COPYING as FROZEN. ---- */

#define isCopyListed(k) (copies[k].phase == OPEN)
#define listedPhaseOf(m) \
  (moves[m].phase == OPEN -> COPYING : (moves[m].phase == COMMITTED -> APPLIED : ABSENT))

/* ---- The drain ---- */

inline acknowledge(id) {
  commands[id].outcome = ok;
  printf("NOTE command %d is acknowledged: ok\n", id);
  if
  :: commands[id].job == NO_JOB ->
     isStopPromised[id] = true;
     check(CommitTimeBeforeStop, lastCommitTime <= clusterTime)
  :: else -> isAbortPromised[commands[id].job] = true
  fi
}

#define isAwaitedBy(m, id) \
  (moves[m].phase == COMMITTED && !isMissedByDrain(m) \
   && (commands[id].job == NO_JOB || commands[id].job == copyOf(m).job))

inline acknowledgeDrainedCommands() {
  FOR_EACH(eachCommand, COMMANDS) {
    if
    :: commands[eachCommand].outcome == draining ->
       accumulator = 0;
       FOR_EACH(eachMove, moveCount) { accumulator = accumulator + isAwaitedBy(eachMove, eachCommand) }
       if
       :: accumulator == 0 -> acknowledge(eachCommand)
       :: else
       fi
    :: else
    fi
  }
  skip
}

/* ---- Moves ---- */

#define canOpenMoveOn(chunkSet, donorShard, j) \
  (moveCount < MOVES && !isBlockedByHold(j) && (j == NO_JOB || jobs[j].state == running) \
   && (chunkSet) != 0 && ((chunkSet) & ~chunkMap[donorShard]) == 0 \
   && ((chunkSet) & movingChunks) == 0 \
   && ((chunkSet) & (isReshard(j) -> ~jobs[j].reserved : reservedChunks)) == 0)

/* OpenMove on an existing copy, which continues after a stop, a pause or a cutover timeout. */
#define canOpenMove(k) \
  (copies[k].phase == OPEN && canOpenMoveOn(copies[k].chunks, copies[k].donor, copies[k].job))
inline OpenMove(k) {
  printf("STEP OpenMove move=%d copy=%d chunks=%d donor=%d recipient=%d job=%d\n",
      moveCount, k, copies[k].chunks, copies[k].donor, copies[k].recipient, copies[k].job);
  moves[moveCount].phase = OPEN;
  moves[moveCount].copy = k;
  moveCount++
}

inline addCopy(chunkSet, donorShard, recipientShard, j) {
  copies[copyCount].phase = OPEN;
  copies[copyCount].chunks = chunkSet;
  copies[copyCount].donor = donorShard;
  copies[copyCount].recipient = recipientShard;
  copies[copyCount].job = j;
  copyCount++
}

#define canOpenMoveWithCopy(chunkSet, donorShard, recipientShard, j) \
  (donorShard != recipientShard && (((chunkSet) & copiedChunks) == 0 || HAS_RACE(kept_copy_frees_chunk)) \
   && canOpenMoveOn(chunkSet, donorShard, j))
inline OpenMoveWithCopy(chunkSet, donorShard, recipientShard, j) {
  jobs[j].toMove = jobs[j].toMove | (isReshard(j) -> chunkSet : 0);
  addCopy(chunkSet, donorShard, recipientShard, j);
  OpenMove(copyCount - 1)
}

inline transferOwnership(m) {
  check(NoCommitAfterStop, promisedStopCount == 0);
  check(AbortIsFinal, !isAbortPromised[copyOf(m).job]);
  check(TermFence, donorSides[m].receiptTerm == term && recipientSides[m].receiptTerm == term);
  moves[m].phase = COMMITTED;
  copyOf(m).phase = COMMITTED;
  chunkMap[copyOf(m).donor] = chunkMap[copyOf(m).donor] & ~copyOf(m).chunks;
  chunkMap[copyOf(m).recipient] = chunkMap[copyOf(m).recipient] | copyOf(m).chunks;
  lastCommitTime = clusterTime
}

/* endsJob is true for the last move of a drain. */
#define canCommitMove(m) \
  (moves[m].phase == OPEN && !isReshard(copyOf(m).job) && hasMatchingReceipts(m) \
   && (!isBlockedByHold(copyOf(m).job) || isMissedByStop(m)))
inline CommitMove(m, endsJob) {
  printf("STEP CommitMove move=%d\n", m);
  transferOwnership(m);
  if
  :: endsJob -> jobs[copyOf(m).job].state = committed
  :: else
  fi
}

/* A copy outlives its aborted move, unless dropsCopy is true. */
inline endOpenMove(m, dropsCopy) {
  moves[m].phase = ENDED;
  copyOf(m).phase = (dropsCopy -> ENDED : OPEN)
}

#define canAbortMove(m) (moves[m].phase == OPEN)
inline AbortMove(m, dropsCopy) {
  printf("STEP AbortMove move=%d\n", m);
  endOpenMove(m, dropsCopy)
}

/* The leader may give up a copy that has no move at any time, unless a reshard needs it. */
#define canDropCopy(k) \
  (copies[k].phase == OPEN && !isReshard(copies[k].job) && (copies[k].chunks & movingChunks) == 0)
inline DropCopy(k) {
  printf("STEP DropCopy copy=%d\n", k);
  copies[k].phase = ENDED
}

#define canCloseMove(m) \
  (moves[m].phase == COMMITTED && donorSides[m].hasApplied \
   && (recipientSides[m].hasApplied || HAS_RACE(ack_before_apply)))
inline CloseMove(m) {
  printf("STEP CloseMove move=%d\n", m);
  moves[m].phase = ENDED;
  copyOf(m).phase = ENDED;
  acknowledgeDrainedCommands()
}

/* ---- Jobs ---- */

#define canBeginJob(j, range) (jobs[j].state == 0 && ((range) & reservedChunks) == 0)
inline BeginJob(j, isAtomicJob, range, chunksToMove) {
  printf("STEP BeginJob job=%d atomic=%d chunks=%d\n", j, isAtomicJob, range);
  jobs[j].state = running;
  jobs[j].isAtomic = isAtomicJob;
  jobs[j].reserved = range;
  jobs[j].toMove = chunksToMove;
  FOR_EACH(eachMove, moveCount) {
    if
    :: moves[eachMove].phase == OPEN && (copyOf(eachMove).chunks & (range)) != 0 ->
       endOpenMove(eachMove, true)
    :: else
    fi
  }
  FOR_EACH(eachCopy, copyCount) {
    if
    :: (copies[eachCopy].phase == OPEN && (copies[eachCopy].chunks & (range)) != 0
        && !HAS_RACE(reshard_ignores_kept_copy)) -> copies[eachCopy].phase = ENDED
    :: else
    fi
  }
  skip
}

#define canCommitJob(j) \
  (jobs[j].state == running && !isBlockedByHold(j) && (jobs[j].toMove & ~receiptedChunks) == 0)
inline CommitJob(j) {
  printf("STEP CommitJob job=%d\n", j);
  check(AbortIsFinal, !isAbortPromised[j]);
  jobs[j].state = committed;
  FOR_EACH(eachMove, moveCount) {
    if
    :: moves[eachMove].phase == OPEN && copyOf(eachMove).job == j -> transferOwnership(eachMove)
    :: else
    fi
  }
  skip
}

/* ---- Splits. CHUNK_SET has a bit for each chunk of the final count; split.pml models the indexes. ---- */

#define canSplit (holdCount == 0 && reservedChunks == 0 && committedMoveCount == 0)
inline Split() {
  printf("STEP Split\n");
  markGoal(SplitEndsPreparedMove, receiptedChunks != 0);
  FOR_EACH(eachMove, moveCount) { moves[eachMove].phase = ENDED }
  FOR_EACH(eachCopy, copyCount) { copies[eachCopy].phase = ENDED }
  skip
}

/* ---- Operator commands. A command with a recorded id is a Replay. ---- */

#define isNewCommand(id) (commands[id].outcome == 0)

#define canStop(id) isNewCommand(id)
inline Stop(id) {
  printf("STEP Stop command=%d\n", id);
  commands[id].holds = true;
  commands[id].outcome = draining;
  FOR_EACH(eachMove, moveCount) {
    if
    :: moves[eachMove].phase == OPEN && !isMissedByStop(eachMove) -> endOpenMove(eachMove, false)
    :: else
    fi
  }
  acknowledgeDrainedCommands()
}

/* isReleased is an expression over eachCommand that selects the stops to release. */
#define canStart(id) (isNewCommand(id) || HAS_RACE(retry_runs_twice))
inline Start(id, isReleased) {
  printf("STEP Start command=%d\n", id);
  accumulator = 0;
  FOR_EACH(eachCommand, COMMANDS) {
    if
    :: commands[eachCommand].holds && (isReleased) ->
       accumulator++;
       commands[eachCommand].holds = false;
       isStopPromised[eachCommand] = isStopPromised[eachCommand] && !isNewCommand(id);
       markGoal(StartRejectsStop, commands[eachCommand].outcome == draining);
       commands[eachCommand].outcome =
           (commands[eachCommand].outcome == draining -> rejected : commands[eachCommand].outcome)
    :: else
    fi
  }
  check(RetryKeepsOutcome, isNewCommand(id) || accumulator <= commands[id].released);
  commands[id].outcome = ok;
  commands[id].released = accumulator
}

inline endJobAsAborted(j) {
  markGoal(AbortEndsJob, jobs[j].state == running && (receiptedChunks & jobs[j].toMove) != 0);
  jobs[j].state = aborted;
  FOR_EACH(eachMove, moveCount) {
    if
    :: moves[eachMove].phase == OPEN && copyOf(eachMove).job == j -> endOpenMove(eachMove, true)
    :: else
    fi
  }
  FOR_EACH(eachCopy, copyCount) {
    if
    :: copies[eachCopy].phase == OPEN && copies[eachCopy].job == j && !HAS_RACE(abort_keeps_copies) ->
       copies[eachCopy].phase = ENDED
    :: else
    fi
  }
  skip
}

#define canAbort(id) isNewCommand(id)
inline Abort(id, j) {
  printf("STEP Abort command=%d job=%d\n", id, j);
  commands[id].job = j;
  if
  :: jobs[j].state == 0 || jobs[j].state == barred ->
     jobs[j].state = barred;
     commands[id].outcome = not_found
  :: jobs[j].state == committed -> commands[id].outcome = too_late
  :: else ->
     if
     :: isSteppingUp -> printf("NOTE the new leader has not loaded job %d and drops the abort\n", j)
     :: else -> endJobAsAborted(j)
     fi;
     commands[id].outcome = draining;
     acknowledgeDrainedCommands()
  fi
}

/* A retry passes through the log and changes nothing. It reports whether the hold is in place. */
#define canReplay(id) (!isNewCommand(id))
#define isSafeToSnapshot(id) (commands[id].outcome == ok && commands[id].holds)
inline Replay(id, safeToSnapshot) {
  printf("STEP Replay command=%d safe_to_snapshot=%d\n", id, safeToSnapshot);
  check(NoFalseOk, !(safeToSnapshot) || isStopPromised[id])
}
