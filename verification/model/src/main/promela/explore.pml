/*
 * Explores every interleaving of the actions within the bounds below, which CONFIGURE overrides.
 * Each d_step is one action: its guard, then its effect. No process has a program counter.
 */

/* Array sizes. */
#define SHARDS 2
#define CHUNKS 2
#define JOBS 1
#define COMMANDS 4
#ifndef MOVES
#define MOVES 2
#endif

byte chunkCount = 1;
byte maxTerm = 2;
byte maxWrites = 1;
byte maxStops = 1;
byte maxStarts = 1;
bool hasBalancer = true;
bool hasReshard; /* A job comes with one abort command. */
bool hasDrain;
byte maxDelayedDirectives = 1; /* retained by the network at one time */
bool delaysBatches;
bool hasClockSkew;
bool movesRuns; /* Shard 0 begins with all chunks, and one move of the balancer may cover them. */

#define NUMBER byte
#define CHUNK_SET byte
#define ALL_CHUNKS (BIT(chunkCount) - 1)
#define ABORT_COMMAND (COMMANDS - 1)
#define THE_JOB 1

#include "checks.pml"
#include "state.pml"
#include "properties.pml"
#include "coordinator.pml"
#include "shard.pml"
#include "network.pml"
#include "races.pml"

byte writeCount;

inline finishStep() {
  updateDerivedState();
  discardSnapshotsAfterStart();
  discardUndeliverableMessages();
  checkInvariants();
  checkNoOrphanedCopy();
  eachMove = 0; eachCopy = 0; eachChunk = 0; eachShard = 0; eachJob = 0; eachCommand = 0;
  accumulator = 0
}

#define ACTION(guard, effect) d_step { (guard) -> effect; finishStep() }

#define nextShard(s) ((s + 1) % SHARDS)
#define canOpenRun(chunkSet, s) \
  canOpenMoveWithCopy((HAS_RACE(run_checks_first_chunk) -> BIT(0) : chunkSet), s, nextShard(s), NO_JOB)
#define isReshardRunning (jobs[THE_JOB].state == running && jobs[THE_JOB].isAtomic)
#define isDrainRunning (jobs[THE_JOB].state == running && !jobs[THE_JOB].isAtomic)

proctype Leader() {
  do
  :: ACTION(term < maxTerm, loseLeaderMemory(); BeginTerm(term + 1, 0))
  :: ACTION(term < maxTerm && hasClockSkew, loseLeaderMemory(); BeginTerm(term + 1, 1))
  :: ACTION(isReshardRunning && canCommitJob(THE_JOB),
         markGoal(JobCommits, moveCount >= chunkCount);
         markGoal(JobResumesAfterStop, moveCount > copyCount && commands[0].outcome == ok);
         CommitJob(THE_JOB))
  :: ACTION(hasBalancer && canSplit, Split())
  :: ACTION(isSteppingUp, FinishStepUp())
  od
}

proctype Operator(byte id) {
  do
  :: ACTION(id < maxStops && canStop(id), Stop(id))
  :: ACTION(id < maxStops && canReplay(id), Replay(id, isSafeToSnapshot(id)))
  :: ACTION(id == 0 && deposedLeaderSeesStop, ReplyFromDeposedLeader(id))
  :: ACTION(id >= maxStops && id < maxStops + maxStarts && canStart(id), Start(id, true))
  /* A plain start releases either of two stops, depending on its caller. */
  :: ACTION(maxStops == 2 && id == maxStops && maxStarts > 0 && canStart(id) && commands[0].holds, Start(id, eachCommand == 0))
  :: ACTION(maxStops == 2 && id == maxStops && maxStarts > 0 && canStart(id) && commands[1].holds, Start(id, eachCommand == 1))
  :: ACTION(id == ABORT_COMMAND && (hasReshard || hasDrain) && canAbort(id), Abort(id, THE_JOB))
  /* A reshard sends every chunk to the next shard. A drain empties shard 0. */
  :: ACTION(id == ABORT_COMMAND && hasReshard && canBeginJob(THE_JOB, ALL_CHUNKS),
         BeginJob(THE_JOB, true, ALL_CHUNKS, ALL_CHUNKS))
  :: ACTION(id == ABORT_COMMAND && hasDrain && canBeginJob(THE_JOB, 0),
         BeginJob(THE_JOB, false, 0, 0))
  od
}

