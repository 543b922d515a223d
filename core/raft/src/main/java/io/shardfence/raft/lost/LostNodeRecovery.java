package io.shardfence.raft.lost;

import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.LostNodesMessage;
import io.shardfence.protocol.wire.LostNodesReply;
import io.shardfence.protocol.wire.LostNodesRequest;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.SurvivingReplica;
import io.shardfence.protocol.wire.SurvivorReport;
import io.shardfence.protocol.wire.SurvivorSurvey;
import io.shardfence.protocol.wire.Topology;
import io.shardfence.raft.host.RaftHost;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** One node's part in {@code recover --lost-nodes}: it answers surveys, executes orders, and runs the requests that reach this node. */
public final class LostNodeRecovery {
    private static final long RESEND_INTERVAL_MS = 250;
    private static final long SURVEY_TIMEOUT_MS = 2_000;

    private final Environment env;
    private final RaftHost raftHost;
    private final BooleanSupplier isParked;
    private final Supplier<Topology> topology;
    private final Consumer<SurvivingReplica.Builder> describeState;
    private final Consumer<List<Integer>> abandonShards;
    private final Map<Long, SurveyResult> resultsBySurvey = new TreeMap<>();

    /** Sends a request to the coordinators, and calls back once, with a retryable reply after a few seconds. */
    public interface AdminSender {
        void sendRequest(AdminRequest request, Consumer<AdminReply> callback);
    }

    /** Exactly one of its methods runs, once. */
    public interface Listener {
        void onReply(LostNodesReply reply);

        /** The request has changed nothing. */
        void onRefusal(Outcome outcome);
    }

    /** {@code describeState} adds what only the state machine of a replica knows. {@code abandonShards} gets the shards without a survivor. */
    public LostNodeRecovery(
            Environment env,
            RaftHost raftHost,
            BooleanSupplier isParked,
            Supplier<Topology> topology,
            Consumer<SurvivingReplica.Builder> describeState,
            Consumer<List<Integer>> abandonShards) {
        this.abandonShards = abandonShards;
        this.describeState = describeState;
        this.env = env;
        this.raftHost = raftHost;
        this.isParked = isParked;
        this.topology = topology;
    }

    /** Begins no round after {@code request.timeout_ms}. */
    public void runRequest(LostNodesRequest request, AdminSender admin, Listener listener) {
        Set<Integer> lostNodes = new TreeSet<>(topology.get().getLostNodesList());
        for (String name : request.getNodesList()) {
            Optional<NodeInfo> node = topology.get().getNodesList().stream()
                    .filter(candidate -> candidate.getName().equals(name))
                    .findFirst();
            if (node.isEmpty()) {
                listener.onRefusal(Outcomes.createNotFound("the cluster has no node " + name));
                return;
            }
            lostNodes.add(node.orElseThrow().getId());
        }
        new RecoveryRun(env, this, request, lostNodes, admin, listener).startRound();
    }

    public void onMessage(int peer, LostNodesMessage message) {
        if (peer <= 0) {
            return;
        }
        SurveyResult result = resultsBySurvey.get(message.getSurveyId());
        switch (message.getBodyCase()) {
            case SURVEY -> sendMessage(peer, answerSurvey(message.getSurvey()).setSurveyId(message.getSurveyId()));
            case REPORT -> {
                if (result != null) {
                    result.reports().put(peer, message.getReport());
                }
            }
            case IS_PARKED -> {
                if (result != null) {
                    result.parkedNodes().add(peer);
                }
            }
            case ORDER -> raftHost.continueGroup(message.getOrder());
            case ABANDONED_SHARDS ->
                abandonShards.accept(message.getAbandonedShards().getShardsList());
            case BODY_NOT_SET -> {}
        }
    }

    /** A parked node sends no report, which its receiver would take for that of a node without replicas. */
    private LostNodesMessage.Builder answerSurvey(SurvivorSurvey survey) {
        if (isParked.getAsBoolean()) {
            return LostNodesMessage.newBuilder().setIsParked(true);
        }
        SurvivorReport.Builder report = raftHost.describeSurvivors(survey.getLostNodesList())
                .setTopologyVersion(topology.get().getVersion());
        report.getReplicasBuilderList().forEach(describeState);
        return LostNodesMessage.newBuilder().setReport(report);
    }

    void sendMessage(int node, LostNodesMessage.Builder message) {
        if (node == env.nodeId()) {
            onMessage(node, message.build());
        } else {
            env.network()
                    .send(
                            node,
                            Lane.CONTROL,
                            Envelope.newBuilder().setLostNodes(message).build());
        }
    }

    /** With {@code asksLostNodes} it lasts until its timeout, in which a lost node that still runs would answer. */
    void runSurvey(Set<Integer> lostNodes, boolean asksLostNodes, Consumer<SurveyResult> callback) {
        long id = env.random().nextLong();
        SurveyResult result = new SurveyResult(topology.get(), lostNodes, new TreeMap<>(), new TreeSet<>());
        resultsBySurvey.put(id, result);
        continueSurvey(id, result, asksLostNodes, env.scheduler().getNowMs() + SURVEY_TIMEOUT_MS, callback);
    }

    private void continueSurvey(
            long id, SurveyResult result, boolean asksLostNodes, long deadlineMs, Consumer<SurveyResult> callback) {
        List<Integer> missingNodes = result.topology().getNodesList().stream()
                .map(NodeInfo::getId)
                .filter(node -> !result.hasAnswered(node)
                        && (asksLostNodes || !result.lostNodes().contains(node)))
                .toList();
        if (missingNodes.isEmpty() || env.scheduler().getNowMs() >= deadlineMs) {
            resultsBySurvey.remove(id);
            callback.accept(result);
            return;
        }
        LostNodesMessage.Builder message = LostNodesMessage.newBuilder().setSurveyId(id);
        message.getSurveyBuilder().addAllLostNodes(result.lostNodes());
        missingNodes.forEach(node -> sendMessage(node, message));
        env.scheduler()
                .schedule(RESEND_INTERVAL_MS, () -> continueSurvey(id, result, asksLostNodes, deadlineMs, callback));
    }
}
