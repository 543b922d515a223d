package io.shardfence.raft.volume;

import io.shardfence.protocol.Histories;
import io.shardfence.protocol.NodeHistory;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.VolumeRestores;
import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.env.MarkerStore;
import io.shardfence.protocol.wire.ClusterHistory;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.HistoryStatus;
import io.shardfence.protocol.wire.MarkerReport;
import io.shardfence.protocol.wire.MarkerVerdict;
import io.shardfence.protocol.wire.RestoreRequest;
import io.shardfence.protocol.wire.Topology;
import io.shardfence.protocol.wire.VolumeMarker;
import io.shardfence.protocol.wire.VolumeMessage;
import io.shardfence.protocol.wire.WindowNotice;
import io.shardfence.raft.DiskTrust;
import io.shardfence.raft.Quorums;
import io.shardfence.raft.host.RaftHost;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the marker that identifies a snapshot of this node's volume. A process that starts with a marker is <b>parked</b>: it starts no
 * replica until a coordinator or an operator has told it whether it crashed in the window, or was restored. It runs on the logic thread
 * of every coordinator and server. See {@code volumes.pml} and journal/decisions/volume-markers.md.
 *
 * <p>A request that arrives while the file is being written is dropped, because every sender repeats its requests.
 */
public final class MarkerKeeper {
    private static final Logger LOG = LoggerFactory.getLogger(MarkerKeeper.class);
    private static final long TICK_INTERVAL_MS = 100;
    private static final long REPORT_INTERVAL_MS = 500;

    /** A running node then drops an {@code --unmarked} restore that it has accepted, but that began no history. */
    private static final long ACCEPTED_RESTORE_TIMEOUT_MS = 60_000;

    private final Environment env;
    private final MarkerStore store;
    private final NodeHistory history;
    private final RaftHost raftHost;
    private final Supplier<Topology> topology;
    private final Supplier<List<Integer>> coordinators;
    private final boolean isCoordinator;

    /** By group, its rebuilds before it was last added to a marker. A rebuild can begin and end between two ticks. */
    private final Map<Integer, Integer> markedRebuildCounts = new TreeMap<>();

    /** What the file durably holds. */
    private @Nullable VolumeMarker marker;

    /** Starts the replicas. It is null unless the node is parked. */
    private @Nullable Runnable starter;

    private long verdictId;
    private long clearedWindowId;
    private long acceptTimeMs;
    private long nextReportMs;
    private boolean isSaving;
    private boolean isTicking;

    /** Some replica has yet to recover by the rule that the marker selects, so a restart needs the marker again. */
    private boolean isRecovering;

    /** {@code coordinators} includes those of the cluster file, which may have replaced all that the topology has. */
    public MarkerKeeper(
            Environment env,
            MarkerStore store,
            NodeHistory history,
            RaftHost raftHost,
            Supplier<Topology> topology,
            Supplier<List<Integer>> coordinators,
            boolean isCoordinator) {
        this.env = env;
        this.store = store;
        this.history = history;
        this.raftHost = raftHost;
        this.topology = topology;
        this.coordinators = coordinators;
        this.isCoordinator = isCoordinator;
        marker = store.loadMarker();
    }

    /** Runs {@code replicaStarter} once, and within this call unless the node is parked. */
    public void start(Runnable replicaStarter) {
        starter = replicaStarter;
        if (marker == null) {
            startReplicas();
            return;
        }
        if (marker.getOutdated()) {
            recoverOutdatedDisk();
        } else if (isCoordinator && VolumeRestores.getAcceptedHistory(marker).getId() == history.getId()) {
            recoverRestoredDisk(marker);
        } else {
            verdictId = env.random().nextLong() | 1;
            env.tracer().hitProbe(VolumeProbe.NODE_PARKED);
            LOG.warn("node {} starts no replica yet: {}", env.nodeId(), VolumeRestores.MARKER_REMEDY);
        }
        scheduleTick();
    }

