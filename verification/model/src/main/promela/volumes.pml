/*
 * One snapshot window over a shard of three servers, and every way in which its volumes can come back. The coordinators are one
 * node with one log. A later coordinator group keeps the log of the first history while the others are restored.
 * Each write is a bit in the logs of the servers that have it. Diverged logs are in branches.pml.
 */

#include "checks.pml"

byte maxCrashes = 0;
/* The nodes below this id get a snapshot. */
byte volumeCount = 4;
/* Every volume comes back, instead of those of some servers. */
bool restoresAll = false;
/* After the restore all nodes lose power once, and the volume of server 0 may come back a second time. */
bool failsAfterRestore = false;

mtype = {
  HistoryKeepsItsWrites, EarlierWriteSurvives, OnlyCommandDiscardsWrites, OneHistoryIsVerified, VolumeAwaitsCommand, RestoreOutlastsPowerCut,
  RestoredMajorityServes, CrashedNodeServes, ResumedSiteServes, OldDiskCatchesUp, ColdStartReleasesServer,
  LateVolumeJoinsAtColdStart /* reachability goals */
};
mtype = {
  marker_is_ignored,            /* a node that starts with a marker joins its groups at once */
  automatic_new_history,        /* marked nodes begin a history without the command */
  outdated_disk_answers,        /* a disk whose marker had been deleted answers recoveries before it has caught up */
  rebuilding_volume_counts,     /* a replica without state counts towards the restored majority */
  unverified_leader_releases,   /* a leader decides on markers before it is verified */
  restore_beside_verified_node, /* the command does not look for a process of the old history */
  release_precedes_claim,       /* a restored server starts its replicas before the claim of its marker is logged */
  coordinator_clears_first,     /* a restored coordinator deletes its marker before the servers have followed it */
  released_marker_stays         /* an old disk that rejoins its history still passes for a volume snapshot */
};

#define COORDINATOR 3
#define ALL_SERVERS 7

/* The writes: before the window, in it, and after it. */
#define EARLY 1
#define DURING 2
#define LATE 4

#define PARENT 0
#define CHILD 1

#define NO_MARKER 0
#define SNAPSHOT 1
#define OUTDATED 2
#define CLAIMED 3

/* A process is down, waits with its marker, recovers by one of three rules, or has recovered. */
#define DOWN 0
#define PARKED 1
#define UNPROVED 2
#define RESTORED 3
#define OLD 4
#define RECOVERED 5

#define BEFORE 0
#define MARKING 1
#define READY 2
#define CLOSED 3

byte writes[NODE_COUNT], marker[NODE_COUNT], history[NODE_COUNT], phase[NODE_COUNT];
byte volumeWrites[NODE_COUNT];
/* Bit sets of nodes. */
byte hasVolume, volumeIsMarked, volumeLacksState, verified = 15, restoredNodes, rejoinedNodes;
/* The coordinators' log. */
byte window = BEFORE, marked, unconfirmed, loggedClaims;
bool isResumed;

byte acknowledged[2], crashCount;
bool hasRestoreCommand, hasLaterLeader, isRestoredAgain;
/* The power cut came when only a server that had missed the restore still had its marker. */
bool isCutBeforeLateJoin;

#define ACTION(guard, effect) d_step { (guard) -> effect; verifyNodes() }
#define isServer(node) ((node) != COORDINATOR)
#define isRunning(node) (phase[node] >= UNPROVED)
#define isServing(node) (phase[node] == RECOVERED && CONTAINS(verified, node))
#define isPeer(node, other) (history[node] == history[other])
#define hasLeader (phase[COORDINATOR] == RECOVERED)
#define NEXT(node) (((node) + 1) % 3)
#define PREVIOUS(node) (((node) + 2) % 3)

inline crash(node) {
  phase[node] = DOWN;
  verified = verified & ~BIT(node)
}

/* ---- Clients ---- */

#define canServe(node) (isServing(node) && phase[NEXT(node)] == RECOVERED && isPeer(node, NEXT(node)))

