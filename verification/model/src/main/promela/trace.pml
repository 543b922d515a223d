/*
 * Validates one trace of the Java code, read from standard input, against the actions that
 * explore.pml searches. Each line is an event code and ARGUMENTS integers. An event is accepted
 * if its guard holds; then its effect is applied and every property is checked.
 * TraceValidator.java defines the array sizes and the codes. TraceEvent.java documents the events.
 */

#define NUMBER int
#define CHUNK_SET int
#define ALL_CHUNKS allChunks

int allChunks;

#include "checks.pml"
#include "state.pml"
#include "properties.pml"
#include "coordinator.pml"
#include "shard.pml"

int eventCode;
int argument[ARGUMENTS];
int eventCount;
bool hasEvent;

inline readEvent() {
  c_code {
    now.hasEvent = scanf("%d", &now.eventCode) == 1;
    for (int index = 0; now.hasEvent && index < sizeof now.argument / sizeof(int); index++) {
      now.hasEvent = scanf("%d", &now.argument[index]) == 1;
    }
  }
}

#define A argument[0]
#define B argument[1]
#define C argument[2]
#define D argument[3]
#define E argument[4]

/* Arguments of variable length, collected by the events that precede their action. */
Directive pendingList;
bool isListDeferred; /* inherited_receipts.pml says when a shard may keep a receipt */
bool isReleasePending[COMMANDS];

Batch tracedBatch;
int highestChangeCount[MOVES]; /* survives the donor's drop of the copy */

/* ---- A directive must be a list that the coordinator had for that shard at some point of that term. ---- */

int issuedLists[LISTS]; /* hashes */
int issuedListCount;
int lastIssuedList[SHARDS];
int listHash;
int shardCount;

#define involves(k, s) (copies[k].donor == s || copies[k].recipient == s)
#define mixIntoHash(value) listHash = ((value) == 0 -> listHash : (listHash * 1021 + (value)) % 2097143)

inline recordIssuedLists() {
  FOR_EACH(eachShard, shardCount) {
    listHash = term * SHARDS + eachShard;
    FOR_EACH(eachCopy, copyCount) {
      mixIntoHash((involves(eachCopy, eachShard) && isCopyListed(eachCopy)) * (4 * eachCopy + 2))
    }
    FOR_EACH(eachMove, moveCount) {
      accumulator = (involves(moves[eachMove].copy, eachShard) -> listedPhaseOf(eachMove) : ABSENT);
      mixIntoHash((accumulator != ABSENT) * (4 * eachMove + accumulator))
    }
    issuedLists[issuedListCount] = listHash;
    issuedListCount = issuedListCount + (listHash != lastIssuedList[eachShard]);
    lastIssuedList[eachShard] = listHash
  }
  skip
}

/* Leaves the number of matching issued lists in accumulator. */
inline stampPendingList(s, listTerm, listSequence) {
  pendingList.stampTerm = listTerm;
  pendingList.sequence = listSequence;
  listHash = listTerm * SHARDS + s;
  FOR_EACH(eachCopy, MOVES) { mixIntoHash(pendingList.hasCopy[eachCopy] * (4 * eachCopy + 2)) }
  FOR_EACH(eachMove, MOVES) {
    accumulator = (pendingList.movePhase[eachMove] == FROZEN -> COPYING : pendingList.movePhase[eachMove]);
    mixIntoHash((accumulator != ABSENT) * (4 * eachMove + accumulator))
  }
  accumulator = 0;
  FOR_EACH(eachCopy, issuedListCount) { accumulator = accumulator + (issuedLists[eachCopy] == listHash) }
  skip
}

/* ---- Events ---- */

#define require(guard) failIf(!(guard), GuardIsFalse)
#define EVENT(name) (eventCode == name##Code)

#define isReceiptOf(side, claimedTerm, claimedPosition) \
  (side.receiptTerm == claimedTerm && side.position == claimedPosition)

/* A reshard must move every chunk of its range whose owner is not a target. */
inline findMisplacedChunks(range, targetShards) {
  accumulator = 0;
  FOR_EACH(eachShard, shardCount) {
    accumulator = accumulator | (CONTAINS(targetShards, eachShard) -> 0 : chunkMap[eachShard] & range)
  }
  skip
}

