/*
 * State of the protocol. Each Raft group is a log, so it appears once, as its applied state.
 * The including driver defines the bounds SHARDS, CHUNKS, MOVES, JOBS and COMMANDS, the integer
 * type NUMBER and the bit set type CHUNK_SET.
 */

/* Phase of a move or a copy in the coordinator log. It only increases. */
#define UNUSED 0
#define OPEN 1
#define COMMITTED 2
#define ENDED 3

/* Phase of a move in a directive or on a shard. On a shard it only increases, until absence. */
#define ABSENT 0
#define COPYING 1
#define FROZEN 2 /* On the recipient: prepared. */
#define APPLIED 3 /* In a directive: committed. */

/* The job of a balancer move. Jobs are numbered from 1. */
#define NO_JOB 0

mtype = { running, committed, aborted, barred };
mtype = { draining, ok, rejected, too_late, not_found };

/* ---- Coordinator: replicated state ---- */

typedef CopyRecord { byte phase; CHUNK_SET chunks; byte donor; byte recipient; NUMBER job }
typedef MoveRecord { byte phase; NUMBER copy }
typedef JobRecord {
  mtype state;
  bool isAtomic;      /* true for reshard, false for drain */
  CHUNK_SET reserved; /* the range of a running reshard */
  CHUNK_SET toMove    /* the reserved chunks that must change owner, or that have had a copy */
}
typedef CommandRecord {
  mtype outcome;     /* 0 until the command is first applied */
  NUMBER job;        /* the job of an abort, NO_JOB otherwise */
  bool holds;        /* a stop whose hold is in place */
  NUMBER released    /* the number of holds that a start released */
}

NUMBER term = 1;
NUMBER clusterTime;
CHUNK_SET chunkMap[SHARDS];
CopyRecord copies[MOVES];
MoveRecord moves[MOVES];
NUMBER copyCount;
NUMBER moveCount;
JobRecord jobs[JOBS + 1];
CommandRecord commands[COMMANDS];

/* Functions of the other variables, cached by updateDerivedState because guards cannot loop. */
NUMBER holdCount;
NUMBER drainingCount;
NUMBER committedMoveCount;
CHUNK_SET movingChunks;    /* chunks of open and of committed, unclosed moves */
CHUNK_SET copiedChunks;    /* chunks of uncommitted copies, with or without a move */
CHUNK_SET reservedChunks;  /* ranges of running reshards */
CHUNK_SET receiptedChunks; /* chunks of open moves that have matching receipts */

#define copyOf(m) copies[moves[m].copy]
#define isReshard(j) (j != NO_JOB && jobs[j].isAtomic)

/* ---- Shards: replicated state ---- */

/* A row set is abstracted to the number of writes that it reflects, per chunk. */
typedef ShardState {
  NUMBER fenceTerm;
  NUMBER fenceSequence;
  CHUNK_SET owned;
  CHUNK_SET frozen;
  NUMBER rows[CHUNKS]
}
typedef DonorCopy { bool isPresent; NUMBER changeCount }
/* cursor is 0 before the initial rows are complete, then 1 + the number of changes received. */
typedef RecipientCopy { bool isPresent; bool isPrepared; NUMBER cursor; NUMBER rows[CHUNKS] }

/*
 * One shard's side of a move. phase is shard state. The other fields are the newest receipt
 * that the shard could have reported, which the network may deliver at any later time.
 */
typedef MoveSide { byte phase; NUMBER receiptTerm; NUMBER position; bool hasApplied }

ShardState shards[SHARDS];
DonorCopy donorCopies[MOVES];
RecipientCopy recipientCopies[MOVES];
MoveSide donorSides[MOVES];
MoveSide recipientSides[MOVES];

#define servedChunks(s) (shards[s].owned & ~shards[s].frozen)

/* ---- Messages ---- */

typedef Directive { NUMBER stampTerm; NUMBER sequence; bool hasCopy[MOVES]; byte movePhase[MOVES] }
typedef Batch { NUMBER fromCursor; NUMBER toCursor; NUMBER rows[CHUNKS] }

/* ---- History variables: what clients were told. Only the properties read them. ---- */

bool isStopPromised[COMMANDS]; /* acknowledged, and not released by a new start */
NUMBER promisedStopCount;
bool isAbortPromised[JOBS + 1];
NUMBER lastCommitTime;
NUMBER acknowledgedWrites[CHUNKS];
CHUNK_SET snapshotClaims;
bool hasSnapshot[SHARDS];

/* ---- Leader and replica memory. Only a race switch writes it. ---- */

bool isInherited[MOVES];
bool isSteppingUp;
bool deposedLeaderSeesStop;
CHUNK_SET admittedWrites[SHARDS];
CHUNK_SET queuedCleanup[SHARDS];

/* Loop indexes and accumulators. They live within one d_step. */
NUMBER eachMove, eachCopy, eachChunk, eachShard, eachJob, eachCommand, accumulator;
