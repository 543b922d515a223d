/*
 * A group of three whose nodes move damaged stores aside, and delete stores or rows only for a
 * verified copy. The logs are prefixes of one sequence, and recovery is one step: recovery.pml
 * covers terms, votes and incarnations, and rebuild.pml the flushes of a snapshot.
 *
 * A replica that knows an entry to be committed has saved that, and has applied it.
 */

#include "checks.pml"

#ifndef REPLICAS
#define REPLICAS 3 /* The quorums assume this value. */
#endif

byte maxIndex = 2;
byte maxWrongDisks = 1;
bool revokesVoter;  /* the last replica dies, and is revoked */
bool trustsDisks;
bool damagesRows;   /* one replica has a damaged block that nothing has read */

mtype = {
  CommittedEntrySurvives, /* with one wrong disk and no trust, a quorum that resumes has every committed entry */
  KeptCommitSurvives,     /* with any disks, it has every committed entry that kept stores had */
  DeletionHasCopy,        /* intact rows and kept stores are deleted only beside an undamaged copy that reaches as far */
  GroupResumes            /* with one wrong disk, the live replicas recover and the kept stores are deleted,
                             unless a restarted peer may lack entries of the kept log */
};
mtype = { LogAdvancesBesideKeptStores, TrustArchivesStores, RetainedRowsAreReplaced }; /* goals */
mtype = {
  outdated_state_wins,            /* a state that is older than its log discards that log, and the token stays */
  kept_commit_ignored,            /* a node with kept stores recovers like any empty disk */
  kept_suffix_ignored,            /* only the entries that its kept stores call committed are a floor */
  unreadable_suffix_ignored,      /* a kept log is taken to end with its last readable entry */
  kept_log_is_floor,              /* the kept log is a floor even beside peers whose disks are proved current */
  lagging_copy_releases_stores,   /* kept stores are deleted for a copy that has only what they call committed */
  kept_stores_block_log,          /* it takes no snapshot's index until the kept stores are deleted */
  trust_deletes_kept_stores,      /* they are deleted for a replica that was only trusted */
  absent_voter_skips_verification /* beside a dead voter, rows are deleted for an unverified source */
};

#define WAITING 0
#define CATCHING_UP 1
#define RECOVERED 2
#define DEAD 3

typedef Replica {
  byte phase;
  byte floor;
  byte baseIndex;    /* the log holds the entries after this one */
  byte lastIndex;
  byte appliedIndex; /* without state: that of the offer to which the log has advanced */
  bool hasState;
  byte retainedIndex; /* without state: the rows of this index are still stored */
  bool hasDamagedRows;
  bool isEmpty;
  bool hasToken;
  bool hasKeptStores;
  bool preventsDeletion;
  byte keptCommitIndex;
  byte keptLastIndex;
  bool isKeptEndUnknown; /* the damage may hide entries after keptCommitIndex */
  byte releaseIndex      /* what a copy must have applied before the kept stores are deleted */
}

Replica replicas[REPLICAS];
byte commitIndex, wrongDiskCount;
bool hasStopped, hasTrusted, hasRowDamage;
byte each; /* live within one d_step */

#define next(r) (((r) + 1) % REPLICAS)
#define previous(r) (((r) + 2) % REPLICAS)
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define ACTION(guard, effect) d_step { (guard) -> effect; each = 0 }

#define isLive(r) (replicas[r].phase != DEAD)
#define isRecovered(r) (replicas[r].phase == RECOVERED)
#define counts(r) (replicas[r].phase == CATCHING_UP || isRecovered(r))
#define hasDeadPeer(r) (!isLive(next(r)) || !isLive(previous(r)))

/* ---- The log ---- */

#define isQuorum(r, peer) (isRecovered(r) && isRecovered(peer) && replicas[r].lastIndex == replicas[peer].lastIndex)

#define canPropose(r) (!hasStopped && isLive(r) && replicas[r].lastIndex == commitIndex && commitIndex < maxIndex)
inline Propose(r) {
  replicas[r].lastIndex++;
  printf("STEP Propose node=%d entry=%d\n", r, replicas[r].lastIndex)
}

#define canAppend(r, peer) \
  (counts(r) && isRecovered(peer) && replicas[peer].baseIndex <= replicas[r].lastIndex \
   && replicas[r].lastIndex < replicas[peer].lastIndex)
inline Append(r) {
  replicas[r].lastIndex++;
  printf("STEP Append node=%d entry=%d\n", r, replicas[r].lastIndex)
}

/* Only a quorum tells a replica that its entries are committed. */
#define canApply(r, peer) \
  (isQuorum(r, peer) && replicas[r].hasState && replicas[r].appliedIndex < replicas[r].lastIndex)