/* A quorum answers from its better log. */
inline Read(node) {
  printf("STEP Read server=%d peer=%d\n", node, NEXT(node));
  visible = writes[node] | writes[NEXT(node)];
  check(EarlierWriteSurvives, (acknowledged[PARENT] & EARLY & ~visible) == 0);
  check(HistoryKeepsItsWrites, (acknowledged[history[node]] & ~visible) == 0);
  check(OnlyCommandDiscardsWrites, history[node] == PARENT || hasRestoreCommand || (acknowledged[PARENT] & ~visible) == 0);
  markGoal(RestoredMajorityServes, history[node] == CHILD && COUNT(volumeIsMarked & ALL_SERVERS) == 2);
  markGoal(CrashedNodeServes, crashCount > 0 && window == READY && marker[node] == SNAPSHOT && CONTAINS(rejoinedNodes, node));
  markGoal(ResumedSiteServes, isResumed);
  markGoal(OldDiskCatchesUp, history[node] == PARENT && CONTAINS(restoredNodes, node) && window == CLOSED);
  markGoal(LateVolumeJoinsAtColdStart, isCutBeforeLateJoin);
  visible = 0
}

#define nextWrite (window == BEFORE -> EARLY : (window == CLOSED -> LATE : DURING))

inline Write(node) {
  printf("STEP Write server=%d peer=%d write=%d\n", node, NEXT(node), nextWrite);
  acknowledged[history[node]] = acknowledged[history[node]] | nextWrite;
  writes[node] = writes[node] | writes[NEXT(node)] | nextWrite;
  writes[NEXT(node)] = writes[node]
}

/* ---- SnapshotWindowActions, SnapshotWindowDriver, and MarkerKeeper on a running node ---- */

inline OpenWindow() {
  printf("STEP OpenWindow\n");
  window = MARKING;
  unconfirmed = 15
}

inline WriteMarker(node) {
  printf("STEP WriteMarker node=%d\n", node);
  marker[node] = SNAPSHOT;
  marked = marked | BIT(node)
}

inline MarkReady() {
  printf("STEP MarkReady\n");
  window = READY;
  marked = 0
}

/* The replica may be in a rebuild, in which it has discarded its state. */
inline TakeSnapshot(node, lacksState) {
  printf("STEP TakeSnapshot node=%d lacksState=%d\n", node, lacksState);
  hasVolume = hasVolume | BIT(node);
  volumeWrites[node] = (lacksState -> 0 : writes[node]);
  volumeLacksState = volumeLacksState | (lacksState -> BIT(node) : 0);
  volumeIsMarked = volumeIsMarked | (marker[node] == SNAPSHOT -> BIT(node) : 0)
}

inline CloseWindow() {
  printf("STEP CloseWindow\n");
  window = CLOSED
}

#define awaitsWitnesses(node) \
  (!isServer(node) && history[node] == CHILD && !HAS_RACE(coordinator_clears_first) && !(hasQuorumOf(0) || hasQuorumOf(1) || hasQuorumOf(2)))

inline DeleteMarker(node) {
  printf("STEP DeleteMarker node=%d\n", node);
  marker[node] = NO_MARKER
}

inline ConfirmDeletion(node) {
  printf("STEP ConfirmDeletion node=%d\n", node);
  unconfirmed = unconfirmed & ~BIT(node);
  loggedClaims = loggedClaims & ~BIT(node)
}

/* ---- Faults ---- */

inline Crash(node) {
  printf("STEP Crash node=%d\n", node);
  crashCount++;
  crash(node)
}

/* The operator stops a node that the command has named, but does not restore its volume again. */
inline StopProcess(node) {
  printf("STEP StopProcess node=%d\n", node);
  crash(node)
}

inline CutPower() {
  printf("STEP CutPower\n");
  /* Otherwise no server could ever adopt the new history. */
  check(RestoreOutlastsPowerCut, history[COORDINATOR] == PARENT || marker[COORDINATOR] == SNAPSHOT || isRestoredAgain ||
                                 history[0] + history[1] + history[2] >= 2 * CHILD);
  isCutBeforeLateJoin = history[0] == CHILD && history[1] == CHILD && history[2] == PARENT &&
                        marker[0] == NO_MARKER && marker[1] == NO_MARKER && marker[COORDINATOR] == NO_MARKER;
  crashCount++;
  FOR_EACH(index, NODE_COUNT) { crash(index) }
  index = 0
}

/* One old disk is within the fault model at any time. Several are only noticed once their markers' deletion is logged. */
#define canRestoreVolume(node) \
  (CONTAINS(hasVolume, node) && !CONTAINS(restoredNodes, node) && history[COORDINATOR] == PARENT && \
   (restoresAll -> hasVolume == 15 && window == CLOSED && (restoredNodes != 0 || (unconfirmed & volumeIsMarked) == 0) && (node == COORDINATOR || CONTAINS(restoredNodes, COORDINATOR) || restoredNodes == BIT(node) - 1) : \
    isServer(node) && !CONTAINS(volumeLacksState, node) && \
    (restoredNodes == 0 || (((restoredNodes | BIT(node)) & (unconfirmed | ~volumeIsMarked)) == 0 && isPureRestore))))

