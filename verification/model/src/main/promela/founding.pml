/*
 * Coordinators that start without their mounts found a group, and then return on their own disks. See journal/bugs/recovery-7.md.
 *
 * A log is given by its origin. The group without a history has no decision, and any of its members may lead. Its messages can
 * arrive before their sender has heard of the receiver's history. Raft lets either log replace the other.
 */

#include "checks.pml"

#define NO_LOG 0
#define FOUNDED_LOG 1
#define OWN_LOG 2

mtype = {
  HistoryKeepsItsLog,
  FormerMemberCatchesUp /* reachability goal */
};
mtype = {
  history_admits_founded_log, /* a replica with a history takes the appends of a leader without one */
  member_keeps_founded_log    /* a member joins the history of a leader with the log that it has */
};

typedef NodeState {
  byte log;
  bool hasHistory;
  bool wasMember;
  bool hasReturned;
  byte historyPeers /* bit set: their last handshake has shown a history */
}
NodeState nodes[COORDINATORS];

#define ACTION(guard, effect) d_step { (guard) -> effect }
#define isMember(n) (!nodes[n].hasHistory && nodes[n].log == FOUNDED_LOG)

/* ---- Bootstrap and CoordinatorRecovery ---- */

#define canFoundGroup(n) (!nodes[n].hasHistory && nodes[n].log == NO_LOG && nodes[n].historyPeers == 0)
inline FoundGroup(n) {
  printf("STEP FoundGroup node=%d\n", n);
  nodes[n].log = FOUNDED_LOG;
  nodes[n].wasMember = true
}

/* ---- UninitializedGroup ---- */

inline CheckPeerHistory(n, peer) {
  printf("STEP CheckPeerHistory node=%d peer=%d\n", n, peer);
  nodes[n].historyPeers = nodes[n].historyPeers | BIT(peer);
  nodes[n].log = (isMember(n) && !HAS_RACE(member_keeps_founded_log) -> NO_LOG : nodes[n].log)
}

#define knowsHistory(n) (nodes[n].hasHistory || nodes[n].historyPeers != 0)
/* A handshake precedes every message of a sender with a history. */
#define admitsBatch(n, peer) \
  (nodes[peer].hasHistory -> CONTAINS(nodes[n].historyPeers, peer) : (!knowsHistory(n) || HAS_RACE(history_admits_founded_log)))

/* The history is durable before the first entry of its leader. */
#define canJoinHistory(n, leader) (!nodes[n].hasHistory && nodes[leader].hasHistory && admitsBatch(n, leader))
inline JoinHistory(n) {
  printf("STEP JoinHistory node=%d\n", n);
  nodes[n].hasHistory = true;
  check(HistoryKeepsItsLog, nodes[n].log != FOUNDED_LOG)
}

#define canCopyLog(n, leader) \
  (nodes[leader].log != NO_LOG && admitsBatch(n, leader) && (nodes[n].hasHistory || !nodes[leader].hasHistory))
inline CopyLog(n, leader) {
  printf("STEP CopyLog node=%d leader=%d\n", n, leader);
  nodes[n].log = nodes[leader].log;
  check(HistoryKeepsItsLog, !nodes[n].hasHistory || nodes[n].log == OWN_LOG);
  markGoal(FormerMemberCatchesUp, nodes[n].wasMember && !nodes[n].hasReturned && nodes[n].log == OWN_LOG)
}

/* ---- The operator ---- */

inline ReturnOnOwnDisk(n) {
  printf("STEP ReturnOnOwnDisk node=%d\n", n);
  nodes[n].log = OWN_LOG;
  nodes[n].hasHistory = true;
  nodes[n].hasReturned = true;
  nodes[n].historyPeers = 0
}

proctype Coordinator(byte n) {
end:
  do
  :: ACTION(canFoundGroup(n), FoundGroup(n))
  :: ACTION(!nodes[n].hasReturned, ReturnOnOwnDisk(n))
  od
}

proctype Link(byte n; byte peer) {
end:
  do
  :: ACTION(nodes[peer].hasHistory, CheckPeerHistory(n, peer))
  :: ACTION(canJoinHistory(n, peer), JoinHistory(n))
  :: ACTION(canCopyLog(n, peer), CopyLog(n, peer))
  od
}

init {
  byte first, second;
  atomic {
    CONFIGURE;
    FOR_EACH(first, COORDINATORS) {
      run Coordinator(first);
      FOR_EACH(second, COORDINATORS) {
        if
        :: second != first -> run Link(first, second)
        :: else
        fi
      }
    }
  }
}