inline Apply(r) {
  printf("STEP Apply node=%d entry=%d\n", r, replicas[r].lastIndex);
  replicas[r].appliedIndex = replicas[r].lastIndex;
  commitIndex = MAX(commitIndex, replicas[r].lastIndex)
}

#define hasFlushed(r, index) (replicas[r].hasState && replicas[r].appliedIndex > (index))
#define canCompact(r) \
  (!hasStopped && isLive(r) && hasFlushed(r, replicas[r].baseIndex) \
   && (hasFlushed(next(r), replicas[r].baseIndex) || hasFlushed(previous(r), replicas[r].baseIndex)))
inline Compact(r) {
  replicas[r].baseIndex++;
  printf("STEP Compact node=%d entry=%d\n", r, replicas[r].baseIndex)
}

/* ---- Recovery ---- */

/* An empty disk answers only when it has enough answers, and then with its floor. */
#define answers(r) (isLive(r) && (!replicas[r].isEmpty || counts(r)))
#define answeredIndex(r) (answers(r) -> MAX(replicas[r].lastIndex, replicas[r].floor) : 0)
#define bestIndex(r) MAX(replicas[r].lastIndex, MAX(answeredIndex(next(r)), answeredIndex(previous(r))))
#define keptFloor(r) (HAS_RACE(kept_commit_ignored) -> 0 : replicas[r].keptCommitIndex)
#define keptEnd(r) \
  (HAS_RACE(kept_commit_ignored) || HAS_RACE(kept_suffix_ignored) -> 0 \
   : (replicas[r].isKeptEndUnknown -> (HAS_RACE(unreadable_suffix_ignored) -> 0 : 255) : replicas[r].keptLastIndex))
#define isCurrent(r) (!isLive(r) || isRecovered(r) || replicas[r].hasToken)
#define hasCurrentPeers(r) (isCurrent(next(r)) && isCurrent(previous(r)))
#define hasAnyAnswer(r) (answers(next(r)) || answers(previous(r)))

#define canRecover(r) \
  (replicas[r].phase == WAITING && bestIndex(r) >= keptFloor(r) \
   && (bestIndex(r) >= keptEnd(r) || (hasCurrentPeers(r) && !HAS_RACE(kept_log_is_floor))) \
   && ((answers(next(r)) && answers(previous(r))) || (hasDeadPeer(r) && hasAnyAnswer(r))))
inline Recover(r) {
  replicas[r].floor = bestIndex(r);
  replicas[r].releaseIndex = (HAS_RACE(lagging_copy_releases_stores) -> 0 : MIN(keptEnd(r), replicas[r].floor));
  printf("STEP Recover node=%d floor=%d\n", r, replicas[r].floor);
  replicas[r].phase = CATCHING_UP;
  replicas[r].hasToken = false
}

#define canResume(r) (replicas[r].phase == WAITING && replicas[r].hasToken && hasAnyAnswer(r))
inline Resume(r) {
  printf("STEP Resume node=%d\n", r);
  replicas[r].phase = CATCHING_UP;
  replicas[r].hasToken = false
}

#define canTrust(r) \
  (trustsDisks && replicas[r].phase == WAITING && (!replicas[r].isEmpty || hasAnyAnswer(r)) \
   && bestIndex(r) >= MAX(keptFloor(r), MAX(keptFloor(next(r)), keptFloor(previous(r)))))
inline Trust(r) {
  printf("STEP Trust node=%d\n", r);
  hasTrusted = true;
  /* The answers of a trusted replica tell the others. */
  FOR_EACH(each, REPLICAS) {
    replicas[each].preventsDeletion = (replicas[each].hasKeptStores && !HAS_RACE(trust_deletes_kept_stores))
  }
  Recover(r)
}

#define quorumIndex(r, peer) (isRecovered(peer) -> MAX(replicas[r].lastIndex, replicas[peer].lastIndex) : 255)
#define resumedIndex(r) MIN(quorumIndex(r, next(r)), quorumIndex(r, previous(r)))
#define canFinishRecovery(r) (replicas[r].phase == CATCHING_UP && replicas[r].lastIndex >= replicas[r].floor)
inline FinishRecovery(r) {
  printf("STEP FinishRecovery node=%d entry=%d\n", r, replicas[r].lastIndex);
  replicas[r].phase = RECOVERED;
  replicas[r].floor = 0;
  replicas[r].isEmpty = false;
  check(CommittedEntrySurvives, wrongDiskCount > 1 || hasTrusted || resumedIndex(r) >= commitIndex);
  FOR_EACH(each, REPLICAS) {
    check(KeptCommitSurvives, resumedIndex(r) >= replicas[each].keptCommitIndex);
    check(KeptCommitSurvives, hasTrusted || resumedIndex(r) >= MIN(replicas[each].keptLastIndex, commitIndex))
  }
}

