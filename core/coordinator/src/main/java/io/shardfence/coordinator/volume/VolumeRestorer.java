package io.shardfence.coordinator.volume;

import io.shardfence.protocol.Groups;
import io.shardfence.protocol.Histories;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.VolumeRestores;
import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.MarkerReport;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.RestoreRequest;
import io.shardfence.protocol.wire.Topology;
import io.shardfence.protocol.wire.VolumeMarker;
import io.shardfence.protocol.wire.VolumeMessage;
import io.shardfence.raft.volume.MarkerKeeper;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One attempt at {@code restore --volumes}, on the coordinator that has received it, before there is a log. It surveys the nodes'
 * markers, and then has a majority of the coordinators accept the new history. An attempt that ends early leaves nothing that
 * another cannot continue.
 */
public final class VolumeRestorer {
    /** How long each of the two phases waits for a node. A cluster of any size usually has a dead one. */
    private static final long PHASE_TIMEOUT_MS = 5_000;

    public sealed interface Result {}

    /** {@code restore} has its {@code volume_restore}, whose history this coordinator may now adopt. */
    public record Accepted(Command restore) implements Result {}

    public record Refused(String reason) implements Result {}

    /** Some coordinators may have accepted the restore, so the command must be repeated. */
    public record Unfinished(String reason) implements Result {}

    private final Environment env;
    private final Topology topology;
    private final Map<Integer, String> nodeNames;
    private final Command command;
    private final long historyId;
    private final long windowId;
    private final long requestId;
    private final Map<Integer, MarkerReport> reports = new TreeMap<>();
    private long phaseStartMs;

    /** Null during the survey. */
    private @Nullable Command proposal;

    /** {@code windowId} is that of this coordinator's marker. */
    public VolumeRestorer(Environment env, Topology topology, Command command, long historyId, long windowId) {
        this.env = env;
        this.topology = topology;
        this.command = command;
        this.historyId = historyId;
        this.windowId = windowId;
        nodeNames = topology.getNodesList().stream()
                .collect(Collectors.toMap(NodeInfo::getId, NodeInfo::getName, (first, second) -> first, TreeMap::new));
        requestId = env.random().nextLong() | 1;
        phaseStartMs = env.scheduler().getNowMs();
    }

    public Command getCommand() {
        return command;
    }

    /** A node that joined after the snapshots may have the id of a member, but not its join id. */
    public void onReport(int node, MarkerReport report) {
        if (report.getRequestId() == requestId
                && nodeNames.containsKey(node)
                && report.getJoinId() == topology.getJoinIdsOrDefault(node, 0)) {
            reports.put(node, report);
        }
    }

    /** Repeats the requests, and returns null until the attempt has ended. {@code verifiedNodes} are running in the old history. */
    public @Nullable Result advance(Collection<String> verifiedNodes) {
        boolean hasTimedOut = env.scheduler().getNowMs() - phaseStartMs >= PHASE_TIMEOUT_MS;
        if (proposal != null) {
            return collectAcceptances(proposal, hasTimedOut);
        }
        if (reports.size() < nodeNames.size() && !hasTimedOut) {
            sendRequests(node -> !reports.containsKey(node), RestoreRequest.newBuilder());
            return null;
        }
        Optional<String> refusal = isUnmarked() ? checkUnmarkedVolumes() : checkMarkedVolumes(verifiedNodes);
        if (refusal.isPresent()) {
            return new Refused(refusal.get());
        }
        proposal = createProposal();
        phaseStartMs = env.scheduler().getNowMs();
        return collectAcceptances(proposal, false);
    }

    private Optional<String> checkMarkedVolumes(Collection<String> verifiedNodes) {
        if (!verifiedNodes.isEmpty()) {
            return Optional.of(
                    "the history of the snapshots is still running on " + MarkedQuorums.joinFirst(verifiedNodes)
                            + "; stop every such node, and restore or empty its data directory");
        }
        List<String> otherWindows =
                listNodes(node -> hasMarker(node) && getMarker(node).getWindowId() != windowId);
        if (!otherWindows.isEmpty()) {
            return Optional.of("the markers differ: the volume of " + nodeNames.get(env.nodeId())
                    + " is from the snapshots that began at " + Instant.ofEpochMilli(windowId / 1_000)
                    + ", and other snapshots are on " + MarkedQuorums.joinFirst(otherWindows)
                    + "; restore one set, and stop or empty the nodes that have no volume in it");
        }
        List<String> otherMembers = listNodes(node ->
                hasMarker(node) && !getReport(node).getPlacementDecision().equals(topology.getPlacementDecision()));
        if (!otherMembers.isEmpty()) {
            return Optional.of("nodes or replicas changed between the snapshot of " + nodeNames.get(env.nodeId())
                    + " and that of " + MarkedQuorums.joinFirst(otherMembers)
                    + ", so the volumes may not fit together; restore another set, or try them with --unmarked");
        }
        return MarkedQuorums.findGaps(
                        topology,
                        (node, group) -> hasMarker(node)
                                && getMarker(node).getIntactGroupsList().contains(group),
                        nodeNames::get)
                .map(
                        gaps -> "no majority of the replicas runs on a usable volume snapshot in " + gaps
                                + "; restore and start those nodes, and repeat the command. With --unmarked --accept-data-loss the other groups resume without them");
    }

