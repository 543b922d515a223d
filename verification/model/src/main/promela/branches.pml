/*
 * Raft across a restore of volume snapshots, which rolls every disk back to a different moment.
 *
 * A log is the id of its last entry in one tree of all entries. Recovery is left out, so any quorum
 * may resume, as it can with shutdown tokens. An election is one step, and an append copies the whole
 * log. A leader's first entry, or its branch's confirmation, stands for all that it serves.
 */

#include "checks.pml"

#ifndef NODES
#define NODES 3
#endif
#define ENTRIES 8
#define ALL_NODES (BIT(NODES) - 1)

byte maxLostElections = 2; /* before the restore */
byte maxElections = 2;     /* after it */
byte maxRestarts = 1;
byte campaigners = 31;     /* bit set */
bool trustsDisks;
bool evictsBranches;       /* a log names only its newest branch, and a node restarts before its snapshot */
byte earlyNodes;           /* bit set: their snapshots precede everything */

mtype = {
  ServedEntrySurvives,
  AcknowledgedEntryIsHeld,
  LateReplicaIsRebuilt, LateReplicaWins, TrustedReplicaYields /* reachability goals */
};
mtype = {
  term_identifies_entry,    /* logs match if their terms and indexes do */
  late_log_wins_vote,       /* a vote compares only the ends of the logs */
  evicted_branch_matches,   /* a vote assumes that a log has every branch before those that it names */
  restarted_peer_wins,      /* a trusted replica yields to a log that has committed nothing since its start */
  unconfirmed_branch_serves /* a leader serves once it alone knows that its branch is committed */
};

typedef Entry {
  byte term;
  byte index;
  byte ancestors; /* bit set of entries, itself included */
  byte branch;    /* the newest one in this log, or 0 */
  byte confirmed  /* the newest branch that this log calls committed */
}
typedef Replica {
  byte term;
  byte log;
  byte commit;
  byte heardNodes; /* bit set: since its start, itself included */
  byte ownBranch;  /* the last one for which it has voted since its start, or 0 */
  bool isLeader;
  bool hasServed   /* since its start; tracked only if trustsDisks */
}
typedef Disk { byte term; byte log; byte commit }

Entry entries[ENTRIES];
Replica replicas[NODES];
Disk snapshots[NODES];
byte branches;        /* bit set of entries */
byte entryCount = 1, electionCount, restartCount;
byte snapshotNodes;   /* bit set */
bool isRestored;
byte servedEntry;
byte promisedEntry;   /* served before the first snapshot */
byte lostEntries;     /* bit set: created after it, and before the restore */
byte each, count;     /* live within one d_step */
bool isAllowed, needsBranch;

#define hasEntry(logId, e) CONTAINS(entries[logId].ancestors, e)
#define isAtLeastAsNew(a, b) \
  (entries[a].term > entries[b].term || (entries[a].term == entries[b].term && entries[a].index >= entries[b].index))
#define hasOwnBranch(n) (replicas[n].ownBranch != 0 && hasEntry(replicas[n].commit, replicas[n].ownBranch))
/* Divergence.isSameHistory */
#define hasCommittedBranches(logId, n) \
  ((entries[replicas[n].commit].ancestors & branches & ~entries[logId].ancestors) == 0 || HAS_RACE(late_log_wins_vote))
/* Divergence.isProvedSameHistory */
#define newestBranch(logId) entries[logId].branch
#define namesCommittedBranch(logId, n) \
  (newestBranch(replicas[n].commit) == 0 || newestBranch(replicas[n].commit) == newestBranch(logId) \
   || (HAS_RACE(evicted_branch_matches) \
       && entries[newestBranch(replicas[n].commit)].index < entries[newestBranch(logId)].index))

#define ACTION(guard, effect) \
  d_step { (guard) -> effect; each = 0; count = 0; isAllowed = false; needsBranch = false }

inline appendEntry(n) {
  entries[entryCount].term = replicas[n].term;
  entries[entryCount].index = entries[replicas[n].log].index + 1;
  entries[entryCount].ancestors = entries[replicas[n].log].ancestors | BIT(entryCount);
  entries[entryCount].confirmed = entries[replicas[n].log].confirmed;
  entries[entryCount].branch = (CONTAINS(branches, entryCount) -> entryCount : newestBranch(replicas[n].log));
  replicas[n].log = entryCount;
  entryCount++
}

inline receiveTerm(receiver, origin) {
  replicas[receiver].heardNodes = replicas[receiver].heardNodes | BIT(origin);
  if
  :: replicas[origin].term > replicas[receiver].term ->
     replicas[receiver].term = replicas[origin].term;
     replicas[receiver].isLeader = false
  :: else
  fi
}

