/*
 * One key, and GETs that a router thread answers from its server's row cache under a read permit. The thread takes no lock, so
 * each of its memory accesses is a step, between which the logic thread applies entries, fills the cache, or loses the shard.
 *
 * The row appears as its version, which counts the committed writes. A read is correct if it returns a version that was the
 * newest at some moment between its start and its end.
 */

#include "checks.pml"

#ifndef WRITES
#define WRITES 2
#endif

byte maxReads;

mtype = {
  CachedReadIsLinearizable,
  DeposedLeaderAnswers, RevokedPermitIsRefused /* reachability goals */
};
mtype = {
  unconfirmed_permit,         /* a leader grants a permit without asking a quorum */
  permit_precedes_apply,      /* the grant does not wait until the replica has applied the committed writes */
  permit_serves_two_reads,    /* a permit also answers a read that began after its confirmation */
  permit_outlives_move,       /* no log entry revokes a permit */
  revocation_precedes_lookup, /* the reader checks for a revocation before its lookup */
  late_read_fills_cache       /* a read of the store is cached although its key has changed since */
};

#define DELETED_ROW 254
#define NO_VALUE 255

#define IDLE 0
#define REQUESTED 1
#define CONFIRMED 2
#define GRANTED 3
#define CHECKED 4
#define LOOKED_UP 5

/* The cluster. After a failover or a move, other servers acknowledge the writes. */
byte version;
bool isDeposed, hasMoved;

/* The logic thread. The replica's log has the writes up to logVersion. */
byte logVersion, storedValue, cachedValue = NO_VALUE, pendingValue = NO_VALUE;
bool hasPendingKeyChanged, isFrozen, isRevoked;

/* The router thread. */
byte phase = IDLE, readCount, startVersion, readIndex, lookupValue;
bool hasPermit;

#define ACTION(guard, effect) d_step { (guard) -> effect }

/* ---- Other servers ---- */

inline CommitWrite() {
  printf("STEP CommitWrite\n");
  version++;
  logVersion = (isDeposed || hasMoved -> logVersion : version)
}

/* ---- Logic thread: ShardReplica, Overlay, PointReader, ReadPermits ---- */

inline storeValue(value) {
  storedValue = value;
  cachedValue = NO_VALUE;
  hasPendingKeyChanged = (pendingValue != NO_VALUE)
}

inline ApplyFreeze() {
  printf("STEP ApplyFreeze\n");
  isFrozen = true;
  isRevoked = !HAS_RACE(permit_outlives_move)
}

/* Any key may be cached, so safety does not depend on which keys the shard still reads. */
inline FillCache() {
  printf("STEP FillCache\n");
  cachedValue = (!hasPendingKeyChanged || HAS_RACE(late_read_fills_cache) -> pendingValue : cachedValue);
  pendingValue = NO_VALUE;
  hasPendingKeyChanged = false
}

inline ConfirmLeadership() {
  printf("STEP ConfirmLeadership\n");
  readIndex = logVersion;
  phase = (!isDeposed || HAS_RACE(unconfirmed_permit) -> CONFIRMED : IDLE)
}

inline GrantPermit() {
  printf("STEP GrantPermit\n");
  hasPermit = !isFrozen;
  phase = (hasPermit -> GRANTED : IDLE)
}

/* ---- Router thread: CachedReads. A read that returns to IDLE without an answer is sent as an ordinary GET. ---- */

inline StartRead() {
  printf("STEP StartRead\n");
  readCount++;
  startVersion = version;
  hasPermit = hasPermit && HAS_RACE(permit_serves_two_reads);
  phase = (hasPermit -> GRANTED : REQUESTED)
}

inline FinishRead() {
  printf("STEP FinishRead value=%d\n", lookupValue);
  if
  :: lookupValue != NO_VALUE && (!isRevoked || HAS_RACE(revocation_precedes_lookup)) ->
    check(CachedReadIsLinearizable, startVersion <= lookupValue && lookupValue <= version);
    markGoal(DeposedLeaderAnswers, isDeposed && lookupValue < version)
  :: else -> markGoal(RevokedPermitIsRefused, lookupValue == DELETED_ROW)
  fi;
  phase = IDLE
}

/* ---- Drivers ---- */

#define hasAppliedLog (storedValue >= logVersion)
#define lookupPhase (HAS_RACE(revocation_precedes_lookup) -> CHECKED : GRANTED)

proctype Cluster() {
  do
  :: ACTION(version < WRITES && (!isFrozen || hasMoved || isDeposed), CommitWrite())
  :: ACTION(!isDeposed, printf("STEP Failover\n"); isDeposed = true)
  :: ACTION(isFrozen && !hasMoved, printf("STEP CommitMove\n"); hasMoved = true)
  od
}

proctype LogicThread() {
  do
  :: ACTION(!hasAppliedLog, printf("STEP ApplyWrite\n"); storeValue(storedValue + 1))
  :: ACTION(hasAppliedLog && !isFrozen, ApplyFreeze())
  :: ACTION(hasMoved && storedValue != DELETED_ROW, printf("STEP DeleteRow\n"); storeValue(DELETED_ROW))
  :: ACTION(pendingValue == NO_VALUE, printf("STEP ReadStore\n"); pendingValue = storedValue)
  :: ACTION(pendingValue != NO_VALUE, FillCache())
  :: ACTION(phase == REQUESTED, ConfirmLeadership())
  :: ACTION(phase == CONFIRMED && (storedValue >= readIndex || HAS_RACE(permit_precedes_apply)), GrantPermit())
  od
}

proctype RouterThread() {
  do
  :: ACTION(phase == IDLE && readCount < maxReads, StartRead())
  :: ACTION(phase == GRANTED && phase != lookupPhase, printf("STEP CheckRevocation\n"); phase = (isRevoked -> IDLE : CHECKED))
  :: ACTION(phase == lookupPhase, printf("STEP LookUp\n"); lookupValue = cachedValue; phase = LOOKED_UP)
  :: ACTION(phase == LOOKED_UP, FinishRead())
  od
}

init {
  atomic {
    CONFIGURE;
    run Cluster();
    run LogicThread();
    run RouterThread()
  }
}
