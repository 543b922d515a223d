/*
 * Verification after a start, and the admission of peers that a node's topology lacks.
 *
 * Coordinator 0 and the servers 1 and 2 found the cluster. Coordinator 3 and server 4 are added. Then every process stops.
 * Either the founders' volumes are restored from before the addition, without a marker or a command, or all disks stay as they
 * are and some founders have missed the addition. One witness shard stands for their majority. It is on all servers of a topology.
 */

#include "checks.pml"

#define FOUNDERS 3

bool restoresFounders;

mtype = {
  LaterNodeIsSilent, DiscardedLogIsNotFollowed, ColdStartEnds,
  ReusedIdIsVerified, OutdatedServerIsIntroduced /* reachability goals */
};
mtype = {
  unverified_server_serves,
  restart_verifies_itself,  /* a process begins as verified */
  leader_verifies_itself,   /* a coordinator leader needs no witness shard */
  peer_verifies_any_node,   /* a verified peer does not look the requester up in its topology */
  id_identifies_node,       /* join ids are not compared */
  unknown_node_replicates,  /* a node takes the messages of any peer, as after a timeout */
  any_node_introduces,      /* an introduction counts even if the topology lacks its sender */
  no_introduction           /* only a verified peer is admitted */
};

/* Topologies: the first, the one that adds nodes 3 and 4, and the one that assigns their ids again after a restore. */
#define FIRST 0
#define ADDED 1
#define READDED 2

byte topology[NODES];
byte running, verified;  /* bit sets */
byte introduced[NODES];  /* bit sets. An introduction names a join id, so it ends when its subject is emptied. */
byte restartCount;
byte first, second, third; /* live within one d_step */
bool canProgress;

#define ACTION(guard, effect) d_step { (guard) -> effect; first = 0; second = 0; third = 0; canProgress = false }
#define isRunning(n) CONTAINS(running, n)
#define isVerified(n) CONTAINS(verified, n)
#define isCoordinator(n) ((n) == 0 || (n) == 3)
#define isDiscarded(n) (restoresFounders && topology[n] == ADDED)

/* ---- Verification. An added node's join id is its topology. ---- */

#define names(n, peer) \
  ((peer) < FOUNDERS || (topology[n] != FIRST && (topology[n] == topology[peer] || HAS_RACE(id_identifies_node))))
#define admits(n, peer) \
  (isRunning(n) && isRunning(peer) && \
   (names(n, peer) || isVerified(peer) || CONTAINS(introduced[n], peer) || HAS_RACE(unknown_node_replicates)))

#define canBeVerifiedBy(n, peer) \
  (isRunning(n) && !isVerified(n) && isVerified(peer) && (names(peer, n) || HAS_RACE(peer_verifies_any_node)))
inline Verify(n) {
  printf("STEP Verify node=%d\n", n);
  markGoal(ReusedIdIsVerified, n == 4 && topology[n] == READDED);
  verified = verified | BIT(n)
}

/* After a stop of everything a shard recovers only with all of its replicas, and any of them may lead it. */
#define formsShard(a, b) (admits(a, b) && admits(b, a))
#define isWitnessed(n) \
  (formsShard(1, 2) && admits(1, n) && admits(2, n) && \
   (topology[n] != ADDED || (formsShard(1, 4) && formsShard(2, 4) && admits(4, n))))
/* The added coordinator has the latest log, so it leads unless that was discarded. */
#define canVerifyLeader(n) \
  (isCoordinator(n) && (restoresFounders || n == 3) && isRunning(n) && !isVerified(n) && \
   (isWitnessed(n) || HAS_RACE(leader_verifies_itself)))

#define canIntroduce(n, sponsor, peer) \
  (isRunning(n) && isRunning(sponsor) && isRunning(peer) && !isVerified(n) && !admits(n, peer) && names(sponsor, peer) && \
   (names(n, sponsor) || HAS_RACE(any_node_introduces)) && !HAS_RACE(no_introduction))
