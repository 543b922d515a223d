/*
 * A rolling upgrade of the two replicas of one shard, from cluster version OLD to NEW. The operator may start either build
 * on either node at any time, and empty a disk. The coordinators appear as their applied state, and may lose the finalization.
 */

#include "checks.pml"

bool losesFinalization = true;

mtype = {
  ReplicasAgreeAcrossBuilds, OldBuildReadsOldFormats, OldBuildGetsOldMessages, RollbackPrecedesFinalization,
  OnlyRolledBackNodeHalts, ShardVersionNeverFalls,
  BothBehavioursAreApplied, RolledBackNodeHalts /* reachability goals */
};
mtype = {
  node_version_gates_entries, /* a replica switches when its node learns the version, and not at a log index */
  old_build_ignores_version,   /* a build ignores a cluster version that it does not support */
  format_rises_at_start,      /* a new build raises the directory's format when it starts */
  format_is_not_raised,       /* a node uses the new version without raising the directory's format */
  connection_outlives_switch, /* a node keeps its connections with old builds */
  silent_node_counts,         /* a finalization waits for no silent node */
  directive_lowers_version    /* a shard takes the version of each directive */
};

#define NONE 0
#define OLD 1
#define NEW 2
/* A log entry is a write, or else the version of a directive. */
#define WRITE 3

typedef Node {
  byte build = OLD;          /* NONE while no process runs */
  byte activeVersion = OLD;  /* NodeVersion */
  byte format = OLD;         /* DataDirectory */
  byte shardVersion = OLD;   /* ShardState */
  byte appliedCount;
  byte reportedBuild;        /* the coordinator leader's view */
  bool hasNewData;
  bool isRolledBack;         /* history: it has reported the new build, and has since started the old one */
  bool hasReportedNew
};
Node nodes[2];

byte clusterVersion = OLD, log[MAX_ENTRIES], logLength;
/* The version with which the first replica applied each write. */
byte behaviour[MAX_ENTRIES];
bool isConnected, isProposed, wasFinalized, hasLostFinalization;

#define ACTION(guard, effect) d_step { (guard) -> effect }

inline StopNode(id) {
  printf("STEP StopNode node=%d\n", id);
  nodes[id].build = NONE;
  isConnected = false
}

inline EmptyDisk(id) {
  printf("STEP EmptyDisk node=%d\n", id);
  nodes[id].format = OLD;
  nodes[id].shardVersion = OLD;
  nodes[id].appliedCount = 0;
  nodes[id].hasNewData = false
}

inline StartNode(id, startedBuild) {
  printf("STEP StartNode node=%d build=%d\n", id, startedBuild);
  nodes[id].isRolledBack = nodes[id].isRolledBack || (startedBuild == OLD && nodes[id].hasReportedNew);
  if
  :: nodes[id].format > startedBuild -> check(RollbackPrecedesFinalization, wasFinalized)
  :: else ->
     check(OldBuildReadsOldFormats, startedBuild == NEW || !nodes[id].hasNewData);
     nodes[id].build = startedBuild;
     nodes[id].activeVersion = nodes[id].format;
     nodes[id].format = (HAS_RACE(format_rises_at_start) -> startedBuild : nodes[id].format)
  fi
}

/* NodeVersion.activateVersion. The node halts if its build lacks the version. */
inline ActivateVersion(id, version) {
  if
  :: version > nodes[id].build && !HAS_RACE(old_build_ignores_version) ->
     check(OnlyRolledBackNodeHalts, nodes[id].isRolledBack);
     markGoal(RolledBackNodeHalts, true);
     StopNode(id)
  :: version == NEW && nodes[id].build == NEW && nodes[id].activeVersion == OLD ->
     nodes[id].format = (HAS_RACE(format_is_not_raised) -> nodes[id].format : NEW);
     nodes[id].activeVersion = NEW;
     nodes[id].hasNewData = true;
     isConnected = isConnected && (nodes[1 - id].build == NEW || HAS_RACE(connection_outlives_switch))
  :: else
  fi
}

