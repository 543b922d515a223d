package io.shardfence.coordinator.state;

import io.shardfence.protocol.Histories;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.Users;
import io.shardfence.protocol.VolumeRestores;
import io.shardfence.protocol.env.VersionRange;
import io.shardfence.protocol.wire.ClusterHistory;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.CoordinatorCheckpoint;
import io.shardfence.protocol.wire.Hold;
import io.shardfence.protocol.wire.Job;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.Topology;
import io.shardfence.protocol.wire.UpdateJobCommand;
import io.shardfence.protocol.wire.VolumeSnapshots;
import io.shardfence.protocol.wire.VolumeState;
import io.shardfence.protocol.wire.WindowAction;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * The snapshot window, and the two commands that end the wait of nodes which have started with its marker. Holds that overlap share
 * one window. The actions have the names of {@code volumes.pml}.
 */
public final class VolumeActions {
    static final String MEMBERS_PROBLEM = "nodes or replicas were being added, removed or repaired";
    static final String USERS_PROBLEM = "a user was added, rotated or removed";
    static final String RESTORE_PROBLEM = "the restore of a backup was under way";

    private final ClusterState state;
    private final StateContext context;
    private final Map<Integer, Long> oldestWindowIds;
    private long windowId;
    private boolean isOpen;
    private List<Integer> markedNodes;
    private long resumedWindowId;
    private Outcome restoreOutcome;

    VolumeActions(ClusterState state, StateContext context, CoordinatorCheckpoint checkpoint) {
        this.state = state;
        this.context = context;
        VolumeState saved = checkpoint.getVolumes();
        oldestWindowIds = new TreeMap<>(saved.getOldestWindowIdsMap());
        windowId = saved.getWindowId();
        isOpen = saved.getOpen();
        markedNodes = saved.getMarkedNodesList();
        resumedWindowId = saved.getResumedWindowId();
        restoreOutcome = saved.getRestoreOutcome();
    }

    void saveCheckpoint(CoordinatorCheckpoint.Builder checkpoint) {
        checkpoint
                .getVolumesBuilder()
                .putAllOldestWindowIds(oldestWindowIds)
                .setWindowId(windowId)
                .setOpen(isOpen)
                .addAllMarkedNodes(markedNodes)
                .setResumedWindowId(resumedWindowId)
                .setRestoreOutcome(restoreOutcome);
    }

    public long getWindowId() {
        return windowId;
    }

    public boolean isOpen() {
        return isOpen;
    }

    /** Returns no node until the open window is ready. */
    public List<Integer> getMarkedNodes() {
        return markedNodes;
    }

    public long getResumedWindowId() {
        return resumedWindowId;
    }

    /** Returns the nodes whose current disk may have a marker. */
    public Set<Integer> getUnclearedNodes() {
        return oldestWindowIds.keySet();
    }

    /** Returns whether a disk of {@code node} with the marker of {@code markerWindowId} cannot be its current one. */
    public boolean isOutdated(int node, long markerWindowId) {
        return markerWindowId > windowId || markerWindowId < oldestWindowIds.getOrDefault(node, Long.MAX_VALUE);
    }

    /** Returns whether the volumes of the open window are known not to fit together. */
    public boolean hasProblem() {
        return listWindowHolds().stream()
                .anyMatch(hold -> hold.getVolumeSnapshots().hasProblem());
    }

    /** Returns whether a hold remains that came back with the latest restore of volumes. */
    public boolean isRestoredHoldInPlace() {
        return restoreOutcome.getRemainingHoldsList().stream().anyMatch(hold -> state.holds.hasHold(hold.getStopId()));
    }

    /** Returns whether an operator's hold is younger than the latest restore of volumes, as that of later snapshots would be. */
    public boolean hasHoldAfterRestore() {
        List<String> restoredIds = restoreOutcome.getRemainingHoldsList().stream()
                .map(Hold::getStopId)
                .toList();
        return state.getHolds().stream().anyMatch(hold -> !hold.hasJob() && !restoredIds.contains(hold.getStopId()));
    }

