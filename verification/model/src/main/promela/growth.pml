/*
 * A coordinator that was the only voter. The group grows, and it returns with its disk and cluster
 * file from before. Only servers reach it. With a replica count of 3, one server may miss the growth.
 * AddLearner is the entry that lists the new coordinator as started. A disk that lists it only as added counts as one from before.
 * With hasPeer the group first has a second voter, which reaches it too, and has only the entries that needed both.
 */

#include "checks.pml"

#ifndef SERVERS
#define SERVERS 4
#endif

byte serverCount = SERVERS;
byte witnessCount = 3; /* PossibleVoters.listMissingWitnesses */
byte maxUnawareCount = 1;
byte maxOldServerDisks = 1;
bool hasPeer;

mtype = {
  GrownGroupHasNoSoleVoter,
  SoleVoterRecovers /* reachability goal */
};
mtype = {
  sole_voter_needs_no_witness, /* it recovers if nobody contradicts it */
  unannounced_promotion,       /* the learner becomes a voter before the servers know it */
  unannounced_change,          /* the peer's log does not name the next voters */
  unsaved_announcement         /* a server reports a topology that a crash can take from it */
};

byte receivedServers, savedServers, reportedServers; /* bit sets: who has the topology with the learner */
byte heardServers;                                   /* bit set: since the restart */
byte oldServerDiskCount;
bool isAdded, isPromoted, isRestarted, knowsLearner, isRecovered;
byte announcedVoterCount; /* RaftMembership.next_voters in the peer's log, or 0 */
bool isPeerRemoved;

#define ACTION(guard, effect) d_step { (guard) -> effect }

/* ---- Coordinator: MembershipDriver, SoleVoterCheck, PossibleVoters ---- */

#define isAnnounced (serverCount - COUNT(reportedServers) <= maxUnawareCount || HAS_RACE(unannounced_promotion))
#define hasWitnesses (COUNT(heardServers) >= witnessCount || HAS_RACE(sole_voter_needs_no_witness))
#define hasTwoVoters (hasPeer && !isPeerRemoved && !isPromoted)
#define canChangeVoters(count) (!isRestarted && hasTwoVoters && (announcedVoterCount == count || HAS_RACE(unannounced_change)))
#define canRecover (hasPeer && announcedVoterCount != 1 -> announcedVoterCount == 0 : !knowsLearner && hasWitnesses)

inline Recover() {
  printf("STEP Recover\n");
  check(GrownGroupHasNoSoleVoter, !isPromoted);
  markGoal(SoleVoterRecovers, isAdded);
  isRecovered = true
}

/* ---- Server: ServerNode ---- */

#define namesLearner(n) CONTAINS((HAS_RACE(unsaved_announcement) -> receivedServers : savedServers), n)
inline SendHeartbeat(n) {
  printf("STEP SendHeartbeat server=%d\n", n);
  if
  :: isRestarted -> heardServers = heardServers | BIT(n); knowsLearner = knowsLearner || namesLearner(n)
  :: else -> reportedServers = reportedServers | (namesLearner(n) -> BIT(n) : 0)
  fi
}

inline InstallOldDisk(n) {
  printf("STEP InstallOldDisk server=%d\n", n);
  oldServerDiskCount++;
  receivedServers = receivedServers & ~BIT(n);
  savedServers = savedServers & ~BIT(n)
}

/* ---- Drivers ---- */

proctype Coordinator() {
  do
  :: ACTION(!isAdded && !isRestarted, printf("STEP AddLearner\n"); isAdded = true)
  :: ACTION(isAdded && !isRestarted && !isPromoted && !hasTwoVoters && isAnnounced,
         printf("STEP PromoteLearner\n"); isPromoted = true)
  :: ACTION(!isRestarted, printf("STEP RestartWithOldDisk\n"); isRestarted = true)
  :: ACTION(isRestarted && !isRecovered && canRecover, Recover())
  :: ACTION(!isRestarted && hasTwoVoters, printf("STEP AnnounceVoters\n"); announcedVoterCount = (isAdded -> 3 : 1))
  :: ACTION(canChangeVoters(1), printf("STEP RemovePeer\n"); isPeerRemoved = true)
  :: ACTION(isAdded && canChangeVoters(3), printf("STEP PromoteLearner\n"); isPromoted = true)
  od
}

proctype Server(byte n) {
  do
  :: ACTION(isAdded, receivedServers = receivedServers | BIT(n))
  :: ACTION(CONTAINS(receivedServers, n), savedServers = savedServers | BIT(n))
  :: ACTION(!CONTAINS(savedServers, n), printf("STEP Crash server=%d\n", n); receivedServers = receivedServers & ~BIT(n))
  :: ACTION(true, SendHeartbeat(n))
  :: ACTION(oldServerDiskCount < maxOldServerDisks, InstallOldDisk(n))
  od
}

init {
  byte index;
  atomic {
    CONFIGURE;
    run Coordinator();
    FOR_EACH(index, serverCount) { run Server(index) }
  }
}
