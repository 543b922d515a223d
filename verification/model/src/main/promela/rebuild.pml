/*
 * Log retention and snapshots in a group of three, where a receiver discards its state first and
 * goes on acknowledging. The log appears as its committed entries. Replacing a log by a committed
 * position is an Append of recovery.pml, which therefore covers the votes of such a replica.
 *
 * The disk budget is zero, so a log is compacted as far as the rules allow. An offer may be
 * arbitrarily old when it arrives.
 */

#include "checks.pml"

#ifndef REPLICAS
#define REPLICAS 3 /* The quorums assume this value. */
#endif

byte maxIndex = 2;
byte maxCrashes = 1;
byte maxDiskLosses;
bool requestsRebuilds; /* Any replica may find its state unusable. */
bool freesSpace;       /* Any replica may give up an intact state, because its disk is full. */

mtype = {
  StateIsRecoverable, /* some durable state, continued by some log, reaches the last committed entry */
  StateIsUnmixed      /* no replica opens a state that mixes its own rows with a snapshot's */
};
mtype = { ReplicaWithoutStateCommits, LostDiskIsRebuilt }; /* goals */
mtype = {
  discard_without_offer,         /* a request for a rebuild discards the state at once */
  equal_state_suffices,          /* a replica discards its state for one that is not later */
  offer_before_flush,            /* the offered state is not durable at its source */
  ingestion_before_discard,      /* rows are ingested before the discard is durable */
  snapshot_replaces_longer_log,  /* a log that holds the snapshot's entry is emptied too */
  budget_passes_quorum,          /* the budget releases entries that no quorum has flushed */
  missing_state_counts_as_flush, /* a replica without state counts toward that quorum */
  space_freed_before_quorum,     /* a full disk gives up its state before a quorum has flushed a later one */
  rebuild_ends_at_offer          /* an emptied disk counts as caught up before it has a state */
};

typedef Replica {
  byte baseIndex;      /* the log holds the entries after this one */
  byte lastIndex;
  bool hasState;
  byte appliedIndex;   /* without state: that of the awaited snapshot */
  bool hasDurableState;
  byte flushedIndex;
  bool hasMixedRows;   /* the disk holds ingested rows */
  bool wantsRebuild;
  byte offer;          /* the offered index plus 1, or 0 */
  byte floor           /* an emptied disk is wrong until its log reaches this index, and it has a state */
}

Replica replicas[REPLICAS];
byte commitIndex, quorumIndex, crashCount, diskLossCount;
byte each, other; /* live within one d_step */
bool isRecoverable;

#define next(r) (((r) + 1) % REPLICAS)
#define previous(r) (((r) + 2) % REPLICAS)
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

#define isLateEnough(r, offered) \
  (offered > replicas[r].appliedIndex + (replicas[r].hasState && !HAS_RACE(equal_state_suffices)))

inline finishAction() {
  FOR_EACH(each, REPLICAS) {
    if
    :: (replicas[each].lastIndex >= replicas[each].floor
        && (replicas[each].hasState || HAS_RACE(rebuild_ends_at_offer))) -> replicas[each].floor = 0
    :: else
    fi;
    /* An offer that can never be accepted would only multiply the states. */
    replicas[each].offer = (isLateEnough(each, replicas[each].offer) -> replicas[each].offer : 0);
    FOR_EACH(other, REPLICAS) {
      isRecoverable = (isRecoverable
          || (replicas[each].hasState && replicas[each].hasDurableState
              && replicas[other].lastIndex == commitIndex
              && replicas[other].baseIndex <= replicas[each].lastIndex))
    }
  }
  check(StateIsRecoverable, isRecoverable);
  each = 0; other = 0; isRecoverable = false
}

#define ACTION(guard, effect) d_step { (guard) -> effect; finishAction() }

/* ---- The log ---- */

#define isDiscarding(r) \
  (!replicas[r].hasState && (replicas[r].hasDurableState || replicas[r].flushedIndex != replicas[r].appliedIndex))
#define canWrite(r) (replicas[r].appliedIndex <= replicas[r].lastIndex)

#define canCommit(r) \
  (commitIndex < maxIndex && replicas[r].lastIndex == commitIndex && replicas[next(r)].lastIndex == commitIndex)
inline Commit(r) {
  commitIndex++;
  printf("STEP Commit entry=%d node=%d peer=%d\n", commitIndex, r, next(r));
  markGoal(ReplicaWithoutStateCommits, !replicas[r].hasState);
  replicas[r].lastIndex++;
  replicas[next(r)].lastIndex++
}

#define canAppend(r, peer) \
  (canWrite(r) && replicas[peer].baseIndex <= replicas[r].lastIndex && replicas[r].lastIndex < replicas[peer].lastIndex)
inline Append(r) {
  replicas[r].lastIndex++;
  printf("STEP Append node=%d entry=%d\n", r, replicas[r].lastIndex)
}

#define canApply(r) \
  (replicas[r].hasState && !replicas[r].wantsRebuild && replicas[r].appliedIndex < replicas[r].lastIndex)
inline Apply(r) {
  replicas[r].appliedIndex++;
  printf("STEP Apply node=%d entry=%d\n", r, replicas[r].appliedIndex)
}

#define stateIndex(r) (replicas[r].hasState || HAS_RACE(missing_state_counts_as_flush) -> replicas[r].flushedIndex : 0)

