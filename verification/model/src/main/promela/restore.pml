/*
 * The restore fence: two shards with one backed-up row each, restorers that may halt or overtake
 * each other at any step, and a user who reads, deletes, and writes before the first load.
 *
 * A directive is the version of the restore record that it lists. The term fence applies directives
 * in order, so a shard may skip to any version that the coordinator has had.
 *
 * The cluster may be emptied and created again once, beside running restorers. A begin chooses a
 * random version, which is modelled as one that no creation has used.
 */

#include "checks.pml"

#ifndef RESTORERS
#define RESTORERS 3
#endif
#define SHARDS 2

bool mayAbandon;

mtype = {
  NoPartialRestore, RestoredRowsAreExact, UserRowsAreKept,
  ResumedRestoreFinishes /* reachability goal */
};
mtype = {
  load_before_fence,     /* a restore checks and loads before every shard has its token */
  former_restorer_loads, /* a shard that serves users also serves a restore */
  unversioned_begin,     /* a delayed begin fences a cluster that serves again */
  version_is_a_count,    /* a recreated cluster uses the same versions again */
  resume_skips_check     /* a resumed restore loads although no run has found the cluster empty */
};
mtype = { idle, hasRead, hasBegun, checking, loading, ended };

byte version;
byte initialVersion; /* stands for version 0 of the present creation */
bool isRecreated;
bool isUnfinished, isFinished;
bool isLoadingStage;
byte tokens[3 * RESTORERS + 2]; /* by version */
byte shardVersions[SHARDS];
bool hasRow[SHARDS], hasUserRow[SHARDS];

typedef Restorer { mtype step = idle; byte token; bool mayLoad; byte emptyShards; byte loadedShards }
Restorer restorers[RESTORERS];

/* History variables. */
bool hasLoadingBegun;
bool isDeleted[SHARDS];

#define ACTION(guard, effect) d_step { (guard) -> effect }
#define tokenOf(shard) tokens[shardVersions[shard]]
#define me restorers[id]

/* ---- Coordinator: RestoreActions ---- */

inline BeginRestore(id) {
  printf("STEP BeginRestore restorer=%d\n", id);
  version++;
  me.token = version;
  tokens[version] = version;
  isUnfinished = true;
  isLoadingStage = me.mayLoad;
  me.step = hasBegun
}

inline EndRestore(finishes) {
  printf("STEP EndRestore finishes=%d\n", finishes);
  markGoal(ResumedRestoreFinishes, finishes && version > initialVersion + 2);
  version++;
  isUnfinished = false;
  isFinished = finishes
}

inline RecreateCluster() {
  printf("STEP RecreateCluster\n");
  version = (HAS_RACE(version_is_a_count) -> 0 : version + 1);
  initialVersion = version;
  isRecreated = true;
  isUnfinished = false;
  isFinished = false;
  isLoadingStage = false;
  hasLoadingBegun = false;
  FOR_EACH(index, 3 * RESTORERS + 2) { tokens[index] = 0 }
  FOR_EACH(index, SHARDS) {
    shardVersions[index] = version;
    hasRow[index] = false;
    hasUserRow[index] = false;
    isDeleted[index] = false
  }
}

/* ---- Shard: ShardState.isCurrentRestoreToken ---- */

inline ApplyDirective(shard, listedVersion) {
  printf("STEP ApplyDirective shard=%d version=%d\n", shard, listedVersion);
  shardVersions[shard] = listedVersion
}

#define canCheck(shard) (me.step == checking && (tokenOf(shard) == me.token || HAS_RACE(load_before_fence)))
#define isEmpty(shard) (!hasRow[shard] && !hasUserRow[shard])

#define canLoad(shard) \
  (me.step == loading && (tokenOf(shard) == me.token || (HAS_RACE(former_restorer_loads) && tokenOf(shard) == 0)))
inline Load(id, shard) {
  printf("STEP Load restorer=%d shard=%d\n", id, shard);
  check(UserRowsAreKept, !hasUserRow[shard]);
  hasRow[shard] = true;
  hasLoadingBegun = true;
  me.loadedShards = me.loadedShards | BIT(shard)
}

inline Read(shard) {
  printf("STEP Read shard=%d\n", shard);
  check(NoPartialRestore, !(hasLoadingBegun && isUnfinished) || isFinished);
  check(RestoredRowsAreExact, (isDeleted[shard] -> !hasRow[shard] : hasRow[shard] || !isFinished))
}

inline Write(shard) {
  printf("STEP Write shard=%d\n", shard);
  hasUserRow[shard] = true
}

inline Delete(shard) {
  printf("STEP Delete shard=%d\n", shard);
  hasRow[shard] = false;
  isDeleted[shard] = true
}

/* ---- Drivers ---- */

proctype RestoreCommand(byte id) {
  do
  :: ACTION(me.step == idle && (version == initialVersion || isUnfinished),
         me.token = version + 1;
         me.mayLoad = isLoadingStage || (HAS_RACE(resume_skips_check) && isUnfinished);
         me.step = hasRead)
  :: ACTION(me.step == hasRead && (me.token == version + 1 || HAS_RACE(unversioned_begin)), BeginRestore(id))
  :: ACTION(me.step == hasBegun &&
            ((shardVersions[0] >= me.token && shardVersions[1] >= me.token) || HAS_RACE(load_before_fence)),
         me.step = (me.mayLoad -> loading : checking))
  :: ACTION(canCheck(0) && isEmpty(0), me.emptyShards = me.emptyShards | BIT(0))
  :: ACTION(canCheck(1) && isEmpty(1), me.emptyShards = me.emptyShards | BIT(1))
  :: ACTION(((canCheck(0) && !isEmpty(0)) || (canCheck(1) && !isEmpty(1))) && isUnfinished && me.token == version,
         EndRestore(false); me.step = ended)
  :: ACTION(me.step == checking && me.emptyShards == 3, me.token++; me.mayLoad = true; me.step = hasRead)
  :: ACTION(canLoad(0), Load(id, 0))
  :: ACTION(canLoad(1), Load(id, 1))
  :: ACTION(me.step == loading && me.loadedShards == 3 && isUnfinished && me.token == version, EndRestore(true); me.step = ended)
  od
}

proctype Shard(byte shard) {
  do
  :: ACTION(shardVersions[shard] < version, ApplyDirective(shard, shardVersions[shard] + 1))
  :: ACTION(shardVersions[shard] < version, ApplyDirective(shard, version))
  :: ACTION(tokenOf(shard) == 0, Read(shard))
  :: ACTION(tokenOf(shard) == 0 && hasRow[shard], Delete(shard))
  :: ACTION(tokenOf(shard) == 0 && !hasLoadingBegun, Write(shard))
  :: ACTION(shard == 0 && mayAbandon && isUnfinished, EndRestore(false))
  od
}

proctype Operator() {
  byte index;
  do
  :: ACTION(!isRecreated && version > 0, RecreateCluster(); index = 0)
  od
}

init {
  byte index;
  atomic {
    CONFIGURE;
    FOR_EACH(index, RESTORERS) { run RestoreCommand(index) }
    FOR_EACH(index, SHARDS) { run Shard(index) }
    run Operator()
  }
}
