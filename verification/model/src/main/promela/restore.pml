/*
 * The restore fence: two shards with one backed-up row each, restorers that may halt or overtake
 * each other at any step, and a user who reads and deletes.
 *
 * A directive is the version of the restore record that it lists. The term fence applies directives
 * in order, so a shard may skip to any version that the coordinator has had.
 */

#include "checks.pml"

#ifndef RESTORERS
#define RESTORERS 3
#endif
#define SHARDS 2

bool mayAbandon;

mtype = {
  NoPartialRestore, RestoredRowsAreExact,
  ResumedRestoreFinishes /* reachability goal */
};
mtype = {
  load_before_fence,     /* a restore loads before every shard has its token */
  former_restorer_loads, /* a shard that serves users also serves a restore */
  unversioned_begin      /* a delayed begin fences a cluster that serves again */
};
mtype = { idle, hasRead, hasBegun, loading, ended };

byte version;
bool isUnfinished, isFinished;
byte tokens[2 * RESTORERS + 2]; /* by version */
byte shardVersions[SHARDS];
bool hasRow[SHARDS];

typedef Restorer { mtype step = idle; byte token; byte loadedShards }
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
  me.step = hasBegun
}

inline EndRestore(finishes) {
  printf("STEP EndRestore finishes=%d\n", finishes);
  markGoal(ResumedRestoreFinishes, finishes && version > 1);
  version++;
  isUnfinished = false;
  isFinished = finishes
}

/* ---- Shard: ShardState.isCurrentRestoreToken ---- */

inline ApplyDirective(shard, listedVersion) {
  printf("STEP ApplyDirective shard=%d version=%d\n", shard, listedVersion);
  shardVersions[shard] = listedVersion
}

#define canLoad(shard) \
  (me.step == loading && (tokenOf(shard) == me.token || (HAS_RACE(former_restorer_loads) && tokenOf(shard) == 0)))
inline Load(id, shard) {
  printf("STEP Load restorer=%d shard=%d\n", id, shard);
  hasRow[shard] = true;
  hasLoadingBegun = true;
  me.loadedShards = me.loadedShards | BIT(shard)
}

inline Read(shard) {
  printf("STEP Read shard=%d\n", shard);
  check(NoPartialRestore, !(hasLoadingBegun && isUnfinished) || isFinished);
  check(RestoredRowsAreExact, (isDeleted[shard] -> !hasRow[shard] : hasRow[shard] || !isFinished))
}

inline Delete(shard) {
  printf("STEP Delete shard=%d\n", shard);
  hasRow[shard] = false;
  isDeleted[shard] = true
}

/* ---- Drivers ---- */

proctype RestoreCommand(byte id) {
  do
  :: ACTION(me.step == idle && (version == 0 || isUnfinished), me.token = version + 1; me.step = hasRead)
  :: ACTION(me.step == hasRead && (me.token == version + 1 || HAS_RACE(unversioned_begin)), BeginRestore(id))
  :: ACTION(me.step == hasBegun &&
            ((shardVersions[0] >= me.token && shardVersions[1] >= me.token) || HAS_RACE(load_before_fence)),
         me.step = loading)
  :: ACTION(canLoad(0), Load(id, 0))
  :: ACTION(canLoad(1), Load(id, 1))
  :: ACTION(me.step == loading && me.loadedShards == 3 && me.token == version, EndRestore(true); me.step = ended)
  od
}

proctype Shard(byte shard) {
  do
  :: ACTION(shardVersions[shard] < version, ApplyDirective(shard, shardVersions[shard] + 1))
  :: ACTION(shardVersions[shard] < version, ApplyDirective(shard, version))
  :: ACTION(tokenOf(shard) == 0, Read(shard))
  :: ACTION(tokenOf(shard) == 0 && hasRow[shard], Delete(shard))
  :: ACTION(shard == 0 && mayAbandon && isUnfinished, EndRestore(false))
  od
}

init {
  byte index;
  atomic {
    CONFIGURE;
    FOR_EACH(index, RESTORERS) { run RestoreCommand(index) }
    FOR_EACH(index, SHARDS) { run Shard(index) }
  }
}
