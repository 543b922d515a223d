/*
 * The bootstrap of a cluster beside directories of an earlier history, and the formation of its first shard.
 *
 * Node 0 leads the new coordinators, and the others are the founders of one shard. The earlier history has no coordinator leader,
 * so it gives its id to nobody. A history id is durable when it arrives.
 */

#include "checks.pml"

#define LEADER 0
#define NO_ID 0
#define OLD_ID 1
#define NEW_ID 2

byte maxDiskChanges;

mtype = {
  HistoriesStayApart, BootstrapHidesNoRow, ActiveShardHasASpare,
  NewShardForms /* reachability goal */
};
mtype = {
  no_history_id,
  connection_outlives_id,     /* a node that learns its id keeps the connections that it accepted without one */
  relay_omits_history,        /* only the connections of a relay are checked */
  bootstrap_beside_a_history, /* any answer counts as that of an empty node */
  bootstrap_without_answers,  /* the leader does not wait for a silent node */
  quorum_activates_shard      /* a shard becomes active once it has a leader */
};

typedef NodeState {
  byte id;
  byte peers;       /* bit set: the established connections */
  bool isRecovered  /* it has a durable first entry, and the answers of the other founders or a permit */
}
NodeState nodes[NODES];
byte answeredNodes, emptyNodes; /* bit sets, on the leader */
bool hadOldDisk;                /* when the nodes first started */
bool isActive;
byte diskChangeCount;
byte each;                      /* live within one d_step */

#define ACTION(guard, effect) d_step { (guard) -> effect; each = 0 }
#define isConnected(n, peer) CONTAINS(nodes[n].peers, peer)
#define SERVERS (BIT(NODES) - 2)

/* ---- NodeHistory, PeerNetwork and Connection ---- */

#define areCompatible(a, b) (nodes[a].id == NO_ID || nodes[b].id == NO_ID || nodes[a].id == nodes[b].id)
#define acceptsPeer(n, peer) (areCompatible(n, peer) || HAS_RACE(no_history_id))

inline Connect(n, peer) {
  printf("STEP Connect node=%d peer=%d\n", n, peer);
  nodes[n].peers = nodes[n].peers | BIT(peer);
  nodes[peer].peers = nodes[peer].peers | BIT(n);
  if
  :: n == LEADER && nodes[LEADER].id == NO_ID ->
     answeredNodes = answeredNodes | BIT(peer);
     emptyNodes = (nodes[peer].id == NO_ID -> emptyNodes | BIT(peer) : emptyNodes & ~BIT(peer))
  :: else
  fi
}

inline disconnect(n, peer) {
  nodes[n].peers = nodes[n].peers & ~BIT(peer);
  nodes[peer].peers = nodes[peer].peers & ~BIT(n)
}

inline JoinHistory(n) {
  printf("STEP JoinHistory node=%d\n", n);
  nodes[n].id = NEW_ID;
  FOR_EACH(each, NODES) {
    if
    :: !acceptsPeer(n, each) && !HAS_RACE(connection_outlives_id) -> disconnect(n, each)
    :: else
    fi
  }
}

/* Entry 1 is the same in both histories, so the replicas would take each other for one group. */
inline ExchangeMessages(n, peer) {
  printf("STEP ExchangeMessages node=%d peer=%d\n", n, peer);
  check(HistoriesStayApart, areCompatible(n, peer))
}

#define canRelay(server, relay) \
  (isConnected(server, relay) && isConnected(relay, LEADER) && (acceptsPeer(LEADER, server) || HAS_RACE(relay_omits_history)))

/* ---- Bootstrap ---- */

#define canDrawId \
  (nodes[LEADER].id == NO_ID && \
   (HAS_RACE(bootstrap_beside_a_history) -> answeredNodes == SERVERS : \
    (HAS_RACE(bootstrap_without_answers) -> emptyNodes == answeredNodes : emptyNodes == SERVERS)))
inline DrawId() {
  printf("STEP DrawId\n");
  check(BootstrapHidesNoRow, !hadOldDisk);
  answeredNodes = 0;
  emptyNodes = 0;
  JoinHistory(LEADER)
}

/* ---- TopologyDriver ---- */

#define recoveredCount (nodes[1].isRecovered + nodes[2].isRecovered + nodes[3].isRecovered)
#define canActivateShard (!isActive && recoveredCount >= (HAS_RACE(quorum_activates_shard) -> 2 : 3))
inline ActivateShard() {
  printf("STEP ActivateShard\n");
  markGoal(NewShardForms, true);
  isActive = true
}

/* ---- Faults. An old directory appears only after the bootstrap, or it would be one of the first start. ---- */

inline ReplaceDisk(n, diskId) {
  printf("STEP ReplaceDisk node=%d id=%d\n", n, diskId);
  diskChangeCount++;
  nodes[n].id = diskId;
  nodes[n].isRecovered = false;
  FOR_EACH(each, NODES) { disconnect(n, each) }
  check(ActiveShardHasASpare, !isActive || diskChangeCount > 1 || recoveredCount >= 2)
}

#define canReplaceDisk (diskChangeCount < maxDiskChanges && nodes[LEADER].id == NEW_ID)
proctype Server(byte n) {
  do
  :: ACTION(nodes[LEADER].id == NEW_ID && isConnected(n, LEADER) && nodes[n].id == NO_ID, JoinHistory(n))
  :: ACTION(nodes[n].id == NEW_ID && !nodes[n].isRecovered, printf("STEP Recover node=%d\n", n); nodes[n].isRecovered = true)
  :: ACTION(canReplaceDisk, ReplaceDisk(n, NO_ID))
  :: ACTION(canReplaceDisk, ReplaceDisk(n, OLD_ID))
  od
}

proctype Leader() {
  do
  :: ACTION(canDrawId, DrawId())
  :: ACTION(canActivateShard, ActivateShard())
  od
}

proctype Link(byte n; byte peer) {
  do
  :: ACTION(n < peer && !isConnected(n, peer) && acceptsPeer(n, peer), Connect(n, peer))
  :: ACTION(n < peer && isConnected(n, peer), ExchangeMessages(n, peer))
  :: ACTION(n != LEADER && canRelay(n, peer), ExchangeMessages(n, LEADER))
  od
}

init {
  byte first, second;
  atomic {
    CONFIGURE;
    run Leader();
    FOR_EACH(first, NODES) {
      if
      :: first != LEADER -> run Server(first)
      :: first != LEADER -> run Server(first); nodes[first].id = OLD_ID; hadOldDisk = true
      :: else
      fi;
      FOR_EACH(second, NODES) {
        if
        :: second != first -> run Link(first, second)
        :: else
        fi
      }
    }
  }
}