inline raiseCommit(n, e) {
  replicas[n].commit = (hasEntry(e, replicas[n].commit) -> e : replicas[n].commit)
}

/* ---- Election, Leader, Follower and Divergence ---- */

#define canCampaign(n) \
  (CONTAINS(campaigners, n) && entryCount + 2 <= ENTRIES \
   && electionCount < (isRestored -> maxElections : maxLostElections))
inline Elect(n, electors) {
  isAllowed = true;
  FOR_EACH(each, NODES) {
    if
    :: CONTAINS(electors, each) ->
       isAllowed = isAllowed && isAtLeastAsNew(replicas[n].log, replicas[each].log) &&
           (evictsBranches -> namesCommittedBranch(replicas[n].log, each) : hasCommittedBranches(replicas[n].log, each))
    :: else
    fi
  }
  if
  :: isAllowed ->
     FOR_EACH(each, NODES) {
       if
       :: CONTAINS(electors, each) -> receiveTerm(n, each)
       :: else
       fi
     }
     replicas[n].term++;
     FOR_EACH(each, NODES) {
       if
       :: CONTAINS(electors, each) ->
          receiveTerm(each, n);
          needsBranch = needsBranch || (replicas[each].heardNodes != ALL_NODES && !hasOwnBranch(each))
       :: else
       fi
     }
     printf("STEP Elect node=%d term=%d branch=%d\n", n, replicas[n].term, needsBranch);
     check(ServedEntrySurvives, hasEntry(replicas[n].log, servedEntry));
     electionCount++;
     replicas[n].isLeader = true;
     branches = branches | (needsBranch -> BIT(entryCount) : 0);
     FOR_EACH(each, NODES) {
       replicas[each].ownBranch =
           (needsBranch && CONTAINS(electors, each) && !hasOwnBranch(each) && electionCount < maxElections
            -> entryCount : replicas[each].ownBranch)
     }
     appendEntry(n)
  :: else
  fi
}

inline ReceiveMessage(n, sender) {
  printf("STEP ReceiveMessage node=%d sender=%d\n", n, sender);
  receiveTerm(n, sender)
}

#define follows(n, leader) (replicas[leader].isLeader && replicas[leader].term >= replicas[n].term)
#define hasDiverged(n, leader) (!hasEntry(replicas[leader].log, replicas[n].commit))
#define hasSameEnd(n, leader) \
  (entries[replicas[n].log].term == entries[replicas[leader].log].term \
   && entries[replicas[n].log].index == entries[replicas[leader].log].index)

#define isServing(leader) (replicas[leader].commit == replicas[leader].log && !CONTAINS(branches, replicas[leader].log))

inline Append(n, leader) {
  printf("STEP Append node=%d leader=%d\n", n, leader);
  receiveTerm(n, leader);
  if
  :: HAS_RACE(term_identifies_entry) && hasSameEnd(n, leader)
  :: else -> replicas[n].log = replicas[leader].log; raiseCommit(n, replicas[leader].commit)
  fi;
  replicas[n].hasServed = trustsDisks && (replicas[n].hasServed || isServing(leader));
  check(AcknowledgedEntryIsHeld, replicas[n].log == replicas[leader].log)
}

inline countHolders(leader) {
  FOR_EACH(each, NODES) {
    count = count + (replicas[each].log == replicas[leader].log && replicas[each].term == replicas[leader].term)
  }
  isAllowed = 2 * count > NODES
}

inline Commit(n) {
  countHolders(n);
  if
  :: isAllowed ->
     printf("STEP Commit node=%d entry=%d\n", n, replicas[n].log);
     replicas[n].commit = replicas[n].log;
     if
     :: CONTAINS(branches, replicas[n].log) && !HAS_RACE(unconfirmed_branch_serves) ->
        if
        :: entryCount < ENTRIES -> appendEntry(n); entries[replicas[n].log].confirmed = replicas[n].commit
        :: else
        fi
     :: else ->
        check(ServedEntrySurvives, hasEntry(replicas[n].log, servedEntry));
        markGoal(LateReplicaWins, (entries[replicas[n].log].ancestors & lostEntries) != 0);
        replicas[n].hasServed = trustsDisks;
        servedEntry = replicas[n].log
     fi
  :: else
  fi
}

