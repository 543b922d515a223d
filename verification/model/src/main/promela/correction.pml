/*
 * The correction of a shard's ownership after `recover --trust-disks` or the start of a sole replica, in four independent parts.
 *
 * By default, three voters elect leaders, and two of them have been trusted. Entries are replicated one at a time,
 * and a leader may fail after any of them.
 *
 * With `splitsChunks`, a donor holds the inherited receipt of a move that the coordinators have aborted, although they may have
 * lost its commit. They split the chunks repeatedly, and may move half of another chunk after each split.
 * The donor may go back to any earlier disk.
 *
 * With `hasSoleReplica`, one chunk moves to and from a shard of one replica, which restarts on its current disk or on any earlier one.
 *
 * With `hasSilentRecipient`, a donor is continued on a disk from before a move, whose commit the coordinators may lose at any election.
 * The recipient reports at any time, or never.
 */

#include "checks.pml"

#define VOTERS 3
#define MAX_LENGTH (2 * MAX_TERM)

bool splitsChunks, hasSoleReplica, hasSilentRecipient;

mtype = {
  DoubtPrecedesService, /* no leader serves before a doubt is committed */
  CutoverIsNotUndone,   /* the donor keeps its receipt if the recipient has applied the commit */
  OwnershipFollowsMap,  /* a corrected shard owns what the map says */
  RestartIsNotCorrected, /* a sole replica that has lost no entry applies no correction */
  CorrectionAwaitsEvidence, /* a donor is confirmed in a chunk that has left it only after an operator has given up the recipient */
  MarksAreCleared, CorrectionDefersSplit, CorrectionDropsReceipt, OldDiskIsCorrected, CheckAppliesCommit /* goals */
};
mtype = {
  two_leaders_clear_mark,    /* two committed entries of any later leaders clear a mark */
  correction_always_splits,  /* a correction with more chunks drops the receipts */
  correction_never_splits,   /* it keeps them even if the map divides one of the shard's chunks */
  sole_replica_skips_check,  /* a sole replica serves directly after its start */
  any_list_ends_check,       /* a directive from before the start ends the check */
  check_precedes_decision,   /* the coordinators answer a check while they hold an undecided receipt of that shard */
  check_ignores_receipts,    /* the check compares with the map before it applies the listed commits */
  correction_wait_times_out, /* the wait for a silent shard has a timeout */
  earlier_report_ends_wait   /* a report from before the coordinators' election ends that wait */
};

#define ACTION(guard, effect) d_step { (guard) -> effect }

/* ---- The mark: Recovery.overrideWait, Leader.start and RaftGroup.commitThrough ---- */

/* An entry is its term. The second entry of a leader that was elected with a marked vote is a doubt. */
typedef Log { byte terms[MAX_LENGTH]; byte length };
Log logs[VOTERS];
bool isMarked[VOTERS];
byte term, leader;
byte doubtingTerms; /* a bit set */
byte followers;     /* a bit set of the voters that have accepted the leader's first entry */

#define LAST_TERM(node) (logs[node].length == 0 -> 0 : logs[node].terms[logs[node].length - 1])
#define mayVoteFor(voter, candidate) \
  (LAST_TERM(candidate) > LAST_TERM(voter) || \
   (LAST_TERM(candidate) == LAST_TERM(voter) && logs[candidate].length >= logs[voter].length))
#define isSecondEntry(node, index) (index > 0 && logs[node].terms[index - 1] == logs[node].terms[index])

inline ElectLeader(candidate, voter) {
  printf("STEP ElectLeader node=%d voter=%d\n", candidate, voter);
  term++;
  leader = candidate;
  followers = 0;
  doubtingTerms = doubtingTerms | (isMarked[candidate] || isMarked[voter] -> BIT(term) : 0);
  logs[leader].terms[logs[leader].length] = term;
  logs[leader].terms[logs[leader].length + 1] = term;
  logs[leader].length = logs[leader].length + 2
}

