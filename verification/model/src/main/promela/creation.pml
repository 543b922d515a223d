/*
 * A cluster that is created again from its file, beside directories of the earlier creation.
 *
 * Node 0 leads the new coordinators, node 1 is another coordinator, and the others are the servers of one shard.
 * The earlier creation has no coordinator leader, so it gives its id to nobody. A topology is saved when it arrives.
 */

#include "checks.pml"

#ifndef NODES
#define NODES 4
#endif
#define LEADER 0
#define NO_ID 0
#define OLD_ID 1
#define NEW_ID 2

byte maxDiskChanges = 2;
bool keepsServers; /* only the coordinators have lost their disks */

mtype = {
  CreationsStayApart,
  FormedClusterIgnoresOldServer,
  KeptServersAreHeard,
  NewShardForms, KeptServerLogsRollback /* reachability goals */
};
mtype = {
  no_creation_id,
  connection_outlives_id,     /* a node that learns its id keeps the connections that it accepted without one */
  relay_omits_creation,       /* only the connections of a relay are checked */
  coordinators_compare_late,  /* coordinators announce no id to each other until a shard has formed */
  coordinators_refuse_early,  /* they compare their id with the servers' from the first entry on */
  old_report_activates        /* a shard becomes active on a report whose decision the log lacks */
};

typedef NodeState {
  byte id;
  bool hasFormedShard;
  byte peers;             /* bit set: the established connections */
  byte acceptedIds[NODES] /* what each peer announced in its handshake */
}
NodeState nodes[NODES];
byte reportId;            /* the creation of the shard's last report on the leader */
bool isElected, isRolledBack;
byte diskChangeCount;
byte each;                /* live within one d_step */

#define ACTION(guard, effect) d_step { (guard) -> effect; each = 0 }
#define isCoordinator(n) ((n) < 2)
#define isConnected(n, peer) CONTAINS(nodes[n].peers, peer)

/* ---- Topologies, PeerNetwork, ProcessArbiter and RelayForwarder ---- */

#define hidesId(n, peer) \
  (isCoordinator(n) && !nodes[n].hasFormedShard \
   && (isCoordinator(peer) -> HAS_RACE(coordinators_compare_late) : !HAS_RACE(coordinators_refuse_early)))
#define announcedId(n, peer) (hidesId(n, peer) || HAS_RACE(no_creation_id) -> NO_ID : nodes[n].id)
#define isSameCreation(a, b) ((a) == NO_ID || (b) == NO_ID || (a) == (b))
#define acceptsPeer(n, peer) isSameCreation(announcedId(n, peer), announcedId(peer, n))

inline Connect(n, peer) {
  printf("STEP Connect node=%d peer=%d\n", n, peer);
  nodes[n].peers = nodes[n].peers | BIT(peer);
  nodes[peer].peers = nodes[peer].peers | BIT(n);
  nodes[n].acceptedIds[peer] = announcedId(peer, n);
  nodes[peer].acceptedIds[n] = announcedId(n, peer)
}

inline disconnect(n, peer) {
  nodes[n].peers = nodes[n].peers & ~BIT(peer);
  nodes[peer].peers = nodes[peer].peers & ~BIT(n);
  nodes[n].acceptedIds[peer] = NO_ID;
  nodes[peer].acceptedIds[n] = NO_ID
}

inline setTopology(n, isFormed) {
  nodes[n].id = NEW_ID;
  nodes[n].hasFormedShard = isFormed;
  FOR_EACH(each, NODES) {
    if
    :: !isSameCreation(announcedId(n, each), nodes[n].acceptedIds[each]) && !HAS_RACE(connection_outlives_id) ->
       disconnect(n, each)
    :: else
    fi
  }
  check(KeptServersAreHeard, !keepsServers || acceptsPeer(LEADER, NODES - 1))
}

inline ReceiveTopology(n) {
  printf("STEP ReceiveTopology node=%d\n", n);
  setTopology(n, nodes[LEADER].hasFormedShard)
}

/* Entry 1 is the same in both creations, so the replicas would take each other for one group. */
inline ExchangeRaftMessages(n, peer) {
  printf("STEP ExchangeRaftMessages node=%d peer=%d\n", n, peer);
  check(CreationsStayApart, isSameCreation(nodes[n].id, nodes[peer].id))
}

/* ---- The coordinator leader: Membership and RollbackDetector ---- */

inline Bootstrap() {
  printf("STEP Bootstrap\n");
  isElected = true;
  setTopology(LEADER, false)
}

/* A report from before the election is stored, and passes no detector. */
inline ReceiveReport(server) {
  printf("STEP ReceiveReport server=%d\n", server);
  reportId = nodes[server].id;
  if
  :: isElected && reportId == OLD_ID ->
     check(FormedClusterIgnoresOldServer, !nodes[LEADER].hasFormedShard);
     markGoal(KeptServerLogsRollback, keepsServers);
     isRolledBack = true
  :: else
  fi
}

#define canRelay(server, relay) \
  (isConnected(server, relay) && isConnected(relay, LEADER) && (acceptsPeer(LEADER, server) || HAS_RACE(relay_omits_creation)))

#define canActivateShard \
  (isElected && !isRolledBack && (reportId == NEW_ID || (reportId == OLD_ID && HAS_RACE(old_report_activates))))
inline ActivateShard() {
  printf("STEP ActivateShard\n");
  markGoal(NewShardForms, true);
  setTopology(LEADER, true)
}

/* ---- Faults ---- */

inline ReplaceDisk(n, diskId, isFormed) {
  printf("STEP ReplaceDisk node=%d id=%d formed=%d\n", n, diskId, isFormed);
  diskChangeCount++;
  nodes[n].id = diskId;
  nodes[n].hasFormedShard = isFormed;
  FOR_EACH(each, NODES) { disconnect(n, each) }
}

/* ---- Drivers ---- */

proctype Leader() {
  do
  :: ACTION(!isElected, Bootstrap())
  :: ACTION(canActivateShard, ActivateShard())
  od
}

#define canReplaceDisk(n) (diskChangeCount < maxDiskChanges && (isCoordinator(n) || !keepsServers))
proctype Node(byte n) {
  do
  :: ACTION(isElected && isConnected(n, LEADER) && nodes[n].id != OLD_ID, ReceiveTopology(n))
  :: ACTION(!isCoordinator(n) && nodes[n].id != NO_ID && isConnected(n, LEADER), ReceiveReport(n))
  :: ACTION(canReplaceDisk(n), ReplaceDisk(n, NO_ID, false))
  :: ACTION(canReplaceDisk(n), ReplaceDisk(n, OLD_ID, false))
  :: ACTION(canReplaceDisk(n), ReplaceDisk(n, OLD_ID, true))
  od
}

proctype Link(byte n; byte peer) {
  do
  :: ACTION(n < peer && !isConnected(n, peer) && acceptsPeer(n, peer), Connect(n, peer))
  :: ACTION(isConnected(n, peer) && isCoordinator(n) == isCoordinator(peer), ExchangeRaftMessages(n, peer))
  :: ACTION(!isCoordinator(n) && nodes[n].id != NO_ID && canRelay(n, peer), ReceiveReport(n))
  od
}

init {
  byte first, second;
  atomic {
    CONFIGURE;
    run Leader();
    FOR_EACH(first, NODES) {
      nodes[first].hasFormedShard = keepsServers && !isCoordinator(first);
      nodes[first].id = (nodes[first].hasFormedShard -> OLD_ID : NO_ID);
      if
      :: first != LEADER -> run Node(first)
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