    /** Runs {@code task} once the replicas have started. */
    public void runAfterStart(Runnable task) {
        Runnable pending = starter;
        if (pending == null) {
            task.run();
        } else {
            starter = () -> {
                pending.run();
                task.run();
            };
        }
    }

    public boolean isParked() {
        return starter != null;
    }

    public @Nullable VolumeMarker getMarker() {
        return marker;
    }

    public void onMessage(int peer, VolumeMessage message) {
        if (peer <= 0 || isSaving) {
            return;
        }
        switch (message.getKindCase()) {
            case NOTICE -> onNotice(peer, message.getNotice());
            case VERDICT -> onVerdict(message.getVerdict());
            case RESTORE_REQUEST -> onRestoreRequest(peer, message.getRestoreRequest());
            case RESUME -> resumeHistory();
            case REPORT, KIND_NOT_SET -> {}
        }
    }

    /**
     * Follows a coordinator into the history that a restore of this volume has begun. A coordinator's log has that restore once it is
     * verified. A coordinator that has accepted the restore cannot wait for that, because the log needs its vote. Nor can a node that
     * has missed the restore and starts in a cold start, because the verification needs its answers to its peers' recoveries.
     */
    public void onHistoryStatus(int peer, HistoryStatus status) {
        ClusterHistory child = status.getHistory();
        if (marker == null || child.getWindowId() == 0 || child.getParentId() != history.getId()) {
            return;
        }
        boolean isAccepted = VolumeRestores.getAcceptedHistory(marker).getId() == child.getId();
        boolean isOwnWindow = isParked() && marker.getWindowId() == child.getWindowId();
        if ((isAccepted && isCoordinator)
                || ((isAccepted || isOwnWindow)
                        && status.getVerified()
                        && coordinators.get().contains(peer))
                || (isOwnWindow && hasChildMajorities(child))) {
            adoptHistory(child);
        }
    }

    /**
     * Returns whether majorities of the coordinators and of a witness shard have announced {@code child}. Another restore of these
     * snapshots needs a majority of each group in the parent history, so following them spoils none. One shard suffices, because a
     * parked server hears only from the replicas of its own shards.
     */
    private boolean hasChildMajorities(ClusterHistory child) {
        Topology own = topology.get();
        IntPredicate isInChild =
                node -> history.getPeerStatus(node).getHistory().getId() == child.getId();
        return Quorums.hasQuorum(Topologies.listStartedCoordinators(own), isInChild)
                && own.getWitnessShardsList().stream()
                        .anyMatch(shard -> Quorums.hasQuorum(Topologies.listReplicas(own, shard), isInChild));
    }

    /** Moves this node, which has a marker, to {@code child}. */
    public void adoptHistory(ClusterHistory child) {
        if (marker == null || isSaving || !history.adoptChild(child)) {
            return;
        }
        LOG.info(
                "node {} has joined history {} after a restore of volumes",
                env.nodeId(),
                Histories.formatId(child.getId()));
        clearedWindowId = 0;
        nextReportMs = 0;
        boolean isAccepted = VolumeRestores.getAcceptedHistory(marker).getId() == child.getId();
        // Any other node asks first, because its volume may have been restored a second time.
        if (isAccepted && (isCoordinator || !isParked())) {
            recoverRestoredDisk(marker);
        }
    }

    /** Starts a parked coordinator's replica on an operator's statement that nothing was restored. The leader then decides on the servers. */
    public void resumeHistory() {
        if (isCoordinator
                && isParked()
                && marker != null
                && !marker.hasRestore()
                && marker.getHistoryId() == history.getId()) {
            LOG.warn("node {} resumes its history by `recover --resume-history`", env.nodeId());
            startReplicas();
        }
    }

    private void onNotice(int leader, WindowNotice notice) {
        if (isParked()
                || isRecovering
                || awaitsAcceptedRestore()
                || (notice.getAwaitsWitnesses() && isVerifiedByMarker())) {
            return;
        }
        long ownWindowId = marker == null ? 0 : marker.getWindowId();
        if (ownWindowId > notice.getWindowId()) {
            return;
        }
        if (!notice.getOpen()) {
            saveMarker(null, () -> {
                clearedWindowId = Math.max(clearedWindowId, notice.getWindowId());
                sendReport(leader, 0);
            });
        } else if (notice.getWindowId() > clearedWindowId) {
            saveMarker(createMarker(notice.getWindowId()), () -> {
                clearedWindowId = notice.getWindowId() - 1;
                sendReport(leader, 0);
            });
        }
    }