    boolean applyAction(WindowAction action) {
        if (action.hasOpenForStop()) {
            return openWindow(action.getOpenForStop(), action.getCoordinatorsSettled());
        } else if (action.hasCleared()) {
            action.getCleared().getNodesList().forEach(node -> confirmDeletion(node, action.getWindowId()));
        } else if (!isOpen || action.getWindowId() != windowId) {
            return false;
        } else if (action.hasProblem()) {
            recordProblem(action.getProblem());
        } else if (markedNodes.isEmpty()) {
            markedNodes = action.getReady().getNodesList();
            updateWindowHolds(snapshots -> snapshots.setReady(true));
        }
        return true;
    }

    /** The first problem of a hold stays. */
    void recordProblem(String problem) {
        updateWindowHolds(snapshots -> snapshots.setProblem(snapshots.hasProblem() ? snapshots.getProblem() : problem));
    }

    /** Closes the window after its last hold, and adds to the start's {@code outcome} whether the volumes fit together. */
    void onHoldsReleased(List<Hold> released, Outcome.Builder outcome) {
        for (Hold hold : released) {
            VolumeSnapshots snapshots = hold.getVolumeSnapshots();
            if (!hold.hasVolumeSnapshots() || outcome.hasReason()) {
                continue;
            }
            outcome.setVolumesConsistent(snapshots.getReady() && !snapshots.hasProblem());
            if (!outcome.getVolumesConsistent()) {
                outcome.setReason("the volumes may not fit together, because "
                        + (snapshots.hasProblem()
                                ? snapshots.getProblem()
                                : "the stop had not finished preparing the nodes"));
            }
        }
        if (listWindowHolds().isEmpty()) {
            closeWindow();
        }
    }

    Outcome resumeHistory() {
        recordProblem("`recover --resume-history` closed the snapshot window");
        resumedWindowId = windowId;
        closeWindow();
        return Outcomes.createOk()
                .addAllRemainingHolds(HoldLists.limitDetails(state.getHolds()))
                .build();
    }

    /** {@code command} has the history of the coordinator that received it, which is a new one only after {@code VolumeRestorer} has run. */
    Outcome restoreVolumes(Command command) {
        ClusterHistory history = command.getVolumeRestore().getHistory();
        if (history.getWindowId() != 0 && history.getId() != Topologies.getHistoryId(state.getTopology())) {
            restoreOutcome =
                    beginHistory(history, command.getVolumeRestore().getExcludedNodesList(), command.getCaller());
            return restoreOutcome;
        }
        // A repetition with another id succeeds for as long as the restored hold keeps the cluster as the restore left
        // it.
        boolean isRepetition = restoreOutcome.getHistoryId().equals(Histories.formatId(history.getId()))
                && (command.getRestoreVolumes().getUnmarked() || isRestoredHoldInPlace());
        return isRepetition
                ? restoreOutcome
                : Outcomes.createRejected(
                        "the coordinators are running in history " + Histories.formatId(history.getId())
                                + ", and not on volume snapshots. Stop every node, and restore every volume. For volumes that were copied"
                                + " without `hold-while` or `stop --volume-snapshots`, add --unmarked");
    }