/* ---- Offers ---- */

#define isBehindLogOf(r, peer) (isRecovered(peer) && replicas[peer].baseIndex > replicas[r].lastIndex)
#define isBehindLog(r) (isBehindLogOf(r, next(r)) || isBehindLogOf(r, previous(r)))
#define canOffer(source, r) \
  (counts(r) && isLive(source) && replicas[source].hasState \
   && replicas[source].appliedIndex >= replicas[r].appliedIndex \
   && (!replicas[r].hasState || (isBehindLog(r) && replicas[source].appliedIndex > replicas[r].lastIndex)))
#define hasCopy(r, index) \
  (isLive(r) && replicas[r].hasState && !replicas[r].hasDamagedRows && replicas[r].appliedIndex >= (index))
#define storedIndex(r) (replicas[r].hasState -> replicas[r].appliedIndex : replicas[r].retainedIndex)

inline advanceLog(receiver, sender) {
  replicas[receiver].appliedIndex = replicas[sender].appliedIndex;
  replicas[receiver].baseIndex = replicas[receiver].appliedIndex;
  replicas[receiver].lastIndex = MAX(replicas[receiver].lastIndex, replicas[receiver].appliedIndex)
}

#define canAdvanceLog(r, source) \
  (canOffer(source, r) && isBehindLog(r) && replicas[source].appliedIndex > replicas[r].lastIndex \
   && (replicas[r].hasKeptStores -> !HAS_RACE(kept_stores_block_log) : hasDeadPeer(r)))
inline AdvanceLog(node, source) {
  printf("STEP AdvanceLog node=%d entry=%d\n", node, replicas[source].appliedIndex);
  markGoal(LogAdvancesBesideKeptStores, replicas[node].hasKeptStores);
  replicas[node].retainedIndex = storedIndex(node);
  replicas[node].hasState = false;
  advanceLog(node, source)
}

#define canReplaceRows(r, source) \
  (canOffer(source, r) && !replicas[r].hasKeptStores \
   && (!replicas[source].hasDamagedRows || (hasDeadPeer(r) && HAS_RACE(absent_voter_skips_verification))))
inline ReplaceRows(node, source) {
  printf("STEP ReplaceRows node=%d source=%d entry=%d\n", node, source, replicas[source].appliedIndex);
  markGoal(RetainedRowsAreReplaced, replicas[node].retainedIndex > 0);
  check(DeletionHasCopy,
      storedIndex(node) == 0 || hasCopy(next(node), storedIndex(node)) || hasCopy(previous(node), storedIndex(node)));
  replicas[node].hasState = true;
  replicas[node].retainedIndex = 0;
  replicas[node].hasDamagedRows = false;
  advanceLog(node, source)
}

/* The source has recovered, has applied its log, and has read its rows. It may be the replica itself. */
#define canReleaseStores(r, source) \
  (replicas[r].hasKeptStores && counts(r) && isRecovered(source) \
   && replicas[source].appliedIndex == replicas[source].lastIndex && hasCopy(source, keptFloor(r)) \
   && replicas[source].appliedIndex >= replicas[r].releaseIndex)
inline ReleaseStores(node, source) {
  printf("STEP ReleaseStores node=%d source=%d archives=%d\n", node, source, replicas[node].preventsDeletion);
  markGoal(TrustArchivesStores, replicas[node].preventsDeletion && replicas[source].lastIndex < commitIndex);
  check(DeletionHasCopy,
      replicas[node].preventsDeletion || hasCopy(source, MIN(replicas[node].keptLastIndex, commitIndex)));
  replicas[node].isKeptEndUnknown = false;
  replicas[node].releaseIndex = 0;
  replicas[node].hasKeptStores = false;
  replicas[node].preventsDeletion = false;
  replicas[node].keptCommitIndex = 0;
  replicas[node].keptLastIndex = 0
}

/* ---- Faults ---- */

#define canRevoke \
  (revokesVoter && !hasStopped && isLive(2) && replicas[0].lastIndex >= commitIndex \
   && replicas[1].lastIndex >= commitIndex)
inline Die() {
  printf("STEP Die node=2\n");
  replicas[2].phase = DEAD
}

/* One survivor may lag behind the log, because the dead voter counted until then and is not revoked. */
#define canDieUnrevoked (damagesRows && !hasStopped && isLive(2) && replicas[0].lastIndex >= commitIndex)

inline DamageRows(r) {
  printf("STEP DamageRows node=%d\n", r);
  hasRowDamage = true;
  replicas[r].hasDamagedRows = true
}

