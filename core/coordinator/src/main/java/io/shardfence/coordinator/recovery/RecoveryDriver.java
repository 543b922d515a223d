package io.shardfence.coordinator.recovery;

import io.shardfence.coordinator.context.ClusterClock;
import io.shardfence.coordinator.context.Proposer;
import io.shardfence.coordinator.state.ClusterState;
import io.shardfence.coordinator.state.CoordinatorRules;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.Restores;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.env.VersionRange;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.BeginRecovery;
import io.shardfence.protocol.wire.ClusterSpec;
import io.shardfence.protocol.wire.CoordinatorAction;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.RecoverCoordinatorsReply;
import io.shardfence.protocol.wire.RecoverCoordinatorsRequest;
import io.shardfence.protocol.wire.RecoveryMessage;
import io.shardfence.protocol.wire.RecoveryStep;
import io.shardfence.protocol.wire.Topology;
import io.shardfence.raft.Replica;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@code recover --coordinators} on the Raft leader of one term, which may have no state yet. The survey runs only while an
 * operator asks. Once the beginning is logged, every leader continues by itself. See docs/operating/coordinator-recovery.md.
 */
public final class RecoveryDriver {
    /** A survey that no request has continued for this long would decide on outdated timeouts. */
    private static final long SURVEY_IDLE_TIMEOUT_MS = 5_000;

    private final Host host;
    private final Replica replica;
    private final Supplier<@Nullable ClusterState> appliedState;
    private final RecentLeaders recentLeaders;
    private final long term;
    private @Nullable Survey survey;
    private @Nullable MapRebuilder rebuilder;
    private @Nullable ClaimMonitor claimMonitor;
    private long lastRequestTimeMs;
    private long proposedHistoryId;

    /** {@code addressListener} receives servers that the coordinator's own topology may lack. */
    public record Host(
            Environment env,
            CoordinatorRules rules,
            ClusterSpec clusterFile,
            Consumer<List<NodeInfo>> addressListener,
            Supplier<List<Long>> founderDiskIds) {}

    public RecoveryDriver(
            Host host, Replica replica, Supplier<@Nullable ClusterState> appliedState, RecentLeaders recentLeaders) {
        this.host = host;
        this.replica = replica;
        this.appliedState = appliedState;
        this.recentLeaders = recentLeaders;
        term = replica.getTerm();
    }

    public long getTerm() {
        return term;
    }

    /**
     * Advances the recovery for an operator's request, and returns its result, a refusal, or a retryable error that says what it waits for.
     * {@code unconfirmedShards} have not accepted a directive of this leadership, and with {@code awaitsServers} a heartbeat may yet show a rollback.
     */
    public AdminReply.Builder pollRequest(
            RecoverCoordinatorsRequest request, List<Integer> unconfirmedShards, boolean awaitsServers) {
        ClusterState state = appliedState.get();
        if (state != null && !state.isRolledBack()) {
            return describeResult(state, unconfirmedShards, awaitsServers);
        }
        MapRebuilder current = findRebuilder();
        if (current != null && !current.isOutdated()) {
            return describeProgress(current.pollRequest(request.getAcceptDataLoss()));
        }
        if (proposedHistoryId != 0 && (current == null || current.getHistoryId() != proposedHistoryId)) {
            return createWaitReply("logging the new history");
        }
        return describeProgress(advanceSurvey(state, request.getCaller()));
    }

    public void onTick() {
        MapRebuilder current = findRebuilder();
        if (current != null) {
            current.advance();
        }
        ClusterState state = appliedState.get();
        if (current == null
                && state != null
                && state.isRolledBack()
                && Topologies.getClusterVersion(state.getTopology()) >= VersionRange.VERSION_9) {
            claimMonitor = claimMonitor == null ? new ClaimMonitor(host.env()) : claimMonitor;
            claimMonitor.onTick(state.getTopology());
        } else {
            claimMonitor = null;
        }
    }

    public void onMessage(int peer, RecoveryMessage message) {
        if (message.hasSurvey() && survey != null) {
            survey.onAnswer(peer, message.getSurvey());
        } else if (message.hasInventory() && rebuilder != null) {
            rebuilder.onInventory(message.getInventory());
        } else if (message.hasClaim() && claimMonitor != null) {
            claimMonitor.onClaim(message.getClaim());
        }
    }

