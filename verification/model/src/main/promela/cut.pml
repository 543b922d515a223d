/*
 * A backup's cut: two shards with two replicas each, a user who writes, and a command that makes
 * attempts. Pauses end at any time, leaders change, replicas restart, and a request for a cut
 * arrives any number of times, also after its attempt has ended.
 *
 * A shard is its log, of which only the length and the number of writes matter. A replica's memory
 * holds the cut that it pinned, and its pause. A deposed leader may lack the latest write.
 */

#include "checks.pml"

#ifndef ATTEMPTS
#define ATTEMPTS 2
#endif
#define SHARDS 2
#define REPLICAS 2
#define MAX_WRITES 2
#define MAX_LOG_LENGTH 3

byte maxFaults;

mtype = {
  BackupIsOneInstant,
  BackupSurvivesFailover /* reachability goal */
};
mtype = {
  pause_proves_cut,      /* a leader confirms a cut without checking for later writes */
  early_confirmation,    /* a shard is asked to confirm before all have cut */
  deposed_leader_confirms, /* a confirmation is not a linearizable read */
  upload_ignores_index   /* a replica uploads whichever cut of the backup it has */
};

typedef Replica { byte pinnedAttempt; byte pinnedIndex; byte pinnedWrites; byte lastWriteIndex; bool isPaused }
typedef Log { byte length; byte writes; bit leader; Replica replicas[REPLICAS] }
Log logs[SHARDS];

/* The command. A cut index of 0 means no reply yet. */
byte attempt = 1;
byte cutIndexes[SHARDS];
bool isConfirmed[SHARDS];

/* History variables. `instants` is the set of the pairs of write counts that the cluster has had. */
byte faults;
short instants = 1;

#define ACTION(guard, effect) d_step { (guard) -> effect }
#define leaderOf(shard) logs[shard].replicas[logs[shard].leader]
#define followerOf(shard) logs[shard].replicas[1 - logs[shard].leader]
#define instantOf(firstWrites, secondWrites) ((firstWrites) * (MAX_WRITES + 1) + (secondWrites))
#define mayConfirm(shard, replica) \
  (cutIndexes[shard] != 0 && (cutIndexes[1 - shard] != 0 || HAS_RACE(early_confirmation)) && \
   !isConfirmed[shard] && replica.pinnedIndex == cutIndexes[shard])
#define mayUpload(shard) \
  (isConfirmed[shard] && leaderOf(shard).pinnedIndex != 0 && \
   (leaderOf(shard).pinnedIndex == cutIndexes[shard] || HAS_RACE(upload_ignores_index)))

/* ---- Shard: BackupCuts ---- */

inline Write(shard, reachesFollower) {
  printf("STEP Write shard=%d\n", shard);
  logs[shard].length++;
  logs[shard].writes++;
  leaderOf(shard).lastWriteIndex = logs[shard].length;
  followerOf(shard).lastWriteIndex = (reachesFollower -> logs[shard].length : followerOf(shard).lastWriteIndex);
  instants = instants | BIT(instantOf(logs[0].writes, logs[1].writes))
}

inline ApplyCut(shard, member, cutAttempt) {
  if
  :: cutAttempt > logs[shard].replicas[member].pinnedAttempt ->
     logs[shard].replicas[member].pinnedAttempt = cutAttempt;
     logs[shard].replicas[member].pinnedIndex = logs[shard].length;
     logs[shard].replicas[member].pinnedWrites = logs[shard].writes
  :: else
  fi
}

inline TakeCut(shard, requestAttempt) {
  printf("STEP TakeCut shard=%d attempt=%d\n", shard, requestAttempt);
  leaderOf(shard).isPaused = leaderOf(shard).isPaused || requestAttempt > leaderOf(shard).pinnedAttempt;
  logs[shard].length++;
  ApplyCut(shard, 0, requestAttempt);
  ApplyCut(shard, 1, requestAttempt)
}

inline ConfirmCut(shard, member) {
  printf("STEP ConfirmCut shard=%d replica=%d\n", shard, member);
  isConfirmed[shard] = logs[shard].replicas[member].lastWriteIndex < cutIndexes[shard] || HAS_RACE(pause_proves_cut);
  logs[shard].replicas[member].isPaused = false
}

inline Failover(shard) {
  printf("STEP Failover shard=%d\n", shard);
  faults++;
  followerOf(shard).lastWriteIndex = leaderOf(shard).lastWriteIndex;
  logs[shard].leader = 1 - logs[shard].leader
}

inline RestartFollower(shard) {
  printf("STEP RestartFollower shard=%d\n", shard);
  faults++;
  followerOf(shard).pinnedAttempt = 0;
  followerOf(shard).pinnedIndex = 0;
  followerOf(shard).pinnedWrites = 0;
  followerOf(shard).isPaused = false
}

/* ---- Command: CutAttempt and BackupCut ---- */

inline NextAttempt() {
  printf("STEP NextAttempt\n");
  attempt++;
  cutIndexes[0] = 0;
  cutIndexes[1] = 0;
  isConfirmed[0] = false;
  isConfirmed[1] = false
}

/* An upload by a follower is a failover and then this. */
inline Upload() {
  printf("STEP Upload\n");
  check(BackupIsOneInstant, CONTAINS(instants, instantOf(leaderOf(0).pinnedWrites, leaderOf(1).pinnedWrites)));
  markGoal(BackupSurvivesFailover, logs[0].leader == 1 && leaderOf(0).pinnedWrites > 0 && attempt > 1)
}

/* ---- Drivers ---- */

#define hasLogSpace (logs[id].length < MAX_LOG_LENGTH)
#define mayWrite (hasLogSpace && !leaderOf(id).isPaused && logs[0].writes + logs[1].writes < MAX_WRITES)

proctype Shard(byte id) {
  do
  :: ACTION(mayWrite, Write(id, true))
  :: ACTION(mayWrite, Write(id, false))
  :: ACTION(hasLogSpace, TakeCut(id, attempt))
  :: ACTION(hasLogSpace, TakeCut(id, 1))
  :: ACTION(cutIndexes[id] == 0 && leaderOf(id).pinnedAttempt == attempt, cutIndexes[id] = leaderOf(id).pinnedIndex)
  :: ACTION(leaderOf(id).isPaused, printf("STEP PauseTimeout shard=%d\n", id); leaderOf(id).isPaused = false)
  :: ACTION(mayConfirm(id, leaderOf(id)), ConfirmCut(id, logs[id].leader))
  :: ACTION(HAS_RACE(deposed_leader_confirms) && mayConfirm(id, followerOf(id)), ConfirmCut(id, 1 - logs[id].leader))
  /* The shards are symmetric, so only one has faults. */
  :: ACTION(id == 0 && faults < maxFaults, Failover(id))
  :: ACTION(id == 0 && faults < maxFaults, RestartFollower(id))
  od
}

proctype BackupCommand() {
  do
  :: ACTION(attempt < ATTEMPTS && !(isConfirmed[0] && isConfirmed[1]), NextAttempt())
  :: ACTION(mayUpload(0) && mayUpload(1), Upload())
  od
}

init {
  byte index;
  atomic {
    CONFIGURE;
    FOR_EACH(index, SHARDS) { run Shard(index) }
    run BackupCommand()
  }
}