#define canFlush(r) (replicas[r].flushedIndex != replicas[r].appliedIndex || isDiscarding(r))
inline Flush(r) {
  printf("STEP Flush node=%d entry=%d has_state=%d\n", r, replicas[r].appliedIndex, replicas[r].hasState);
  replicas[r].flushedIndex = replicas[r].appliedIndex;
  replicas[r].hasDurableState = replicas[r].hasState;
  replicas[r].hasMixedRows = false;
  if
  :: !canWrite(r) || (!replicas[r].hasState && HAS_RACE(snapshot_replaces_longer_log)) ->
     replicas[r].baseIndex = replicas[r].appliedIndex;
     replicas[r].lastIndex = replicas[r].appliedIndex
  :: else
  fi;
  quorumIndex = MAX(quorumIndex, MIN(stateIndex(r), MAX(stateIndex(next(r)), stateIndex(previous(r)))))
}

#define canCompact(r) \
  (replicas[r].baseIndex < replicas[r].flushedIndex \
   && (replicas[r].baseIndex < quorumIndex || HAS_RACE(budget_passes_quorum)))
inline Compact(r) {
  replicas[r].baseIndex++;
  printf("STEP Compact node=%d entry=%d\n", r, replicas[r].baseIndex)
}

/* ---- Snapshots ---- */

#define isBehindLogOf(r, peer) (replicas[peer].baseIndex > replicas[r].lastIndex)
#define needsSnapshot(r) \
  (!replicas[r].hasState || replicas[r].wantsRebuild || isBehindLogOf(r, next(r)) || isBehindLogOf(r, previous(r)))

inline RequestRebuild(r) {
  printf("STEP RequestRebuild node=%d\n", r);
  replicas[r].wantsRebuild = true;
  replicas[r].hasState = !HAS_RACE(discard_without_offer)
}

#define canFreeSpace(r) \
  (freesSpace && replicas[r].hasState && (quorumIndex > replicas[r].appliedIndex || HAS_RACE(space_freed_before_quorum)))

#define canOffer(source, r) \
  (needsSnapshot(r) && replicas[source].hasState && !replicas[source].wantsRebuild \
   && (replicas[source].flushedIndex == replicas[source].appliedIndex || HAS_RACE(offer_before_flush)))
inline Offer(source, r) {
  printf("STEP Offer node=%d to=%d entry=%d\n", source, r, replicas[source].appliedIndex);
  replicas[r].offer = replicas[source].appliedIndex + 1
}

/* Without a request, the snapshot must also reach the entries that the log lacks. */
#define canDiscard(r) \
  (needsSnapshot(r) && !isDiscarding(r) && isLateEnough(r, replicas[r].offer) \
   && (!replicas[r].hasState || replicas[r].wantsRebuild || replicas[r].offer > replicas[r].lastIndex + 1))
inline Discard(r) {
  printf("STEP Discard node=%d entry=%d\n", r, replicas[r].offer - 1);
  replicas[r].hasState = false;
  replicas[r].appliedIndex = replicas[r].offer - 1;
  replicas[r].offer = 0
}

/* Ingested rows are durable at once, whatever else is. After a durable discard they matter only to Install. */
#define canIngestEarly(r) (isDiscarding(r) && HAS_RACE(ingestion_before_discard))
inline IngestEarly(r) {
  printf("STEP IngestEarly node=%d\n", r);
  replicas[r].hasMixedRows = true
}

inline Install(r) {
  printf("STEP Install node=%d entry=%d\n", r, replicas[r].appliedIndex);
  markGoal(LostDiskIsRebuilt, replicas[r].floor > 0);
  replicas[r].hasState = true;
  replicas[r].hasDurableState = true;
  replicas[r].hasMixedRows = false;
  replicas[r].wantsRebuild = false
}

/* ---- Faults ---- */

inline restart(r) {
  replicas[r].hasState = replicas[r].hasDurableState;
  replicas[r].appliedIndex = replicas[r].flushedIndex;
  replicas[r].wantsRebuild = false;
  replicas[r].offer = 0;
  check(StateIsUnmixed, !(replicas[r].hasState && replicas[r].hasMixedRows))
}

inline Crash(r) {
  printf("STEP Crash node=%d\n", r);
  crashCount++;
  restart(r)
}

#define canLoseDisk(r) \
  (diskLossCount < maxDiskLosses && replicas[next(r)].floor == 0 && replicas[previous(r)].floor == 0)
inline LoseDisk(r) {
  printf("STEP LoseDisk node=%d\n", r);
  diskLossCount++;
  replicas[r].baseIndex = 0;
  replicas[r].lastIndex = 0;
  replicas[r].hasDurableState = true;
  replicas[r].flushedIndex = 0;
  replicas[r].hasMixedRows = false;
  replicas[r].floor = commitIndex;
  restart(r)
}

proctype Host(byte r) {
  do
  :: ACTION(canCommit(r) && canWrite(r) && canWrite(next(r)), Commit(r))
  :: ACTION(canAppend(r, next(r)) || canAppend(r, previous(r)), Append(r))
  :: ACTION(canApply(r), Apply(r))
  :: ACTION(canFlush(r), Flush(r))
  :: ACTION(canCompact(r), Compact(r))
  :: ACTION(requestsRebuilds && replicas[r].hasState, RequestRebuild(r))
  :: ACTION(canFreeSpace(r), RequestRebuild(r))
  :: ACTION(canOffer(next(r), r), Offer(next(r), r))
  :: ACTION(canOffer(previous(r), r), Offer(previous(r), r))
  :: ACTION(canDiscard(r), Discard(r))
  :: ACTION(canIngestEarly(r), IngestEarly(r))
  :: ACTION(!replicas[r].hasState && !isDiscarding(r), Install(r))
  :: ACTION(crashCount < maxCrashes, Crash(r))
  :: ACTION(canLoseDisk(r), LoseDisk(r))
  od
}

init {
  byte r;
  atomic {
    CONFIGURE;
    FOR_EACH(r, REPLICAS) {
      replicas[r].hasState = true;
      replicas[r].hasDurableState = true;
      run Host(r)
    }
  }
}