    /**
     * Returns whether the marker would verify this coordinator after a restart. Nothing else would until the witness shards have joined
     * the restored history, and their servers wait for a verified coordinator. The exception is {@code --unmarked}, after which the
     * witness shards may have no quorum for a long time.
     */
    private boolean isVerifiedByMarker() {
        return isCoordinator
                && marker != null
                && VolumeRestores.getAcceptedHistory(marker).getId() == history.getId()
                && history.getHistory().getWindowId() != VolumeRestores.UNMARKED_WINDOW_ID;
    }

    private VolumeMarker createMarker(long windowId) {
        Set<Integer> groups = new TreeSet<>(raftHost.listIntactGroups());
        groups.forEach(group -> markedRebuildCounts.put(group, raftHost.getRebuildCount(group)));
        if (marker != null && marker.getWindowId() == windowId) {
            groups.addAll(marker.getIntactGroupsList());
        }
        VolumeMarker.Builder created = VolumeMarker.newBuilder()
                .setHistoryId(history.getId())
                .setWindowId(windowId)
                .addAllIntactGroups(groups);
        return isCoordinator ? created.setTopology(topology.get()).build() : created.build();
    }

    private void onVerdict(MarkerVerdict verdict) {
        VolumeMarker own = marker;
        if (own == null || !isParked() || verdict.getVerdictId() != verdictId) {
            return;
        }
        if (verdict.getOutdated()) {
            // The replicas will receive entries from after the window, so no later restore may count this disk.
            saveMarker(VolumeMarker.newBuilder().setOutdated(true).build(), this::recoverOutdatedDisk);
        } else if (verdict.getRequiresClaim()) {
            if (!own.getClaimed()) {
                // Once the claim is logged, the verdict on a delayed report of the unclaimed marker is "outdated".
                verdictId += 2;
                saveMarker(own.toBuilder().setClaimed(true).build(), this::reportToCoordinators);
            }
        } else if (VolumeRestores.isRestoredFrom(history.getHistory(), own)) {
            recoverRestoredDisk(own);
        } else if (own.hasRestore() && own.getWindowId() == 0) {
            // A coordinator may already count this acceptance, which is the only way into that history for an unmarked
            // node.
            acceptTimeMs = env.scheduler().getNowMs();
            startReplicas();
        } else {
            env.tracer().hitProbe(VolumeProbe.CRASH_IN_WINDOW_RELEASED);
            if (verdict.getOpen()) {
                startReplicas();
                // The node may have replaced its stores, and would soon have refilled them.
                saveMarker(removeRebuiltGroups(own), () -> {});
            } else {
                saveMarker(null, this::startReplicas);
            }
        }
    }

    private void onRestoreRequest(int peer, RestoreRequest request) {
        VolumeMarker accepted = marker != null && isRunningOn(marker) ? removeRebuiltGroups(marker) : marker;
        boolean isFree = marker == null
                || (!marker.getOutdated() && !marker.hasRestore() && marker.getHistoryId() == history.getId());
        if (request.hasRestore() && isFree) {
            // The operator vouches for an unmarked volume, so each of its replicas counts.
            accepted = (accepted == null ? createMarker(0) : accepted)
                    .toBuilder().setRestore(request.getRestore()).build();
            acceptTimeMs = env.scheduler().getNowMs();
        }
        saveMarker(accepted, () -> sendReport(peer, request.getRequestId()));
    }

    private boolean awaitsAcceptedRestore() {
        return marker != null
                && marker.hasRestore()
                && marker.getHistoryId() == history.getId()
                && env.scheduler().getNowMs() - acceptTimeMs < ACCEPTED_RESTORE_TIMEOUT_MS;
    }