/* The follower gets the leader's log through its first entry, or all of it. That commits the last entry that it gets. */
inline Replicate(follower, newLength) {
  printf("STEP Replicate node=%d length=%d\n", follower, newLength);
  followers = followers | BIT(follower);
  logs[follower].length = newLength;
  hasDoubt = false;
  FOR_EACH(entry, MAX_LENGTH) {
    logs[follower].terms[entry] = (entry < logs[follower].length -> logs[leader].terms[entry] : 0);
    hasDoubt = hasDoubt ||
      (entry < logs[follower].length && isSecondEntry(follower, entry) && CONTAINS(doubtingTerms, logs[follower].terms[entry]))
  }
  entry = logs[follower].length - 1;
  check(DoubtPrecedesService, hasDoubt || (CONTAINS(doubtingTerms, term) && !isSecondEntry(follower, entry)));
  if
  :: isSecondEntry(follower, entry) || (entry > 0 && HAS_RACE(two_leaders_clear_mark)) ->
     isMarked[follower] = false;
     isMarked[leader] = false
  :: else
  fi;
  markGoal(MarksAreCleared, term > 1 && !isMarked[0] && !isMarked[1]);
  entry = 0;
  hasDoubt = false
}

proctype Pair(byte node; byte peer) {
  byte entry;
  bool hasDoubt;
  do
  :: ACTION(term < MAX_TERM && mayVoteFor(peer, node), ElectLeader(node, peer))
  :: ACTION(term > 0 && leader == node && !CONTAINS(followers, peer), Replicate(peer, logs[leader].length - 1))
  :: ACTION(term > 0 && leader == node, Replicate(peer, logs[leader].length))
  od
}

/* ---- The correction beside a split: DirectiveActions and OwnershipRepair ---- */

#define MAX_SPLITS 6

/* `movedHalves` is a bit set of the splits after which a half has moved. */
typedef Donor { bool hasReceipt; byte splitCount; byte movedHalves };
Donor donor, oldDisk;
bool doubtsOwnership;
bool recipientHasApplied;
byte mapSplitCount, mapMovedHalves;

inline copyDonor(target, source) {
  target.hasReceipt = source.hasReceipt;
  target.splitCount = source.splitCount;
  target.movedHalves = source.movedHalves
}

/* Only a recipient that has not applied the commit confirms the abort. */
inline ApplyDirective(confirmsAbort) {
  printf("STEP ApplyDirective confirmsAbort=%d\n", confirmsAbort);
  donor.hasReceipt = donor.hasReceipt && !confirmsAbort;
  donor.splitCount = (donor.hasReceipt -> donor.splitCount : mapSplitCount)
}

inline MoveHalf() {
  printf("STEP MoveHalf\n");
  mapMovedHalves = mapMovedHalves | BIT(mapSplitCount);
  donor.movedHalves = donor.movedHalves | BIT(mapSplitCount)
}

#define mapIsSplit (mapSplitCount > donor.splitCount)

inline ApplyCorrection() {
  printf("STEP ApplyCorrection\n");
  doubtsOwnership = false;
  if
  :: donor.hasReceipt && mapIsSplit && !HAS_RACE(correction_always_splits) &&
     (mapMovedHalves == 0 || HAS_RACE(correction_never_splits)) ->
     markGoal(CorrectionDefersSplit, recipientHasApplied)
  :: else ->
     markGoal(CorrectionDropsReceipt, donor.hasReceipt && mapIsSplit);
     donor.hasReceipt = donor.hasReceipt && !mapIsSplit;
     donor.splitCount = mapSplitCount;
     donor.movedHalves = mapMovedHalves
  fi;
  check(CutoverIsNotUndone, donor.hasReceipt || !recipientHasApplied);
  check(OwnershipFollowsMap, donor.movedHalves == mapMovedHalves)
}