inline ApplyEntry(id) {
  printf("STEP ApplyEntry node=%d index=%d\n", id, nodes[id].appliedCount);
  byte entry = log[nodes[id].appliedCount], version;
  if
  :: entry == WRITE ->
     version = (HAS_RACE(node_version_gates_entries) -> nodes[id].activeVersion : nodes[id].shardVersion);
     version = (version > nodes[id].build -> nodes[id].build : version);
     check(ReplicasAgreeAcrossBuilds, behaviour[nodes[id].appliedCount] == NONE || behaviour[nodes[id].appliedCount] == version);
     behaviour[nodes[id].appliedCount] = version;
     markGoal(BothBehavioursAreApplied, behaviour[0] == OLD && version == NEW)
  :: else ->
     ActivateVersion(id, entry);
     version = (entry > nodes[id].shardVersion || HAS_RACE(directive_lowers_version) -> entry : nodes[id].shardVersion);
     check(ShardVersionNeverFalls, version >= nodes[id].shardVersion);
     nodes[id].shardVersion = (nodes[id].build == NONE -> nodes[id].shardVersion : version)
  fi;
  nodes[id].appliedCount = nodes[id].appliedCount + (nodes[id].build != NONE);
  entry = 0;
  version = 0
}

inline InstallSnapshot(id) {
  printf("STEP InstallSnapshot node=%d\n", id);
  ActivateVersion(id, nodes[1 - id].shardVersion);
  nodes[id].shardVersion = nodes[1 - id].shardVersion;
  nodes[id].appliedCount = nodes[1 - id].appliedCount;
  nodes[id].hasNewData = nodes[id].hasNewData || nodes[1 - id].shardVersion == NEW
}

inline ReceiveTopology(id) {
  printf("STEP ReceiveTopology node=%d\n", id);
  ActivateVersion(id, clusterVersion)
}

inline ReceiveNewMessage(id) {
  printf("STEP ReceiveNewMessage node=%d\n", id);
  check(OldBuildGetsOldMessages, nodes[id].build == NEW)
}

/* A heartbeat, or its expiry. Until the next one the leader's view may be outdated. */
inline ReportBuild(id) {
  printf("STEP ReportBuild node=%d\n", id);
  nodes[id].reportedBuild = nodes[id].build;
  nodes[id].hasReportedNew = nodes[id].hasReportedNew || nodes[id].build == NEW
}

inline AppendEntry(entry) {
  printf("STEP AppendEntry entry=%d\n", entry);
  log[logLength] = entry;
  logLength++
}

inline ProposeFinalization() {
  printf("STEP ProposeFinalization\n");
  isProposed = true
}

inline FinalizeUpgrade() {
  printf("STEP FinalizeUpgrade\n");
  isProposed = false;
  clusterVersion = NEW;
  wasFinalized = true
}

inline LoseFinalization() {
  printf("STEP LoseFinalization\n");
  clusterVersion = OLD;
  hasLostFinalization = true
}

#define isReady(id) (nodes[id].reportedBuild == NEW || (nodes[id].reportedBuild == NONE && HAS_RACE(silent_node_counts)))
#define canConnect (nodes[0].build >= nodes[1].activeVersion && nodes[1].build >= nodes[0].activeVersion)

#define NODE_ACTIONS(index) \
  :: ACTION(nodes[index].build != NONE, StopNode(index)) \
  :: ACTION(nodes[index].build == NONE, StartNode(index, OLD)) \
  :: ACTION(nodes[index].build == NONE, StartNode(index, NEW)) \
  :: ACTION(nodes[index].build == NONE, EmptyDisk(index)) \
  :: ACTION(true, ReportBuild(index)) \
  :: ACTION(nodes[index].build != NONE, ReceiveTopology(index)) \
  :: ACTION(nodes[index].build != NONE && nodes[index].appliedCount < logLength, ApplyEntry(index)) \
  :: ACTION(isConnected && nodes[index].appliedCount < nodes[1 - index].appliedCount, InstallSnapshot(index)) \
  :: ACTION(isConnected && nodes[1 - index].activeVersion == NEW, ReceiveNewMessage(index))

proctype Cluster() {
  do
  NODE_ACTIONS(0)
  NODE_ACTIONS(1)
  :: ACTION(canConnect, isConnected = true)
  :: ACTION(logLength < MAX_ENTRIES, AppendEntry(WRITE))
  :: ACTION(logLength < MAX_ENTRIES, AppendEntry(clusterVersion))
  :: ACTION(clusterVersion == OLD && isReady(0) && isReady(1), ProposeFinalization())
  :: ACTION(isProposed, FinalizeUpgrade())
  :: ACTION(losesFinalization && clusterVersion == NEW && !hasLostFinalization, LoseFinalization())
  od
}

init {
  atomic {
    CONFIGURE;
    run Cluster()
  }
}
