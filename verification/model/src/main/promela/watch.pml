/*
 * One key, one client that runs WATCH, GET and a transaction with SET GET, and other writers. The network may delay each
 * attempt without bound, the router retries, and the client may replay its transaction on a new connection.
 *
 * The row appears as its version, which counts the applied writes, so a value that returns is covered. A failover and a move
 * are the same action: the new leader knows no earlier write, and has the write records.
 */

#include "checks.pml"

#ifndef ATTEMPTS
#define ATTEMPTS 2
#endif

byte maxOtherWrites, maxFailovers;

mtype = {
  TransactionFollowsItsRead, NullReplyMeansNoEffect, PreviousValueIsExact,
  RetriedTransactionSucceeds, TransactionIsRefused /* reachability goals */
};
mtype = {
  watch_omits_unapplied_writes, /* WATCH returns the present time, although earlier writes are not applied */
  watch_compares_arrival_times, /* a write that waited for its confirmation counts as of its arrival */
  watch_exempts_own_router,     /* the earlier writes of the same router are no conflict, as for plain writes */
  watch_survives_failover,      /* a new leader or owner accepts an older time */
  unlogged_watch_failure,       /* the leader answers a failed watch itself */
  replay_runs_without_watch,    /* EXEC runs on a connection that has no watch */
  duplicate_rereads_row         /* a retry of an applied SET GET returns the present value */
};

#define NO_RESULT 0
#define OTHER_WRITE 1
#define TRANSACTION 2
#define FAILED_WATCH 3
#define REPLAY 4
#define LOG_CAPACITY 3
#define UNREAD 255

/* Leader. The log holds the entries that are not applied. */
byte clock = 1, ownershipTime, lastWriteTime, queuedArrivalTime;
byte entries[LOG_CAPACITY], entryTimes[LOG_CAPACITY], entryCount;

/* Replicated state. The record holds the kind of the first applied attempt. Its value is left out, as a shard may drop it. */
byte version, record;

/* Client and router. */
byte watchTime, readVersion = UNREAD, sentCount, inFlightCount;
bool hasNullReply, hasReplayed;

byte otherWriteCount, failoverCount, replacedVersion, position;

#define ACTION(guard, effect) d_step { (guard) -> effect }

inline appendEntry(kind) {
  clock++;
  entries[entryCount] = kind;
  entryTimes[entryCount] = clock;
  entryCount++
}

inline removeOldestEntry() {
  FOR_EACH(position, LOG_CAPACITY - 1) {
    entries[position] = entries[position + 1];
    entryTimes[position] = entryTimes[position + 1]
  }
  position = 0;
  entries[LOG_CAPACITY - 1] = 0;
  entryTimes[LOG_CAPACITY - 1] = 0;
  entryCount--
}

/* ---- Leader: OperationHandler, LateWriteGuard ---- */

#define hasLogSpace (entryCount < LOG_CAPACITY)

inline QueueWrite() {
  printf("STEP QueueWrite\n");
  otherWriteCount++;
  clock++;
  queuedArrivalTime = clock
}

inline PassWrite(isOwnRouter) {
  printf("STEP PassWrite own=%d\n", isOwnRouter);
  appendEntry(OTHER_WRITE);
  if
  :: isOwnRouter && HAS_RACE(watch_exempts_own_router)
  :: else -> lastWriteTime = (HAS_RACE(watch_compares_arrival_times) -> queuedArrivalTime : clock)
  fi;
  queuedArrivalTime = 0
}

inline Watch() {
  printf("STEP Watch\n");
  clock++;
  watchTime = (entryCount == 0 || HAS_RACE(watch_omits_unapplied_writes) -> clock : entryTimes[0] - 1)
}

inline AdmitTransaction() {
  printf("STEP AdmitTransaction\n");
  inFlightCount--;
  if
  :: watchTime >= lastWriteTime && (watchTime >= ownershipTime || HAS_RACE(watch_survives_failover)) ->
    appendEntry(TRANSACTION);
    lastWriteTime = clock
  :: else ->
    if
    :: HAS_RACE(unlogged_watch_failure) -> hasNullReply = true
    :: else -> appendEntry(FAILED_WATCH)
    fi
  fi;
  check(NullReplyMeansNoEffect, !(hasNullReply && record == TRANSACTION))
}

/* The new leader applies or discards every inherited entry before it serves. */
inline Failover() {
  printf("STEP Failover\n");
  failoverCount++;
  do
  :: entryCount > 0 -> removeOldestEntry()
  :: else -> break
  od;
  clock++;
  ownershipTime = clock;
  lastWriteTime = 0;
  queuedArrivalTime = 0
}

/* ---- Replicas: WriteActions, WriteRecords ---- */

inline changeRow() {
  check(TransactionFollowsItsRead, version == readVersion);
  replacedVersion = version;
  version++
}

inline ApplyEntry() {
  printf("STEP ApplyEntry kind=%d\n", entries[0]);
  if
  :: entries[0] == OTHER_WRITE -> version++
  :: entries[0] == REPLAY -> changeRow()
  :: entries[0] == TRANSACTION && record == NO_RESULT -> record = TRANSACTION; changeRow()
  :: entries[0] == FAILED_WATCH && record == NO_RESULT -> record = FAILED_WATCH; hasNullReply = true
  :: else ->
    markGoal(RetriedTransactionSucceeds, record == TRANSACTION);
    /* Without the race, this reply has the recorded value, or says that it is lost. */
    check(PreviousValueIsExact, record != TRANSACTION || !HAS_RACE(duplicate_rereads_row) || version == replacedVersion)
  fi;
  removeOldestEntry();
  markGoal(TransactionIsRefused, hasNullReply);
  check(NullReplyMeansNoEffect, !(hasNullReply && record == TRANSACTION))
}

/* ---- Drivers ---- */

proctype Shard() {
  do
  :: ACTION(otherWriteCount < maxOtherWrites && queuedArrivalTime == 0, QueueWrite())
  :: ACTION(queuedArrivalTime > 0 && hasLogSpace, PassWrite(false))
  :: ACTION(queuedArrivalTime > 0 && hasLogSpace, PassWrite(true))
  :: ACTION(inFlightCount > 0 && hasLogSpace, AdmitTransaction())
  :: ACTION(entryCount > 0, ApplyEntry())
  :: ACTION(failoverCount < maxFailovers, Failover())
  od
}

proctype Client() {
  do
  :: ACTION(watchTime == 0, Watch())
  :: ACTION(watchTime > 0 && readVersion == UNREAD, printf("STEP Get\n"); readVersion = version)
  :: ACTION(readVersion != UNREAD && sentCount < ATTEMPTS, printf("STEP SendAttempt\n"); sentCount++; inFlightCount++)
  :: ACTION(sentCount > 0 && !hasReplayed && hasLogSpace && HAS_RACE(replay_runs_without_watch),
            printf("STEP Replay\n"); hasReplayed = true; appendEntry(REPLAY))
  od
}

init {
  atomic {
    CONFIGURE;
    run Shard();
    run Client()
  }
}