    private Outcome beginHistory(ClusterHistory history, List<Integer> excludedNodes, String caller) {
        Outcome.Builder outcome = Outcomes.createOk().setHistoryId(Histories.formatId(history.getId()));
        // A cluster without a table has only the credential files, if any, and then the caller has presented one.
        if (state.getTopology().hasUserTable()
                || (Users.isReservedName(Users.getCallerName(caller))
                        && Topologies.getClusterVersion(state.getTopology()) >= VersionRange.VERSION_9)) {
            outcome.addAllUsers(Users.listNames(state.getTopology().getUserTable()));
        }
        state.repositoryJobs.failJobsOfEarlierHistory();
        // An abort from after the snapshots is lost with that history, so no job may go on unasked. A load cannot be
        // paused.
        boolean failsLoad = Topologies.getClusterVersion(state.getTopology()) >= VersionRange.VERSION_9;
        if (failsLoad) {
            state.loads.failLoadingJob(
                    Outcomes.createRejected(
                            "the cluster was restored from volume snapshots, which may have some of the job's rows; repeat its command"));
        }
        for (Job job : state.getActiveJobs()) {
            Outcome pause = state.jobActions.updateJob(UpdateJobCommand.newBuilder()
                    .setJob(job.getId())
                    .setPaused(true)
                    .build());
            if (pause.getStatus() == OutcomeStatus.OUTCOME_STATUS_OK || !failsLoad) {
                outcome.addPausedJobs(job.getId());
            }
        }
        Topology.Builder topology = state.getTopology().toBuilder().setHistoryId(history.getId());
        // No chunk moves in a window, so a shard's fence from a later volume is safe to reset. Unmarked volumes may be
        // from any time.
        if (history.getWindowId() != VolumeRestores.UNMARKED_WINDOW_ID) {
            topology.setHistoryNumber(topology.getHistoryNumber() + 1);
            state.moves.restartCopies();
        }
        state.membership.publishTopology(topology);
        context.listener.onSettingsChanged();
        state.holds.updateHolds(hold -> hold.toBuilder().clearVolumeSnapshots().build());
        clearMarkers();
        excludedNodes.forEach(node -> outcome.addExcludedNodes(Membership.getNodeName(state.getTopology(), node)));
        return outcome.addAllRemainingHolds(HoldLists.limitDetails(state.getHolds()))
                .build();
    }

    /** Makes every node delete the marker of any earlier window, of which a new history may know nothing. */
    void clearMarkers() {
        closeWindow();
        windowId = context.timeUs;
        state.getTopology().getNodesList().forEach(node -> oldestWindowIds.put(node.getId(), 0L));
    }

    private boolean openWindow(String stopId, boolean areCoordinatorsSettled) {
        Hold hold = state.holds.findHold(stopId);
        if (hold == null
                || !hold.hasVolumeSnapshots()
                || hold.getVolumeSnapshots().hasWindowId()) {
            return false;
        }
        if (!isOpen || hasProblem()) {
            closeWindow();
            windowId = context.timeUs;
            isOpen = true;
            List<Integer> nodes = state.getTopology().getNodesList().stream()
                    .map(NodeInfo::getId)
                    .toList();
            oldestWindowIds.keySet().retainAll(new TreeSet<>(nodes));
            nodes.forEach(node -> oldestWindowIds.putIfAbsent(node, windowId));
        }
        // The leader has waited until the shards logged the pause of their replica moves, so the members are compared
        // from here on.
        boolean isSettled = areCoordinatorsSettled && Topologies.countChangingShards(state.getTopology()) == 0;
        Hold opened = hold.toBuilder()
                .setMembersUnchanged(isSettled)
                .setVolumeSnapshots(
                        VolumeSnapshots.newBuilder().setWindowId(windowId).setReady(!markedNodes.isEmpty()))
                .build();
        state.holds.updateHolds(other -> other.getStopId().equals(stopId) ? opened : other);
        if (!isSettled) {
            recordProblem(MEMBERS_PROBLEM);
        } else if (state.restores.isUnfinished()) {
            recordProblem(RESTORE_PROBLEM);
        }
        return true;
    }

    private void closeWindow() {
        isOpen = false;
        markedNodes = List.of();
    }

    private void confirmDeletion(int node, long clearedWindowId) {
        if (clearedWindowId >= windowId) {
            oldestWindowIds.remove(node);
        } else {
            oldestWindowIds.computeIfPresent(node, (id, oldest) -> Math.max(oldest, clearedWindowId + 1));
        }
    }

    public List<Hold> listWindowHolds() {
        return isOpen ? state.getHolds().stream().filter(this::isInWindow).toList() : List.of();
    }

    private boolean isInWindow(Hold hold) {
        return isOpen && hold.getVolumeSnapshots().getWindowId() == windowId;
    }

    private void updateWindowHolds(Consumer<VolumeSnapshots.Builder> update) {
        state.holds.updateHolds(hold -> {
            if (!isInWindow(hold)) {
                return hold;
            }
            Hold.Builder updated = hold.toBuilder();
            update.accept(updated.getVolumeSnapshotsBuilder());
            return updated.build();
        });
    }
}