proctype Splitter() {
  if
  :: recipientHasApplied = true
  :: skip
  fi;
  do
  :: ACTION(mapSplitCount < MAX_SPLITS, printf("STEP Split\n"); mapSplitCount++)
  :: ACTION(!doubtsOwnership, ApplyDirective(false))
  :: ACTION(!doubtsOwnership && !recipientHasApplied, ApplyDirective(true))
  :: ACTION(!doubtsOwnership && donor.splitCount > 0 && donor.splitCount == mapSplitCount, MoveHalf())
  :: ACTION(!doubtsOwnership, printf("STEP CopyDisk\n"); copyDonor(oldDisk, donor))
  :: ACTION(true, printf("STEP TrustOldDisk\n"); copyDonor(donor, oldDisk); doubtsOwnership = true)
  :: ACTION(doubtsOwnership, ApplyCorrection())
  od
}

/* ---- The check after the start of a sole replica: RaftGroup.becomeLeader, Directives and OwnershipRepair.matchesMap ---- */

#define MAX_MOVES 3
#define MAX_STARTS 3

/* A move id of 0 stands for none. The shard serves the chunk if it owns it, and has neither a receipt nor a doubt. */
typedef Shard { bool ownsChunk; byte receiptMoveId; byte appliedMoveId };
typedef List { bool isSent; byte moveId; bool isCommitted; byte doubtId; bool mapOwnsChunk };
Shard shard, oldShard;
List list; /* the last directive, which may arrive after any delay */
byte shardDoubtId, startCount;
bool hasLostEntries;
byte moveCount, listedMoveId, reportedDoubtId;
bool moveIsCommitted, holdsReceipt, mapOwnsChunk;

inline copyShard(target, source) {
  target.ownsChunk = source.ownsChunk;
  target.receiptMoveId = source.receiptMoveId;
  target.appliedMoveId = source.appliedMoveId
}

inline StartShard() {
  printf("STEP StartShard hasLostEntries=%d\n", hasLostEntries);
  startCount++;
  shardDoubtId = (HAS_RACE(sole_replica_skips_check) -> 0 : startCount)
}

inline SendList() {
  printf("STEP SendList\n");
  list.isSent = true;
  list.moveId = listedMoveId;
  list.isCommitted = moveIsCommitted;
  list.mapOwnsChunk = mapOwnsChunk;
  list.doubtId = (holdsReceipt && !HAS_RACE(check_precedes_decision) -> 0 : reportedDoubtId)
}

#define acceptsList (list.isSent && (shardDoubtId == 0 || list.doubtId == shardDoubtId || HAS_RACE(any_list_ends_check)))
#define listCommitsReceipt (list.isCommitted && shard.receiptMoveId == list.moveId)
#define matchesMap \
  ((!list.isCommitted || listCommitsReceipt || shard.appliedMoveId == list.moveId) && \
   (shard.ownsChunk != (listCommitsReceipt && !HAS_RACE(check_ignores_receipts))) == list.mapOwnsChunk)

/* A recipient issues its receipt at some later time, so `issuesReceipt` may be false. */
inline ApplyList(issuesReceipt) {
  printf("STEP ApplyList move=%d isCommitted=%d\n", list.moveId, list.isCommitted);
  if
  :: shardDoubtId != 0 && !matchesMap ->
     check(RestartIsNotCorrected, hasLostEntries);
     markGoal(OldDiskIsCorrected, shard.ownsChunk != list.mapOwnsChunk);
     shard.ownsChunk = list.mapOwnsChunk;
     shard.appliedMoveId = (list.isCommitted -> list.moveId : 0)
  :: else ->
     markGoal(CheckAppliesCommit, shardDoubtId != 0 && listCommitsReceipt);
     shard.ownsChunk = (shard.ownsChunk != listCommitsReceipt);
     shard.appliedMoveId = (listCommitsReceipt -> list.moveId : shard.appliedMoveId)
  fi;
  shard.receiptMoveId = (!list.isCommitted && (issuesReceipt || shard.receiptMoveId == list.moveId) -> list.moveId : 0);
  shardDoubtId = 0;
  list.isSent = false
}