inline RestoreVolume(node) {
  printf("STEP RestoreVolume node=%d\n", node);
  crash(node);
  isPureRestore = isPureRestore && !CONTAINS(unconfirmed, node);
  restoredNodes = restoredNodes | BIT(node);
  rejoinedNodes = rejoinedNodes & ~BIT(node);
  writes[node] = volumeWrites[node];
  marker[node] = (CONTAINS(volumeIsMarked, node) -> SNAPSHOT : NO_MARKER)
}

#define canRestoreAgain(node) (failsAfterRestore && !isRestoredAgain && history[node] == CHILD)

inline RestoreVolumeAgain(node) {
  printf("STEP RestoreVolumeAgain node=%d\n", node);
  crash(node);
  isRestoredAgain = true;
  history[node] = PARENT;
  writes[node] = volumeWrites[node];
  marker[node] = SNAPSHOT
}

inline StartLaterCoordinators() {
  printf("STEP StartLaterCoordinators\n");
  hasLaterLeader = true
}

/* ---- MarkerKeeper on a node that starts ---- */

/* An operator who restores every volume stops at least the nodes whose volumes have no marker. */
#define canStart(node) \
  (phase[node] == DOWN && (!restoresAll || restoredNodes == 0 || (CONTAINS(restoredNodes, node) && CONTAINS(volumeIsMarked, node))))

inline Start(node) {
  printf("STEP Start node=%d\n", node);
  phase[node] = (marker[node] == OUTDATED -> OLD : (marker[node] == NO_MARKER || HAS_RACE(marker_is_ignored) -> UNPROVED : PARKED));
  if
  :: !isServer(node) && phase[node] == PARKED && history[node] == CHILD ->
     /* Its marker has the accepted restore. */
     phase[node] = RESTORED;
     verified = verified | BIT(node)
  :: else
  fi
}

#define runsUnmarked(node) (isRunning(node) && history[node] == PARENT && marker[node] != SNAPSHOT)
#define hasRunningMajority(node) (window == CLOSED && runsUnmarked(NEXT(node)) && runsUnmarked(PREVIOUS(node)))
#define mayDecide(node) \
  (hasLeader && isPeer(node, COORDINATOR) && \
   (CONTAINS(verified, COORDINATOR) || history[COORDINATOR] == CHILD || isResumed || hasRunningMajority(node) || \
    HAS_RACE(unverified_leader_releases)))

inline release(node, isOutdated) {
  rejoinedNodes = rejoinedNodes | (history[node] == PARENT -> BIT(node) : 0);
  if
  :: isOutdated ->
     phase[node] = OLD;
     marker[node] = (HAS_RACE(released_marker_stays) -> SNAPSHOT : OUTDATED)
  :: !isOutdated && history[node] == CHILD -> phase[node] = RESTORED
  :: else ->
     phase[node] = UNPROVED;
     marker[node] = (window == CLOSED -> NO_MARKER : SNAPSHOT)
  fi
}

/* The claim distinguishes the disk that runs in the new history from every other copy of its volume. */
#define isOutdatedMarker(node) (!CONTAINS(unconfirmed, node) || (CONTAINS(loggedClaims, node) && marker[node] != CLAIMED))
#define awaitsClaim(node) \
  (history[node] == CHILD && CONTAINS(unconfirmed & ~loggedClaims, node) && !HAS_RACE(release_precedes_claim))

inline ClaimMarker(node) {
  printf("STEP ClaimMarker node=%d\n", node);
  marker[node] = CLAIMED
}

inline LogClaim(node) {
  printf("STEP LogClaim node=%d\n", node);
  loggedClaims = loggedClaims | BIT(node)
}

inline ReceiveVerdict(node) {
  printf("STEP ReceiveVerdict node=%d\n", node);
  markGoal(ColdStartReleasesServer, verified == 0 && !isResumed && history[node] == PARENT);
  release(node, isOutdatedMarker(node))
}

/* The later coordinators are never verified, because no witness shard has them in its topology. They must not spoil a majority of marked volumes. */
inline ReceiveLaterVerdict(node) {
  printf("STEP ReceiveLaterVerdict node=%d\n", node);
  check(VolumeAwaitsCommand, runsUnmarked(NEXT(node)) && runsUnmarked(PREVIOUS(node)));
  release(node, true)
}