/* The leader commits a new entry without the replica, which then takes a snapshot. */
inline Rebuild(n, leader) {
  countHolders(leader);
  if
  :: isAllowed ->
     printf("STEP Rebuild node=%d leader=%d\n", n, leader);
     markGoal(LateReplicaIsRebuilt, replicas[n].term == replicas[leader].term);
     check(ServedEntrySurvives, isRestored && hasEntry(replicas[leader].log, servedEntry));
     receiveTerm(n, leader);
     replicas[n].log = replicas[leader].log;
     replicas[n].commit = replicas[leader].log
  :: else
  fi
}

/* recover --trust-disks. The entries that the replica would give up must include none that was served. */
#define hasConflict(n, peer) \
  (isAtLeastAsNew(replicas[peer].log, replicas[n].log) -> hasDiverged(n, peer) : hasDiverged(peer, n))
#define canYield(n, peer) \
  (trustsDisks && isRestored && hasConflict(n, peer) && hasCommittedBranches(replicas[peer].log, n) \
   && (replicas[peer].hasServed || HAS_RACE(restarted_peer_wins)))
inline Yield(n, peer) {
  printf("STEP Yield node=%d peer=%d\n", n, peer);
  markGoal(TrustedReplicaYields, true);
  check(ServedEntrySurvives, hasEntry(replicas[peer].log, servedEntry) || !hasEntry(replicas[n].log, servedEntry))
}

/* ---- Faults ---- */

/* The commit index is lost, except for what the log confirms. */
inline Restart(n) {
  printf("STEP Restart node=%d\n", n);
  restartCount++;
  replicas[n].isLeader = false;
  replicas[n].hasServed = false;
  replicas[n].heardNodes = BIT(n);
  replicas[n].ownBranch = 0;
  replicas[n].commit = entries[replicas[n].log].confirmed
}

inline TakeSnapshot(n) {
  printf("STEP TakeSnapshot node=%d\n", n);
  promisedEntry = (snapshotNodes == 0 -> servedEntry : promisedEntry);
  snapshotNodes = snapshotNodes | BIT(n);
  snapshots[n].term = replicas[n].term;
  snapshots[n].log = replicas[n].log;
  snapshots[n].commit = replicas[n].commit
}

inline RestoreVolumes() {
  printf("STEP RestoreVolumes\n");
  isRestored = true;
  electionCount = 0;
  servedEntry = promisedEntry;
  promisedEntry = 0;
  lostEntries = (BIT(entryCount) - 1) & ~entries[servedEntry].ancestors;
  FOR_EACH(each, NODES) {
    replicas[each].term = snapshots[each].term;
    replicas[each].log = snapshots[each].log;
    replicas[each].commit = snapshots[each].commit;
    replicas[each].heardNodes = BIT(each);
    replicas[each].ownBranch = 0;
    replicas[each].isLeader = false;
    replicas[each].hasServed = false;
    snapshots[each].term = 0;
    snapshots[each].log = 0;
    snapshots[each].commit = 0
  }
  skip
}

/* ---- Drivers ---- */

proctype Node(byte n) {
  do
  :: ACTION(replicas[n].isLeader && replicas[n].commit != replicas[n].log, Commit(n))
  :: ACTION(restartCount < maxRestarts && (evictsBranches -> !CONTAINS(snapshotNodes, n) : isRestored), Restart(n))
  :: ACTION(!CONTAINS(snapshotNodes, n), TakeSnapshot(n))
  :: ACTION(n == 0 && snapshotNodes == ALL_NODES && !isRestored, RestoreVolumes())
  od
}

proctype Link(byte n; byte sender) {
  do
  :: ACTION(!CONTAINS(replicas[n].heardNodes, sender) && NODES == 3, ReceiveMessage(n, sender))
  :: ACTION(follows(n, sender) && !hasDiverged(n, sender), Append(n, sender))
  :: ACTION(follows(n, sender) && hasDiverged(n, sender) && isServing(sender), Rebuild(n, sender))
  :: ACTION(canYield(n, sender), Yield(n, sender))
  od
}

proctype Campaign(byte n; byte electors) {
  do
  :: ACTION(canCampaign(n), Elect(n, electors))
  od
}

init {
  byte first, second;
  atomic {
    CONFIGURE;
    entries[0].ancestors = 1;
    snapshotNodes = earlyNodes;
    FOR_EACH(first, NODES) {
      replicas[first].heardNodes = ALL_NODES;
      run Node(first);
      FOR_EACH(second, ALL_NODES + 1) {
        if
        :: CONTAINS(second, first) && COUNT(second) == NODES / 2 + 1 -> run Campaign(first, second)
        :: else
        fi;
        if
        :: second < NODES && second != first -> run Link(first, second)
        :: else
        fi
      }
    }
  }
}
