/*
 * One server's topology across a loss of coordinator entries. A follower that starts late keeps the lost topology.
 *
 * A placement is the bit set of its decisions, which are numbered in the order of their creation. Leaderships are
 * numbered too, which stands for their random ids. The network retains one topology and one heartbeat.
 */

#include "checks.pml"

#ifndef MAX_VERSION
#define MAX_VERSION 6
#endif

byte maxDecisions = 3;

mtype = {
  PlacementIsKept, LostPlacementIsNotAdopted, ServerConverges,
  LostVersionIsPassed /* reachability goal */
};
mtype = {
  version_orders_placements, /* a server takes any higher version */
  late_follower_relays,      /* a follower sends its own topology too */
  version_names_topology     /* a topology is identified by its version and placement */
};

typedef Topology { byte version; byte leadership; byte placement }

Topology leader, snapshot, follower, server, offer, heartbeat;
byte leadership = 1, decisionCount;
bool hasLostEntries, isRolledBack;

#define ACTION(guard, effect) d_step { (guard) -> effect }
#define isEqual(first, second) \
  (first.version == second.version && first.leadership == second.leadership && first.placement == second.placement)
#define includes(log, placement) (((placement) & ~(log)) == 0)

inline copyTopology(destination, source) {
  destination.version = source.version;
  destination.leadership = source.leadership;
  destination.placement = source.placement
}

/* ---- Coordinators: Membership, TopologyPublisher and RollbackDetector ---- */

inline Publish(next) {
  leader.version = next;
  leader.leadership = leadership;
  printf("STEP Publish version=%d placement=%d\n", leader.version, leader.placement)
}

inline ChangePlacement() {
  leader.placement = leader.placement | BIT(decisionCount);
  decisionCount++;
  Publish(leader.version + 1)
}

inline TakeSnapshot() {
  printf("STEP TakeSnapshot\n");
  copyTopology(snapshot, leader)
}

/* A restore ends the messages in flight. */
inline LoseEntries() {
  printf("STEP LoseEntries\n");
  hasLostEntries = true;
  leadership++;
  copyTopology(follower, leader);
  copyTopology(leader, snapshot);
  copyTopology(offer, server);
  copyTopology(heartbeat, server)
}

inline SendTopology(sender) {
  printf("STEP SendTopology version=%d\n", sender.version);
  copyTopology(offer, sender)
}

#define isOtherTopology \
  (HAS_RACE(version_names_topology) \
   -> heartbeat.placement != leader.placement : heartbeat.leadership != leader.leadership)

inline ReceiveHeartbeat() {
  printf("STEP ReceiveHeartbeat version=%d\n", heartbeat.version);
  if
  :: !includes(leader.placement, heartbeat.placement) -> isRolledBack = true
  :: else ->
     if
     :: heartbeat.version > leader.version || (heartbeat.version == leader.version && isOtherTopology) ->
        markGoal(LostVersionIsPassed, true);
        Publish(heartbeat.version + 1)
     :: else -> check(ServerConverges, heartbeat.version < leader.version || isEqual(heartbeat, leader))
     fi
  fi
}

/* ---- Server: Topologies.canReplace ---- */

#define canReplace \
  (offer.version > server.version \
   && (includes(offer.placement, server.placement) || HAS_RACE(version_orders_placements)))

inline ApplyTopology() {
  printf("STEP ApplyTopology version=%d\n", offer.version);
  check(PlacementIsKept, includes(offer.placement, server.placement));
  check(LostPlacementIsNotAdopted, includes(leader.placement, offer.placement));
  copyTopology(server, offer)
}

inline SendHeartbeat() {
  printf("STEP SendHeartbeat\n");
  copyTopology(heartbeat, server)
}

proctype Cluster() {
  do
  :: ACTION(leader.version < MAX_VERSION, Publish(leader.version + 1))
  :: ACTION(leader.version < MAX_VERSION && decisionCount < maxDecisions && !isRolledBack, ChangePlacement())
  :: ACTION(!hasLostEntries, TakeSnapshot())
  :: ACTION(!hasLostEntries, LoseEntries())
  :: ACTION(true, SendTopology(leader))
  :: ACTION(hasLostEntries && HAS_RACE(late_follower_relays), SendTopology(follower))
  :: ACTION(canReplace, ApplyTopology())
  :: ACTION(true, SendHeartbeat())
  :: ACTION(!isRolledBack, ReceiveHeartbeat())
  od
}

init {
  atomic {
    CONFIGURE;
    run Cluster()
  }
}