inline Introduce(n, peer) {
  printf("STEP Introduce node=%d peer=%d\n", n, peer);
  markGoal(OutdatedServerIsIntroduced, n == 1 && peer == 3);
  introduced[n] = introduced[n] | BIT(peer)
}

/* ---- PeerFilter, ServerNode and CoordinatorNode ---- */

#define canTakeTopology(n, peer) (isCoordinator(peer) && admits(n, peer) && topology[n] == FIRST && topology[peer] != FIRST)

inline ReceiveMessage(n, peer) {
  printf("STEP ReceiveMessage node=%d peer=%d\n", n, peer);
  check(DiscardedLogIsNotFollowed, isDiscarded(n) || !isDiscarded(peer));
  topology[n] = (canTakeTopology(n, peer) -> topology[peer] : topology[n])
}

inline AnswerClient(n) {
  printf("STEP AnswerClient node=%d\n", n);
  check(LaterNodeIsSilent, !isDiscarded(n))
}

/* ---- The operator ---- */

inline Start(n) {
  printf("STEP Start node=%d\n", n);
  running = running | BIT(n);
  verified = verified | (HAS_RACE(restart_verifies_itself) -> BIT(n) : 0)
}

inline Stop(n) {
  printf("STEP Stop node=%d\n", n);
  restartCount++;
  running = running & ~BIT(n);
  verified = verified & ~BIT(n);
  introduced[n] = 0
}

inline AssignIdsAgain() {
  printf("STEP AssignIdsAgain\n");
  topology[0] = READDED
}

inline EmptyAndJoin(n) {
  printf("STEP EmptyAndJoin node=%d\n", n);
  topology[n] = READDED;
  FOR_EACH(first, NODES) { introduced[first] = introduced[first] & ~BIT(n) }
}

/* While every process runs and one that was not discarded is unverified, some step makes progress. */
inline CheckProgress() {
  FOR_EACH(first, NODES) {
    canProgress = canProgress || canVerifyLeader(first);
    FOR_EACH(second, NODES) {
      canProgress = canProgress || canBeVerifiedBy(first, second) || canTakeTopology(first, second);
      FOR_EACH(third, NODES) { canProgress = canProgress || canIntroduce(first, second, third) }
    }
  }
  FOR_EACH(first, NODES) { check(ColdStartEnds, canProgress || isVerified(first) || isDiscarded(first)) }
}

#define PEER_ACTIONS(peer) \
  :: ACTION(canBeVerifiedBy(n, peer), Verify(n)) \
  :: ACTION(n != peer && admits(n, peer), ReceiveMessage(n, peer)) \
  :: ACTION(canIntroduce(n, peer, 3), Introduce(n, 3)) \
  :: ACTION(canIntroduce(n, peer, 4), Introduce(n, 4))

proctype Node(byte n) {
  do
  :: ACTION(!isRunning(n), Start(n))
  :: ACTION(isRunning(n) && restartCount < 2, Stop(n))
  :: ACTION(canVerifyLeader(n), Verify(n))
  :: ACTION(!isCoordinator(n) && isRunning(n) && (isVerified(n) || HAS_RACE(unverified_server_serves)), AnswerClient(n))
  :: ACTION(n == 0 && restoresFounders && isRunning(n) && topology[n] == FIRST, AssignIdsAgain())
  :: ACTION(n >= FOUNDERS && !isRunning(n) && isDiscarded(n) && topology[0] == READDED, EmptyAndJoin(n))
  :: ACTION(n == 0 && running == BIT(NODES) - 1, CheckProgress())
  PEER_ACTIONS(0)
  PEER_ACTIONS(1)
  PEER_ACTIONS(2)
  PEER_ACTIONS(3)
  PEER_ACTIONS(4)
  od
}

/* Without a restore, a quorum of the shard has committed the addition, so server 2 knows of it. */
init {
  byte n;
  atomic {
    CONFIGURE;
    FOR_EACH(n, NODES) {
      if
      :: n >= FOUNDERS || !restoresFounders -> topology[n] = ADDED
      :: n < FOUNDERS && (restoresFounders || n != 2) -> topology[n] = FIRST
      fi;
      run Node(n)
    }
  }
}
