package io.shardfence.coordinator.recovery;

import io.shardfence.coordinator.state.Membership;
import io.shardfence.protocol.Histories;
import io.shardfence.protocol.Recoveries;
import io.shardfence.protocol.RecoveryAdvice;
import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.RecoveryMessage;
import io.shardfence.protocol.wire.ServerSurvey;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.protocol.wire.ShardStatus;
import io.shardfence.protocol.wire.Topology;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * The first phase of a recovery, which changes nothing: it asks the servers for the latest topology, and waits until the later
 * phases can finish. Servers stop serving for a moment when they change their history, so that must not begin earlier.
 */
final class Survey {
    /** The wait for silent servers, and for the servers to forget a former leader of this group. */
    private static final long SILENCE_TIMEOUT_MS = 5_000;

    private static final long MAX_ANSWER_AGE_MS = 3_000;

    private static final String SILENT_SERVER_REMEDY =
            ". A running server is silent if it was started with other addresses of the coordinators, or with the marker of a volume"
                    + " snapshot. If no volume was restored, stop such a server, delete `volume-snapshot` from its data directory, and start it";

    private final Environment env;
    private final Consumer<List<NodeInfo>> addressListener;
    private final long startTimeMs;
    private final RequestPacer pacer = new RequestPacer();
    private final Map<Integer, NodeInfo> servers = new TreeMap<>();
    private final Map<Integer, Answer> answers = new TreeMap<>();
    private final Map<Long, Topology> latestByHistory = new TreeMap<>();

    private record Answer(ServerSurvey survey, long timeMs) {}

    /** The numbers are the highest that any server or shard has. */
    record Result(long historyId, Topology topology, long historyNumber, int chunkCount, int clusterVersion) {}

    /** {@code addressListener} receives the servers to which the process must be able to send. */
    Survey(Environment env, List<NodeInfo> knownNodes, Consumer<List<NodeInfo>> addressListener) {
        this.env = env;
        this.addressListener = addressListener;
        startTimeMs = env.scheduler().getNowMs();
        addServers(knownNodes);
    }

    void onAnswer(int server, ServerSurvey survey) {
        answers.put(
                server,
                new Answer(
                        survey.toBuilder().clearTopology().build(),
                        env.scheduler().getNowMs()));
        long historyId = survey.getHistory().getId();
        if (Recoveries.TOPOLOGY_ORDER.compare(survey.getTopology(), getLatest(historyId)) > 0) {
            latestByHistory.put(historyId, survey.getTopology());
            addServers(survey.getTopology().getNodesList());
        }
    }

    /** {@code ownLeaders} are the present and recent leaders of this group, which the servers may report. */
    Progress<Result> advance(Set<Integer> ownLeaders) {
        long nowMs = env.scheduler().getNowMs();
        answers.values().removeIf(answer -> nowMs - answer.timeMs() > MAX_ANSWER_AGE_MS);
        Set<Long> historyIds = listCurrentHistories();
        long historyId = historyIds.stream().findFirst().orElse(0L);
        Topology topology = getLatest(historyId);
        Envelope request = Recoveries.createEnvelope(
                RecoveryMessage.newBuilder().setKnownTopology(Recoveries.extractOrder(topology)));
        pacer.takeDueTargets(servers.keySet().stream(), nowMs)
                .forEach(server -> env.network().send(server, Lane.CONTROL, request));

        boolean isTimedOut = nowMs - startTimeMs >= SILENCE_TIMEOUT_MS;
        if (historyIds.size() > 1) {
            return new Progress.Refused<>("the servers belong to different histories: "
                    + historyIds.stream().map(this::describeHistory).collect(Collectors.joining("; "))
                    + ". Stop those that are not of this cluster");
        }
        List<String> otherLeaders = listOtherLeaders(ownLeaders, topology);
        if (!otherLeaders.isEmpty()) {
            String reason = "the servers hear a coordinator leader, " + Progress.formatList(otherLeaders)
                    + ". Use its group, or stop it if its disks are outdated";
            return isTimedOut ? new Progress.Refused<>(reason) : new Progress.Waiting<>(reason);
        }
        List<String> silentServers = servers.values().stream()
                .filter(server -> !answers.containsKey(server.getId()))
                .map(NodeInfo::getName)
                .toList();
        if (topology.getVersion() == 0 && silentServers.isEmpty()) {
            return new Progress.Refused<>("no server has a topology, so there is nothing to recover from");
        }
        if (topology.getVersion() == 0 || (!silentServers.isEmpty() && !isTimedOut)) {
            return new Progress.Waiting<>(
                    "waiting for the servers " + Progress.formatList(silentServers) + SILENT_SERVER_REMEDY);
        }
        return checkShardLeaders(historyId, topology, silentServers);
    }

