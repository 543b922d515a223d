/*
 * The catch-up of one row, which every replica of the donor had when the scan passed it. A replica may lose the row, and each
 * write depends on it, as an increment does. Any replica may lead. A hash is the list of the values that the writes have left.
 */

#include "checks.pml"

#ifndef REPLICAS
#define REPLICAS 3
#endif
#define MAX_WRITES 2

byte maxDrops = 1;

mtype = {
  NoWrongChangeCommits, NoFalseRestart,
  CommitFollowsFailover /* reachability goal */
};
mtype = {
  unconfirmed_changes,  /* the leader issues its receipt without a second replica's hash */
  unverified_cursor,    /* a new leader resumes without comparing its predecessor's hash */
  receipts_without_hash /* the coordinator compares only the freeze positions */
};

/* A row is the number of writes that it reflects, plus FIRST_VALUE. A write to a MISSING row begins again. */
#define MISSING 0
#define FIRST_VALUE 1
#define NO_RECEIPT 255

byte writeCount, dropCount, leader;
byte appliedWrites[REPLICAS], rows[REPLICAS];
byte hashes[REPLICAS * (MAX_WRITES + 1)]; /* ChangeHashes */
byte changedRows[REPLICAS];               /* ChangedKeys */
bool isFrozen, hadFailover, isDecided;

byte stagedRow = FIRST_VALUE, cursorCount, cursorHash;             /* CopyCursor */
byte donorReceipt = NO_RECEIPT, recipientReceipt = NO_RECEIPT; /* Receipt.change_hash */

#define ACTION(guard, effect) d_step { (!isDecided && (guard)) -> effect }
#define hashAt(n, count) hashes[(n) * (MAX_WRITES + 1) + (count)]
#define hashOf(n) hashAt(n, appliedWrites[n])
#define next(n) (((n) + 1) % REPLICAS)
#define previous(n) (((n) + REPLICAS - 1) % REPLICAS)
#define isCurrent(n) (appliedWrites[n] == writeCount)

inline ApplyWrite(n) {
  printf("STEP ApplyWrite replica=%d\n", n);
  rows[n]++;
  changedRows[n] = rows[n];
  hashAt(n, appliedWrites[n] + 1) = hashOf(n) * 4 + rows[n];
  appliedWrites[n]++
}

/* ---- CopySender ---- */

#define matchesCursor(n) (hashAt(n, cursorCount) == cursorHash)
#define canResume(n) (n == leader && appliedWrites[n] >= cursorCount && (matchesCursor(n) || HAS_RACE(unverified_cursor)))

/* ChangedRowCheck refuses a row that differs from the record of its change. */
#define canSendChanges(n) (canResume(n) && appliedWrites[n] > cursorCount && rows[n] == changedRows[n])
inline SendChanges(n) {
  printf("STEP SendChanges replica=%d\n", n);
  stagedRow = rows[n];
  cursorCount = appliedWrites[n];
  cursorHash = hashOf(n)
}

#define isFrozenLeader(n) (n == leader && isFrozen && isCurrent(n))
#define canPrepare(n) (isFrozenLeader(n) && canResume(n) && cursorCount == writeCount && recipientReceipt == NO_RECEIPT)

/* ---- FreezeConfirmation ---- */

#define confirms(n, other) (isCurrent(other) && hashOf(other) == hashOf(n))
#define refutes(n, other) (isCurrent(other) && hashOf(other) != hashOf(n))
#define canIssueReceipt(n) (isFrozenLeader(n) && (confirms(n, next(n)) || confirms(n, previous(n)) || HAS_RACE(unconfirmed_changes)))
#define mustRestart(n) ((isFrozenLeader(n) && refutes(n, next(n)) && refutes(n, previous(n))) || \
  (n == leader && appliedWrites[n] >= cursorCount && !matchesCursor(n)))

inline RestartCopy() {
  printf("STEP RestartCopy\n");
  check(NoFalseRestart, dropCount > 0);
  isDecided = true
}

/* ---- Cutover ---- */

inline DecideMove() {
  if
  :: donorReceipt == recipientReceipt || HAS_RACE(receipts_without_hash) ->
     printf("STEP CommitMove\n");
     check(NoWrongChangeCommits, stagedRow == writeCount + FIRST_VALUE);
     markGoal(CommitFollowsFailover, hadFailover && writeCount == MAX_WRITES && dropCount > 0);
     isDecided = true
  :: else -> RestartCopy()
  fi
}

proctype Replica(byte n) {
end:
  do
  :: ACTION(appliedWrites[n] < writeCount, ApplyWrite(n))
  :: ACTION(dropCount < maxDrops, printf("STEP DropRow replica=%d\n", n); dropCount++; rows[n] = MISSING)
  :: ACTION(n != leader, printf("STEP Elect replica=%d\n", n); leader = n; hadFailover = true)
  :: ACTION(canSendChanges(n), SendChanges(n))
  :: ACTION(canPrepare(n), printf("STEP Prepare replica=%d\n", n); recipientReceipt = hashOf(n))
  :: ACTION(canIssueReceipt(n), printf("STEP IssueReceipt replica=%d\n", n); donorReceipt = hashOf(n))
  :: ACTION(mustRestart(n), RestartCopy())
  od
}

proctype Coordinator() {
end:
  do
  :: ACTION(!isFrozen && writeCount < MAX_WRITES, printf("STEP Write\n"); writeCount++)
  :: ACTION(!isFrozen, printf("STEP Freeze\n"); isFrozen = true)
  :: ACTION(donorReceipt != NO_RECEIPT && recipientReceipt != NO_RECEIPT, DecideMove())
  od
}

init {
  byte index;
  atomic {
    CONFIGURE;
    FOR_EACH(index, REPLICAS) { rows[index] = FIRST_VALUE; run Replica(index) };
    run Coordinator()
  }
}