/* A shard with a doubt reports no copy. */
inline ReceiveReport() {
  printf("STEP ReceiveReport\n");
  reportedDoubtId = shardDoubtId;
  if
  :: shardDoubtId == 0 && listedMoveId != 0 && !moveIsCommitted && shard.receiptMoveId == listedMoveId ->
     holdsReceipt = true
  :: shardDoubtId == 0 && moveIsCommitted && shard.appliedMoveId == listedMoveId ->
     listedMoveId = 0;
     moveIsCommitted = false
  :: else
  fi
}

proctype SoleReplica() {
  do
  :: ACTION(listedMoveId == 0 && moveCount < MAX_MOVES, printf("STEP OpenMove\n"); moveCount++; listedMoveId = moveCount)
  :: ACTION(holdsReceipt, printf("STEP CommitMove\n"); holdsReceipt = false; moveIsCommitted = true; mapOwnsChunk = !mapOwnsChunk)
  :: ACTION(listedMoveId != 0 && !moveIsCommitted, printf("STEP AbortMove\n"); holdsReceipt = false; listedMoveId = 0)
  :: ACTION(true, SendList())
  :: ACTION(true, ReceiveReport())
  :: ACTION(acceptsList, ApplyList(false))
  :: ACTION(acceptsList, ApplyList(true))
  :: ACTION(true, printf("STEP CopyDisk\n"); copyShard(oldShard, shard))
  :: ACTION(startCount < MAX_STARTS, StartShard())
  :: ACTION(startCount < MAX_STARTS, copyShard(shard, oldShard); hasLostEntries = true; StartShard())
  :: ACTION(shardDoubtId == 0,
       check(OwnershipFollowsMap,
             (shard.ownsChunk != (moveIsCommitted && shard.receiptMoveId == listedMoveId)) == mapOwnsChunk))
  od
}

/* ---- The wait for the other shards' reports: CorrectionGate and SilentShards ---- */

bool hasMoved, logHasCommit, hasReported, isAbandoned, isRolledBack;

/* A lagging coordinator keeps the reports that it received before it was cut off. */
inline ElectCoordinator(keepsCommit) {
  printf("STEP ElectCoordinator keepsCommit=%d\n", keepsCommit);
  logHasCommit = logHasCommit && keepsCommit;
  hasReported = hasReported && HAS_RACE(earlier_report_ends_wait);
  isAbandoned = false;
  isRolledBack = isRolledBack && keepsCommit
}

proctype SilentRecipient() {
  do
  :: ACTION(!hasMoved, printf("STEP CommitMove\n"); hasMoved = true; logHasCommit = true)
  :: ACTION(true, ElectCoordinator(true))
  :: ACTION(true, ElectCoordinator(false))
  :: ACTION(true, printf("STEP ReceiveReport\n"); hasReported = true; isRolledBack = hasMoved && !logHasCommit)
  :: ACTION(true, printf("STEP AbandonRecipient\n"); isAbandoned = true)
  :: ACTION(!isRolledBack && (hasReported || isAbandoned || HAS_RACE(correction_wait_times_out)),
       printf("STEP CorrectDonor\n");
       check(CorrectionAwaitsEvidence, !hasMoved || logHasCommit || isAbandoned))
  od
}

init {
  byte index;
  atomic {
    CONFIGURE;
    if
    :: splitsChunks ->
       donor.hasReceipt = true;
       oldDisk.hasReceipt = true;
       run Splitter()
    :: hasSoleReplica -> run SoleReplica()
    :: hasSilentRecipient -> run SilentRecipient()
    :: else ->
       isMarked[0] = true;
       isMarked[1] = true;
       FOR_EACH(index, 2 * VOTERS) {
         run Pair(index % VOTERS, (index + 1 + index / VOTERS) % VOTERS)
       }
    fi
  }
}