inline applyCoordinatorEvent() {
  if
  :: EVENT(Initialize) ->
     chunkMap[A] = B;
     shards[A].owned = B;
     allChunks = C;
     shardCount++
  :: EVENT(BeginTerm) -> require(canBeginTerm(A)); BeginTerm(A, 0)
  :: EVENT(OpenMoveWithCopy) -> require(canOpenMoveWithCopy(A, B, C, D)); OpenMoveWithCopy(A, B, C, D)
  :: EVENT(OpenMove) -> require(canOpenMove(A)); OpenMove(A)
  :: EVENT(CommitMove) -> require(canCommitMove(A)); CommitMove(A, B)
  :: EVENT(AbortMove) -> require(canAbortMove(A)); AbortMove(A, B)
  :: EVENT(DropCopy) -> require(canDropCopy(A)); DropCopy(A)
  :: EVENT(CloseMove) -> require(canCloseMove(A)); CloseMove(A)
  :: EVENT(BeginJob) ->
     require(canBeginJob(A, C));
     findMisplacedChunks(C, D);
     BeginJob(A, B, C, accumulator)
  :: EVENT(CommitJob) -> require(canCommitJob(A)); CommitJob(A)
  :: EVENT(Split) -> require(canSplit); Split()
  :: EVENT(Stop) -> require(canStop(A)); Stop(A)
  :: EVENT(Start) ->
     require(canStart(A));
     Start(A, isReleasePending[eachCommand]);
     FOR_EACH(eachCommand, COMMANDS) { isReleasePending[eachCommand] = false }
  :: EVENT(Abort) -> require(canAbort(A)); Abort(A, B)
  :: else -> require(false)
  fi;
  recordIssuedLists()
}

inline applyCopyEvent() {
  require(canCopy(A, B) && C <= 1 + highestChangeCount[A]);
  /* Only a batch that ends at the donor's present position can precede a commit, so only its rows matter. */
  readBatch(A, B, tracedBatch);
  tracedBatch.toCursor = C;
  Copy(A, tracedBatch)
}

inline applyEvent() {
  if
  /* Observations */
  :: EVENT(AdvanceClock) -> require(A >= clusterTime); clusterTime = A
  :: EVENT(ExpectReceipts) -> require(isReceiptOf(donorSides[A], B, C) && isReceiptOf(recipientSides[A], D, E))
  :: EVENT(ExpectPhase) -> require(moves[A].phase == B)
  :: EVENT(ExpectOpenMoveCount) ->
     accumulator = 0;
     FOR_EACH(eachMove, moveCount) { accumulator = accumulator + (moves[eachMove].phase == OPEN) }
     require(accumulator == A)
  :: EVENT(ExpectShardState) -> require(shards[A].owned == B && shards[A].frozen == C)
  :: EVENT(ExpectOk) -> require(commands[A].outcome == ok)
  :: EVENT(ExpectRejected) -> require(commands[A].outcome == rejected)
  :: EVENT(ExpectTooLate) -> require(commands[A].outcome == too_late)
  :: EVENT(ExpectNotFound) -> require(commands[A].outcome == not_found)
  /* Arguments of the next action */
  :: EVENT(Release) -> require(commands[A].holds); isReleasePending[A] = true
  :: EVENT(ListCopy) -> pendingList.hasCopy[A] = true
  :: EVENT(ListMove) -> pendingList.movePhase[A] = B
  /* Shard entries */
  :: EVENT(DeferDirective) ->
     stampPendingList(A, B, C);
     require(accumulator > 0);
     isListDeferred = true;
     clearDirective(pendingList)
  :: EVENT(ApplyDirective) ->
     stampPendingList(A, B, C);
     require((accumulator > 0 || isListDeferred) && canApplyDirective(A, pendingList));
     isListDeferred = false;
     ApplyDirective(A, pendingList);
     clearDirective(pendingList)
  :: EVENT(Write) ->
     require(canWrite(A, B));
     Write(A, B);
     FOR_EACH(eachCopy, copyCount) {
       highestChangeCount[eachCopy] =
           (donorCopies[eachCopy].isPresent -> donorCopies[eachCopy].changeCount : highestChangeCount[eachCopy])
     }
  :: EVENT(Copy) -> applyCopyEvent()
  :: EVENT(Prepare) -> require(canPrepare(A) && donorSides[A].position == B); Prepare(A)
  :: else -> applyCoordinatorEvent()
  fi;
  skip
}

int snapshotShard;

/* The trace holds no snapshots, so the validator takes them as soon as a stop is acknowledged. */
inline takeSnapshots() {
  discardSnapshotsAfterStart();
  FOR_EACH(snapshotShard, SHARDS) {
    if
    :: canSnapshot(snapshotShard) -> Snapshot(snapshotShard)
    :: else
    fi
  }
  skip
}

/* One d_step, so that the verifier keeps no copy of the large state for each event. */
init {
  d_step {
    term = 0;
    readEvent();
    do
    :: hasEvent ->
       printf("EVENT %d\n", eventCount);
       applyEvent();
       updateDerivedState();
       if
       :: term > 0 -> takeSnapshots(); checkInvariants()
       :: else
       fi;
       eventCount++;
       readEvent()
    :: else -> break
    od;
    printf("ACCEPTED %d\n", eventCount)
  }
}