/* The node remembers what its peers have announced, so they need not run any more. */
#define hasChildMajorities(node) (history[NEXT(node)] == CHILD && history[PREVIOUS(node)] == CHILD)
#define mayAdoptChild(node) (history[COORDINATOR] == CHILD && (CONTAINS(verified, COORDINATOR) || hasChildMajorities(node)))

inline AdoptChild(node) {
  printf("STEP AdoptChild node=%d\n", node);
  history[node] = CHILD
}

/* ---- Recovery ---- */

#define lacksState(node) (CONTAINS(volumeLacksState & restoredNodes, node) && phase[node] != RECOVERED)
#define answers(peer, node) \
  (isRunning(peer) && isPeer(peer, node) && (phase[peer] != OLD || HAS_RACE(outdated_disk_answers)) && \
   (!lacksState(peer) || HAS_RACE(rebuilding_volume_counts)))
#define answerCount(node) ((answers(NEXT(node), node) -> 1 : 0) + (answers(PREVIOUS(node), node) -> 1 : 0))
#define canRecover(node) \
  (isRunning(node) && phase[node] != RECOVERED && \
   (!isServer(node) || answerCount(node) >= (phase[node] == RESTORED && (!lacksState(node) || HAS_RACE(rebuilding_volume_counts)) -> 1 : 2)))

inline Recover(node) {
  printf("STEP Recover node=%d\n", node);
  if
  :: isServer(node) ->
     writes[node] = writes[node] | (answers(NEXT(node), node) -> writes[NEXT(node)] : 0) |
                    (answers(PREVIOUS(node), node) -> writes[PREVIOUS(node)] : 0);
     volumeLacksState = volumeLacksState & ~(restoredNodes & BIT(node))
  :: else
  fi;
  phase[node] = RECOVERED
}

/* A parked node is not verified. The leader needs a quorum of the witness shard. */
#define hasQuorumOf(node) (phase[node] == RECOVERED && phase[NEXT(node)] == RECOVERED && isPeer(node, COORDINATOR) && isPeer(NEXT(node), COORDINATOR))
#define hasVerifier(node, peer) (CONTAINS(verified, peer) && isPeer(node, peer))
#define canVerify(node) \
  (isRunning(node) && !CONTAINS(verified, node) && \
   (hasVerifier(node, 0) || hasVerifier(node, 1) || hasVerifier(node, 2) || hasVerifier(node, COORDINATOR) || \
    (!isServer(node) && hasLeader && (hasQuorumOf(0) || hasQuorumOf(1) || hasQuorumOf(2)))))

/* Verification comes as early as it can, which only permits more reads. */
inline verifyNodes() {
  FOR_EACH(index, NODE_COUNT) { verified = verified | (canVerify(COORDINATOR - index) -> BIT(COORDINATOR - index) : 0) }
  index = 0
}

/* ---- VolumeRestorer ---- */

#define isCounted(node) (phase[node] != DOWN && marker[node] == SNAPSHOT && history[node] == PARENT -> 1 : 0)
#define canBeginHistory \
  (phase[COORDINATOR] == PARKED && history[COORDINATOR] == PARENT && isCounted(0) + isCounted(1) + isCounted(2) >= 2 && \
   (verified == 0 || HAS_RACE(restore_beside_verified_node)))

inline beginHistory() {
  check(OneHistoryIsVerified, verified == 0);
  history[COORDINATOR] = CHILD;
  phase[COORDINATOR] = RESTORED;
  verified = verified | BIT(COORDINATOR);
  window = CLOSED;
  unconfirmed = 15
}

inline RestoreVolumes() {
  printf("STEP RestoreVolumes\n");
  hasRestoreCommand = true;
  FOR_EACH(index, 3) {
    /* Such a disk has entries from after the window, which the other volumes lack. */
    check(VolumeAwaitsCommand, marker[index] != SNAPSHOT || !CONTAINS(restoredNodes & rejoinedNodes, index))
  }
  index = 0;
  beginHistory()
}

inline BeginHistoryAutomatically() {
  printf("STEP BeginHistoryAutomatically\n");
  beginHistory()
}

inline ResumeHistory() {
  printf("STEP ResumeHistory\n");
  isResumed = true;
  window = CLOSED;
  phase[COORDINATOR] = (phase[COORDINATOR] == PARKED -> UNPROVED : phase[COORDINATOR])
}