/* The actions that concern chunk c while shard s holds it. */
proctype Chunk(byte s; byte c) {
  do
  :: ACTION(hasBalancer && canOpenMoveWithCopy(BIT(c), s, nextShard(s), NO_JOB),
         OpenMoveWithCopy(BIT(c), s, nextShard(s), NO_JOB))
  :: ACTION(s == 0 && isDrainRunning && canOpenMoveWithCopy(BIT(c), s, nextShard(s), THE_JOB),
         OpenMoveWithCopy(BIT(c), s, nextShard(s), THE_JOB))
  :: ACTION(isReshardRunning && canOpenMoveWithCopy(BIT(c), s, nextShard(s), THE_JOB),
         OpenMoveWithCopy(BIT(c), s, nextShard(s), THE_JOB))
  :: ACTION(writeCount < maxWrites && canWrite(s, c), writeCount++; Write(s, c))
  :: ACTION(writeCount < maxWrites && canAdmitWrite(s, c), writeCount++; AdmitWrite(s, c))
  :: ACTION(CONTAINS(admittedWrites[s], c), admittedWrites[s] = 0; Write(s, c))
  :: ACTION(CONTAINS(queuedCleanup[s], c), CleanUpByChunk(s, c))
  od
}

/* The actions that concern move id, and copy id. */
proctype Move(byte id) {
  do
  :: ACTION(canOpenMove(id), OpenMove(id))
  :: ACTION(canSendBatch(id) && canCopy(id, recipientCopies[id].cursor), DeliverBatch(id))
  :: ACTION(canDelayBatch(id), DelayBatch(id))
  :: ACTION(isBatchDelayed(id) && canCopy(id, delayedBatch.fromCursor), Copy(id, delayedBatch))
  :: ACTION(canPrepare(id), Prepare(id))
  :: ACTION(canCommitMove(id),
         markGoal(KeptCopyCommits, moves[id].copy != id && commands[0].outcome == ok);
         markGoal(InheritedMoveCommits, isInherited[id]);
         CommitMove(id, isJobMove(id) && chunkMap[0] == copyOf(id).chunks))
  :: ACTION(canAbortMove(id), AbortMove(id, false))
  :: ACTION(canAbortMove(id), AbortMove(id, true))
  :: ACTION(canDropCopy(id), DropCopy(id))
  :: ACTION(canLoseFreeze(id), LoseFreeze(id))
  od
}

/* A separate process, so that weak fairness applies to CloseMove. */
proctype MoveCloser(byte m) {
  do
  :: ACTION(canCloseMove(m),
         markGoal(StopDrainsMove, commands[0].outcome == draining);
         markGoal(AbortDrainsMove, commands[ABORT_COMMAND].outcome == draining);
         CloseMove(m))
  od
}

/* The leader resends the current list until it is acknowledged, so weak fairness applies. */
proctype DirectiveSender(byte s) {
  do
  :: ACTION(unrepeatedSequence[s] != 1 + listSequence, DeliverDirective(s, 0))
  od
}

/* freezes is the set of moves that the leader's memory marks as caught up. */
proctype Freezer(byte s; byte freezes) {
  do
  :: ACTION(freezes != 0 && (freezes & ~openMovesFrom[s]) == 0, DeliverDirective(s, freezes))
  :: ACTION((freezes & ~openMovesFrom[s]) == 0 && canDelayDirective(s), DelayDirective(s, freezes))
  od
}

proctype Shard(byte s) {
  do
  :: ACTION(movesRuns && canOpenRun(ALL_CHUNKS, s), OpenMoveWithCopy(ALL_CHUNKS, s, nextShard(s), NO_JOB))
  :: ACTION(isDirectiveDelayed(s) && canApplyDirective(s, delayedDirectives[s]),
         ApplyDirective(s, delayedDirectives[s]))
  :: ACTION(isDirectiveDelayed(s), LoseDirective(s))
  :: ACTION(canSnapshot(s), Snapshot(s))
  od
}

init {
  byte first, second;
  atomic {
    CONFIGURE;
    FOR_EACH(first, chunkCount) {
      second = (movesRuns -> 0 : first % SHARDS);
      chunkMap[second] = chunkMap[second] | BIT(first);
      shards[second].owned = chunkMap[second]
    }
    run Leader();
    FOR_EACH(first, COMMANDS) { run Operator(first) }
    FOR_EACH(first, MOVES) { run Move(first); run MoveCloser(first) }
    FOR_EACH(first, SHARDS) {
      run Shard(first);
      run DirectiveSender(first);
      FOR_EACH(second, chunkCount) { run Chunk(first, second) }
      FOR_EACH(second, BIT(MOVES)) { run Freezer(first, second) }
    }
  }
}

#ifdef LIVENESS
/* Elections cease at maxTerm. A drain ends only as ok, or as rejected by a start. */
ltl CommandsAreAnswered { [] (drainingCount > 0 -> <> (drainingCount == 0)) }
#endif