    private void recoverRestoredDisk(VolumeMarker restored) {
        env.tracer().hitProbe(VolumeProbe.RESTORED_DISK_STARTED);
        raftHost.setDiskTrust(group ->
                restored.getWindowId() == 0 || restored.getIntactGroupsList().contains(group)
                        ? DiskTrust.RESTORED
                        : DiskTrust.OUTDATED);
        isRecovering = true;
        startReplicas();
    }

    private void recoverOutdatedDisk() {
        env.tracer().hitProbe(VolumeProbe.OUTDATED_DISK_STARTED);
        LOG.warn(
                "the disk of node {} is an old volume snapshot, so its replicas count only once they have caught up",
                env.nodeId());
        raftHost.setDiskTrust(group -> DiskTrust.OUTDATED);
        isRecovering = true;
        startReplicas();
    }

    private void startReplicas() {
        Runnable pending = starter;
        starter = null;
        if (pending != null) {
            pending.run();
        }
    }

    private void scheduleTick() {
        if (marker != null && !isTicking) {
            isTicking = true;
            env.scheduler().schedule(TICK_INTERVAL_MS, () -> {
                isTicking = false;
                if (marker != null && !isSaving) {
                    runTick(marker);
                }
                scheduleTick();
            });
        }
    }

    private void runTick(VolumeMarker own) {
        isRecovering = isRecovering && !raftHost.getWaitingReplicas().isEmpty();
        if (own.getOutdated()) {
            if (!isRecovering) {
                saveMarker(null, () -> {});
            }
            return;
        }
        if (isRunningOn(own)) {
            saveMarker(removeRebuiltGroups(own), () -> {});
        }
        if (env.scheduler().getNowMs() >= nextReportMs) {
            reportToCoordinators();
        }
    }

    private void reportToCoordinators() {
        nextReportMs = env.scheduler().getNowMs() + REPORT_INTERVAL_MS;
        coordinators.get().forEach(coordinator -> sendReport(coordinator, 0));
    }

    private boolean isRunningOn(VolumeMarker own) {
        return !isParked() && own.getHistoryId() == history.getId();
    }

    /** A replica that is rebuilt in the window may have a state that no other volume can supply. */
    private VolumeMarker removeRebuiltGroups(VolumeMarker own) {
        return own.toBuilder()
                .clearIntactGroups()
                .addAllIntactGroups(own.getIntactGroupsList().stream()
                        .filter(group -> raftHost.hasReplicaState(group)
                                && raftHost.getRebuildCount(group) == markedRebuildCounts.getOrDefault(group, 0))
                        .toList())
                .build();
    }

    /** Runs {@code onDurable} once the file holds {@code next}, and not at all if the write fails. */
    private void saveMarker(@Nullable VolumeMarker next, Runnable onDurable) {
        if (Objects.equals(next, marker)) {
            onDurable.run();
            return;
        }
        isSaving = true;
        store.saveMarker(next, isDurable -> {
            isSaving = false;
            if (isDurable) {
                marker = next;
                nextReportMs = 0;
                scheduleTick();
                onDurable.run();
            }
        });
    }

    private void sendReport(int coordinator, long requestId) {
        MarkerReport.Builder report = MarkerReport.newBuilder()
                .setClearedWindowId(clearedWindowId)
                .setVerdictId(isParked() ? verdictId : 0)
                .setRequestId(requestId)
                .setJoinId(topology.get().getJoinIdsOrDefault(env.nodeId(), 0))
                .setPlacementDecision(topology.get().getPlacementDecision())
                .addAllCoordinators(Topologies.listStartedCoordinators(topology.get()));
        if (marker != null) {
            report.setMarker(marker.toBuilder().clearTopology());
        }
        sendMessage(env, coordinator, VolumeMessage.newBuilder().setReport(report));
    }

    public static void sendMessage(Environment env, int node, VolumeMessage.Builder message) {
        env.network()
                .send(
                        node,
                        Lane.CONTROL,
                        Envelope.newBuilder().setVolume(message).build());
    }
}
