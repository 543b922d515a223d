/*
 * Coordinators that start without their mounts found a group, and then return on their own disks. See journal/bugs/recovery-7.md.
 *
 * A log is given by its origin. The group without a history has no decision, and any of its members may lead. Its messages can
 * arrive before their sender has heard of the receiver's history. Raft lets either log replace the other.
 *
 * A coordinator may also have been down since before the history began. The history lists its disk, whose log may nevertheless
 * be of any founding. See journal/bugs/seed-399.md.
 */

#include "checks.pml"

#define NO_LOG 0
#define FOUNDED_LOG 1
#define OWN_LOG 2
#define FIRST_ENTRY 3 /* every founding writes the same */

mtype = {
  HistoryKeepsItsLog,
  ExactlyFounderDisksCount,
  FormerMemberCatchesUp /* reachability goal */
};
mtype = {
  history_admits_founded_log, /* a replica with a history takes the appends of a leader without one */
  member_keeps_founded_log,   /* a member joins the history of a leader with the log that it has */
  founder_discards_its_log,   /* a member becomes an empty replica although the history lists its disk */
  any_member_resets_its_log   /* a member goes on counting although the history does not list its disk */
};

typedef NodeState {
  byte log;
  bool hasHistory;
  bool wasMember;
  bool hasReturned;
  bool hasListedDisk;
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
  if
  :: isMember(n) && !HAS_RACE(member_keeps_founded_log) ->
    nodes[n].log = ((nodes[n].hasListedDisk && !HAS_RACE(founder_discards_its_log)) || HAS_RACE(any_member_resets_its_log)
      -> FIRST_ENTRY : NO_LOG);
    check(ExactlyFounderDisksCount, nodes[n].hasListedDisk == (nodes[n].log != NO_LOG))
  :: else
  fi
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
  (nodes[leader].log != NO_LOG && nodes[leader].log != FIRST_ENTRY && admitsBatch(n, leader) && (nodes[n].hasHistory || !nodes[leader].hasHistory))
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

inline ReturnOnFounderDisk(n) {
  printf("STEP ReturnOnFounderDisk node=%d\n", n);
  nodes[n].log = FOUNDED_LOG;
  nodes[n].hasHistory = false;
  nodes[n].hasListedDisk = true;
  nodes[n].hasReturned = true;
  nodes[n].historyPeers = 0
}

proctype Coordinator(byte n) {
end:
  do
  :: ACTION(canFoundGroup(n), FoundGroup(n))
  :: ACTION(!nodes[n].hasReturned, ReturnOnOwnDisk(n))
  :: ACTION(!nodes[n].hasReturned && !nodes[n].hasHistory, ReturnOnFounderDisk(n))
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