    private Optional<String> checkUnmarkedVolumes() {
        return findUnmarkedGaps(this::isAdmitted)
                .map(
                        gaps -> "no majority of the replicas runs in " + gaps
                                + "; start those nodes, and repeat the command. If a shard's volumes are lost, add --accept-data-loss");
    }

    /** An unmarked node that misses the restore stays in the parent history, where a majority of a shard would go on serving. */
    private Optional<String> findUnmarkedGaps(IntPredicate isIncluded) {
        boolean acceptsDataLoss = command.getRestoreVolumes().getAcceptDataLoss();
        return MarkedQuorums.findGaps(
                topology,
                (node, group) -> (acceptsDataLoss && group != Groups.COORDINATOR) || isIncluded.test(node),
                nodeNames::get);
    }

    /** Continues the restore that most nodes have accepted. The hedges of one call propose the same id, so that they cannot split the nodes. */
    private Command createProposal() {
        Map<Long, List<Command>> accepted = reports.values().stream()
                .map(MarkerReport::getMarker)
                .filter(marker -> marker.hasRestore() && marker.getHistoryId() == historyId)
                .collect(Collectors.groupingBy(
                        marker -> VolumeRestores.getAcceptedHistory(marker).getId(),
                        TreeMap::new,
                        Collectors.mapping(VolumeMarker::getRestore, Collectors.toList())));
        Optional<List<Command>> earlier =
                accepted.values().stream().max((first, second) -> first.size() - second.size());
        if (earlier.isPresent()) {
            return earlier.get().get(0);
        }
        Command.Builder restore = command.toBuilder();
        restore.getVolumeRestoreBuilder()
                .addAllExcludedNodes(nodeNames.keySet().stream()
                        .filter(node -> !isAdmitted(node))
                        .toList())
                .getHistoryBuilder()
                .setId(
                        command.getInvocation() == 0 || command.getInvocation() == Histories.LEGACY_ID
                                ? Histories.drawId(env.random())
                                : command.getInvocation())
                .setParentId(historyId)
                .setWindowId(isUnmarked() ? VolumeRestores.UNMARKED_WINDOW_ID : windowId);
        return restore.build();
    }

    /** A marked server finds the new history by its window, even days later. Only an acceptance lets an unmarked one join. */
    private @Nullable Result collectAcceptances(Command restore, boolean hasTimedOut) {
        List<Integer> coordinators = Topologies.listCoordinators(topology);
        IntPredicate hasAccepted = node -> VolumeRestores.getAcceptedHistory(getMarker(node))
                .equals(restore.getVolumeRestore().getHistory());
        boolean admitsUnmarked = restore.getRestoreVolumes().getUnmarked();
        IntPredicate isAwaited =
                node -> (admitsUnmarked ? isAdmitted(node) : hasMarker(node) && coordinators.contains(node))
                        && !hasAccepted.test(node);
        if (!hasTimedOut && !listNodes(isAwaited).isEmpty()) {
            sendRequests(isAwaited, RestoreRequest.newBuilder().setRestore(restore));
            return null;
        }
        return hasAccepted.test(env.nodeId())
                        && 2 * coordinators.stream().filter(hasAccepted::test).count() > coordinators.size()
                        && (!admitsUnmarked || findUnmarkedGaps(hasAccepted).isEmpty())
                ? new Accepted(restore)
                : new Unfinished("the new history is not stored on " + MarkedQuorums.joinFirst(listNodes(isAwaited)));
    }

    private void sendRequests(IntPredicate isReceiver, RestoreRequest.Builder request) {
        VolumeMessage.Builder message = VolumeMessage.newBuilder().setRestoreRequest(request.setRequestId(requestId));
        nodeNames.keySet().stream()
                .filter(isReceiver::test)
                .forEach(node -> MarkerKeeper.sendMessage(env, node, message));
    }

    private boolean isUnmarked() {
        return command.getRestoreVolumes().getUnmarked();
    }

    private boolean isAdmitted(int node) {
        return isUnmarked() ? reports.containsKey(node) && !getMarker(node).getOutdated() : hasMarker(node);
    }

    private boolean hasMarker(int node) {
        return getMarker(node).getHistoryId() == historyId && getMarker(node).getWindowId() != 0;
    }

    private VolumeMarker getMarker(int node) {
        return getReport(node).getMarker();
    }

    private MarkerReport getReport(int node) {
        return reports.getOrDefault(node, MarkerReport.getDefaultInstance());
    }

    private List<String> listNodes(IntPredicate filter) {
        return nodeNames.entrySet().stream()
                .filter(node -> filter.test(node.getKey()))
                .map(Map.Entry::getValue)
                .toList();
    }
}