    private Progress<?> advanceSurvey(@Nullable ClusterState state, String caller) {
        Environment env = host.env();
        Topology own = state == null ? host.clusterFile().getTopology() : state.getTopology();
        if (survey == null || env.scheduler().getNowMs() - lastRequestTimeMs > SURVEY_IDLE_TIMEOUT_MS) {
            List<NodeInfo> nodes = Stream.of(host.clusterFile().getTopology(), own)
                    .flatMap(topology -> topology.getNodesList().stream())
                    .toList();
            survey = new Survey(env, nodes, host.addressListener());
        }
        lastRequestTimeMs = env.scheduler().getNowMs();
        // A group without a state sends no heartbeats, so every leader that the servers hear is of another group.
        Progress<Survey.Result> surveyed = survey.advance(state == null ? Set.of() : recentLeaders.listNodes());
        if (!(surveyed instanceof Progress.Done<Survey.Result> done)) {
            return surveyed;
        }
        Progress<BeginRecovery.Builder> planned =
                RecoveredTopology.planRecovery(done.result(), host.clusterFile(), own, env.random());
        if (planned instanceof Progress.Done<BeginRecovery.Builder> begin) {
            long historyId = begin.result().getHistory().getId();
            begin.result()
                    .getHistoryBuilder()
                    .addAllFounderDiskIds(host.founderDiskIds().get());
            if (proposeStep(RecoveryStep.newBuilder()
                    .setHistoryId(historyId)
                    .setBegin(begin.result().setCaller(caller)))) {
                proposedHistoryId = historyId;
                survey = null;
            }
        }
        return planned;
    }

    private @Nullable MapRebuilder findRebuilder() {
        ClusterState state = appliedState.get();
        if (state == null || !state.recovery.isUnfinished()) {
            rebuilder = null;
        } else if (rebuilder == null
                || rebuilder.getHistoryId() != state.getTopology().getHistoryId()) {
            rebuilder = new MapRebuilder(host.env(), state.getTopology(), state.arrivals, this::proposeStep);
        }
        return rebuilder;
    }

    private boolean proposeStep(RecoveryStep.Builder step) {
        ClusterState state = appliedState.get();
        ClusterClock clock = new ClusterClock(
                host.env().scheduler(), host.rules(), replica, () -> state == null ? 0 : state.getTimeUs());
        CoordinatorAction action =
                CoordinatorAction.newBuilder().setRecoveryStep(step).build();
        return replica.getTerm() == term && replica.propose(Proposer.encodeEntry(clock, List.of(action)), null);
    }

    /** Outdated coordinators learn of their rollback only from a report, so no answer precedes that of every shard. */
    private AdminReply.Builder describeResult(
            ClusterState state, List<Integer> unconfirmedShards, boolean awaitsServers) {
        proposedHistoryId = 0;
        RecoverCoordinatorsReply result = state.recovery.getRecord().getResult();
        if (!unconfirmedShards.isEmpty()) {
            return createWaitReply("waiting for the shards " + Progress.formatList(unconfirmedShards)
                    + " to accept or refuse the coordinators");
        } else if (awaitsServers) {
            return createWaitReply("waiting for the servers to report their topologies");
        }
        if (!state.recovery.getRecord().hasResult()) {
            return createRefusal("every shard accepts these coordinators, so there is nothing to recover");
        }
        if (state.holds.isDraining(result.getStopId())) {
            return createWaitReply("waiting for shards to apply the completed moves");
        }
        return AdminReply.newBuilder()
                .setRecoverCoordinators(result.toBuilder()
                        .setHeld(state.holds.hasHold(result.getStopId()))
                        .setRestoreUnfinished(Restores.isUnfinished(state.restores.getRecord())));
    }

    private static AdminReply.Builder describeProgress(Progress<?> progress) {
        if (progress instanceof Progress.Refused<?> refused) {
            return createRefusal(refused.reason());
        }
        return createWaitReply(
                progress instanceof Progress.Waiting<?> waiting ? waiting.reason() : "logging the new history");
    }

    private static AdminReply.Builder createWaitReply(String reason) {
        return AdminReply.newBuilder().setError(Outcomes.createRetryable(reason));
    }

    private static AdminReply.Builder createRefusal(String reason) {
        return AdminReply.newBuilder().setError(Outcomes.createRejected(reason));
    }
}