    private Progress<Result> checkShardLeaders(long historyId, Topology topology, List<String> silentServers) {
        Collection<ServerSurvey> surveys = listSurveys(historyId).values();
        Set<Integer> ledShards = new TreeSet<>();
        surveys.forEach(survey -> ledShards.addAll(survey.getLedShardsList()));
        List<Integer> leaderlessShards = topology.getShardsList().stream()
                .filter(shard -> shard.getStatus() != ShardStatus.SHARD_STATUS_FORMING)
                .map(ShardInfo::getId)
                .filter(shard -> !ledShards.contains(shard))
                .toList();
        if (!leaderlessShards.isEmpty()) {
            return new Progress.Waiting<>("waiting for a leader of the shards " + Progress.formatList(leaderlessShards)
                    + "; nothing was changed yet. Start their servers; `recover` shows what they wait for. If servers are lost"
                    + " for good, begin with " + RecoveryAdvice.formatLostNodesCommand(List.of("NAME,..."))
                    + (silentServers.isEmpty()
                            ? ""
                            : ". No answer from " + Progress.formatList(silentServers) + SILENT_SERVER_REMEDY));
        }
        return new Progress.Done<>(new Result(
                historyId,
                topology,
                surveys.stream()
                        .mapToLong(ServerSurvey::getHistoryNumber)
                        .reduce(topology.getHistoryNumber(), Math::max),
                surveys.stream().mapToInt(ServerSurvey::getChunkCount).reduce(topology.getChunkCount(), Math::max),
                surveys.stream()
                        .mapToInt(ServerSurvey::getClusterVersion)
                        .reduce(topology.getClusterVersion(), Math::max)));
    }

    /** A server of an ancestor history has missed an earlier recovery or restore, and counts for nothing. */
    private Set<Long> listCurrentHistories() {
        Set<Long> ids = new TreeSet<>();
        answers.values().forEach(answer -> ids.add(answer.survey().getHistory().getId()));
        answers.values()
                .forEach(answer ->
                        Histories.listAncestorIds(answer.survey().getHistory()).forEach(ids::remove));
        ids.remove(0L);
        return ids;
    }

    private List<String> listOtherLeaders(Set<Integer> ownLeaders, Topology topology) {
        return answers.values().stream()
                .flatMap(answer -> answer.survey().getCoordinatorLeadersList().stream())
                .filter(leader -> !ownLeaders.contains(leader))
                .distinct()
                .map(leader -> Membership.getNodeName(topology, leader))
                .toList();
    }

    private Map<Integer, ServerSurvey> listSurveys(long historyId) {
        Map<Integer, ServerSurvey> surveys = new TreeMap<>();
        answers.forEach((server, answer) -> surveys.put(server, answer.survey()));
        surveys.values().removeIf(survey -> survey.getHistory().getId() != historyId);
        return surveys;
    }

    private String describeHistory(long historyId) {
        Topology known = Topology.newBuilder().addAllNodes(servers.values()).build();
        return Histories.formatId(historyId) + " is on "
                + Progress.formatList(listSurveys(historyId).keySet().stream()
                        .map(server -> Membership.getNodeName(known, server))
                        .toList());
    }

    private Topology getLatest(long historyId) {
        return latestByHistory.getOrDefault(historyId, Topology.getDefaultInstance());
    }

    private void addServers(List<NodeInfo> nodes) {
        nodes.stream()
                .filter(node -> node.getRole() == NodeRole.NODE_ROLE_SERVER)
                .forEach(node -> servers.putIfAbsent(node.getId(), node));
        addressListener.accept(List.copyOf(servers.values()));
    }
}