#define isLed(node) (hasLeader && isRunning(node) && isPeer(node, COORDINATOR))

/* The servers are symmetric, so one order of the snapshots stands for all. */
#define isNextSnapshot(node) (window == READY && node < volumeCount && hasVolume == BIT(node) - 1)

#define NODE_ACTIONS(node) \
  :: ACTION(window == MARKING && isLed(node) && phase[node] == RECOVERED && marker[node] == NO_MARKER, WriteMarker(node)) \
  :: ACTION(isNextSnapshot(node), TakeSnapshot(node, false)) \
  :: ACTION(window == CLOSED && isLed(node) && phase[node] == RECOVERED && marker[node] != NO_MARKER && !awaitsWitnesses(node), DeleteMarker(node)) \
  :: ACTION(window == CLOSED && isLed(node) && marker[node] == NO_MARKER && CONTAINS(unconfirmed, node), ConfirmDeletion(node)) \
  :: ACTION(canRestoreVolume(node), RestoreVolume(node)) \
  :: ACTION(canStart(node), Start(node)) \
  :: ACTION(canRecover(node), Recover(node))

#define SERVER_ACTIONS(node) \
  NODE_ACTIONS(node) \
  :: ACTION(canServe(node), Read(node)) \
  :: ACTION(canServe(node) && (acknowledged[history[node]] & nextWrite) == 0 && !(failsAfterRestore && window == MARKING), Write(node)) \
  :: ACTION(restoresAll && !failsAfterRestore && isNextSnapshot(node) && volumeLacksState == 0, TakeSnapshot(node, true)) \
  :: ACTION(crashCount < maxCrashes && node == 0 && window != BEFORE && phase[node] != DOWN, Crash(node)) \
  :: ACTION(restoresAll && node == 0 && CONTAINS(verified & restoredNodes & rejoinedNodes, node), StopProcess(node)) \
  :: ACTION(phase[node] == PARKED && mayDecide(node) && awaitsClaim(node) && marker[node] == SNAPSHOT, ClaimMarker(node)) \
  :: ACTION(hasLeader && awaitsClaim(node) && marker[node] == CLAIMED, LogClaim(node)) \
  :: ACTION(phase[node] == PARKED && mayDecide(node) && !awaitsClaim(node), ReceiveVerdict(node)) \
  :: ACTION(phase[node] == PARKED && history[node] == PARENT && hasLaterLeader && (hasRunningMajority(node) || HAS_RACE(unverified_leader_releases)), ReceiveLaterVerdict(node)) \
  :: ACTION(phase[node] == PARKED && history[node] == PARENT && mayAdoptChild(node), AdoptChild(node))

byte index, visible;
bool isPureRestore = true;

proctype Cluster() {
  do
  SERVER_ACTIONS(0)
  SERVER_ACTIONS(1)
  SERVER_ACTIONS(2)
  NODE_ACTIONS(COORDINATOR)
  :: ACTION(window == BEFORE && hasLeader && acknowledged[PARENT] != 0, OpenWindow())
  :: ACTION(window == MARKING && hasLeader && CONTAINS(marked, COORDINATOR) && COUNT(marked & ALL_SERVERS) >= (failsAfterRestore -> 3 : 2), MarkReady())
  :: ACTION(window == READY && hasLeader && hasVolume == BIT(volumeCount) - 1, CloseWindow())
  :: ACTION(!restoresAll && crashCount < maxCrashes && window != BEFORE, CutPower())
  :: ACTION(failsAfterRestore && crashCount == 0 && history[COORDINATOR] == CHILD, CutPower())
  :: ACTION(canRestoreAgain(0), RestoreVolumeAgain(0))
  :: ACTION(restoresAll && !failsAfterRestore && restoredNodes != 0 && !hasLaterLeader, StartLaterCoordinators())
  :: ACTION(restoresAll && CONTAINS(restoredNodes, COORDINATOR) && canBeginHistory, RestoreVolumes())
  :: ACTION(HAS_RACE(automatic_new_history) && canBeginHistory, BeginHistoryAutomatically())
  :: ACTION(!restoresAll && !isResumed && window != BEFORE && verified == 0 && phase[COORDINATOR] != DOWN, ResumeHistory())
  od
}

init {
  atomic {
    FOR_EACH(index, NODE_COUNT) { phase[index] = RECOVERED }
    index = 0;
    CONFIGURE;
    run Cluster()
  }
}