inline StopAll(leavesTokens) {
  printf("STEP StopAll leaves_tokens=%d\n", leavesTokens);
  hasStopped = true;
  FOR_EACH(each, REPLICAS) {
    replicas[each].hasToken = (leavesTokens && isLive(2));
    replicas[each].phase = (isLive(each) -> WAITING : DEAD)
  }
}

inline emptyStores(r) {
  wrongDiskCount++;
  replicas[r].baseIndex = 0;
  replicas[r].lastIndex = 0;
  replicas[r].appliedIndex = 0;
  replicas[r].retainedIndex = 0;
  replicas[r].hasState = true
}

#define isStopped(r) (replicas[r].phase == WAITING || !isLive(r))
#define canSpoilDisk(r) \
  (wrongDiskCount < maxWrongDisks && isStopped(0) && isStopped(1) && isStopped(2) && isLive(r) \
   && !replicas[r].hasKeptStores)

inline MoveStoresAside(r, hidesEnd) {
  printf("STEP MoveStoresAside node=%d commit=%d last=%d hides_end=%d\n", r, replicas[r].appliedIndex,
      replicas[r].lastIndex, hidesEnd);
  replicas[r].isKeptEndUnknown = hidesEnd;
  replicas[r].hasKeptStores = true;
  replicas[r].keptCommitIndex = replicas[r].appliedIndex;
  replicas[r].keptLastIndex = replicas[r].lastIndex;
  replicas[r].isEmpty = true;
  replicas[r].hasToken = false;
  emptyStores(r)
}

inline InstallOldDisk(r) {
  printf("STEP InstallOldDisk node=%d\n", r);
  replicas[r].hasToken = false;
  emptyStores(r)
}

/* The state store has lost its flushes. Without the race, the start calls that damage. */
inline DiscardLogForOutdatedState(r) {
  printf("STEP DiscardLogForOutdatedState node=%d\n", r);
  emptyStores(r)
}

#define PEER_ACTIONS(r, peer) \
  :: ACTION(canAppend(r, peer), Append(r)) \
  :: ACTION(canApply(r, peer), Apply(r)) \
  :: ACTION(canAdvanceLog(r, peer), AdvanceLog(r, peer)) \
  :: ACTION(canReplaceRows(r, peer), ReplaceRows(r, peer)) \
  :: ACTION(canReleaseStores(r, peer), ReleaseStores(r, peer))

proctype Host(byte r) {
end:
  do
  PEER_ACTIONS(r, next(r))
  PEER_ACTIONS(r, previous(r))
  :: ACTION(canReleaseStores(r, r), ReleaseStores(r, r))
  :: ACTION(canPropose(r), Propose(r))
  :: ACTION(canCompact(r), Compact(r))
  :: ACTION(canRecover(r), Recover(r))
  :: ACTION(canResume(r), Resume(r))
  :: ACTION(canTrust(r), Trust(r))
  :: ACTION(canFinishRecovery(r), FinishRecovery(r))
  :: ACTION(damagesRows && !hasRowDamage && replicas[r].appliedIndex > 0, DamageRows(r))
  :: ACTION(canSpoilDisk(r), MoveStoresAside(r, false))
  :: ACTION(canSpoilDisk(r), MoveStoresAside(r, true))
  :: ACTION(canSpoilDisk(r), InstallOldDisk(r))
  :: ACTION(canSpoilDisk(r) && replicas[r].baseIndex > 0 && HAS_RACE(outdated_state_wins),
       DiscardLogForOutdatedState(r))
  od
}

#define hasResumed(r) (!isLive(r) || (isRecovered(r) && replicas[r].hasState && !replicas[r].hasKeptStores))

/* The disks could be the same if a peer's were old, so an operator must decide. */
#define needsOperator(r) \
  (replicas[r].phase == WAITING && !hasCurrentPeers(r) && bestIndex(r) < keptEnd(r) && !trustsDisks)

init {
  byte r;
  atomic {
    CONFIGURE;
    FOR_EACH(r, REPLICAS) {
      replicas[r].phase = RECOVERED;
      replicas[r].hasState = true;
      run Host(r)
    }
  }
  do
  :: ACTION(canRevoke || canDieUnrevoked, Die())
  :: ACTION(!hasStopped && !damagesRows, StopAll(false))
  :: ACTION(!hasStopped && !damagesRows, StopAll(true))
  /* Every action makes progress, so a run ends, and its last state shows whether the group has resumed. */
  :: timeout ->
     check(GroupResumes, wrongDiskCount > 1 || hasRowDamage || needsOperator(0) || needsOperator(1) || needsOperator(2)
         || (hasResumed(0) && hasResumed(1) && hasResumed(2)));
     break
  od
}
