package io.shardfence.shard.node;

import io.shardfence.protocol.Histories;
import io.shardfence.protocol.NodeHistory;
import io.shardfence.protocol.Recoveries;
import io.shardfence.protocol.Verification;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.ClaimRequest;
import io.shardfence.protocol.wire.ClusterHistory;
import io.shardfence.protocol.wire.Directive;
import io.shardfence.protocol.wire.HistoryStatus;
import io.shardfence.protocol.wire.RecoveryMessage;
import io.shardfence.protocol.wire.ServerSurvey;
import io.shardfence.protocol.wire.Topology;
import io.shardfence.raft.context.ShutdownTokens;
import io.shardfence.shard.context.ServerContext;
import io.shardfence.shard.state.HistoryFencing;
import io.shardfence.shard.state.ShardState;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A server's part in {@code recover --coordinators}: it describes itself, follows the child history, and has its shards fenced. It also
 * ends the verification of a server that has missed a restore of volumes, whose child history it cannot follow.
 */
final class RecoveryResponder {
    private static final Logger LOG = LoggerFactory.getLogger(RecoveryResponder.class);

    private final ServerContext server;
    private final HostedShards shards;
    private final NodeHistory history;
    private final Verification verification;
    private final ShutdownTokens tokens;
    private final Map<Integer, Long> heartbeatTimesByLeaderMs = new TreeMap<>();
    private long lastLeaderTimeMs;

    RecoveryResponder(
            ServerContext server,
            HostedShards shards,
            NodeHistory history,
            Verification verification,
            ShutdownTokens tokens) {
        this.server = server;
        this.shards = shards;
        this.history = history;
        this.verification = verification;
        this.tokens = tokens;
        lastLeaderTimeMs = server.getNowMs();
        voidEarlierTokens(history.getHistory());
    }

    void onLeaderHeartbeat(int coordinator) {
        lastLeaderTimeMs = server.getNowMs();
        heartbeatTimesByLeaderMs.put(coordinator, lastLeaderTimeMs);
        verification.setSuperseded(false);
    }

    /**
     * A server that hears a leader stays with it, so that the recovery of a clone cannot take over its original. The peer may be
     * unverified: a sole coordinator that restarts needs the servers of its new history for its election.
     */
    void onHistoryStatus(HistoryStatus status) {
        ClusterHistory child = status.getHistory();
        if (!Histories.listAncestorIds(child).contains(history.getId())
                || server.getNowMs() - lastLeaderTimeMs < Recoveries.LEADER_TIMEOUT_MS) {
            return;
        }
        if (Histories.isRecoveredFrom(child, history.getId())) {
            LOG.warn("following the recovered coordinators: history={}", Histories.formatId(child.getId()));
            voidEarlierTokens(child);
            history.adoptChild(child);
        } else if (status.getVerified() && history.isVerified()) {
            LOG.warn(
                    "a restore of volumes has led to history {}, so this server answers no client until it hears a coordinator leader of its own",
                    Histories.formatId(child.getId()));
            verification.setSuperseded(true);
        }
    }

    void onMessage(int peer, RecoveryMessage message) {
        if (message.hasKnownTopology()) {
            RecoveryMessage.Builder reply =
                    RecoveryMessage.newBuilder().setSurvey(createSurvey(message.getKnownTopology()));
            server.env().network().send(peer, Lane.BULK, Recoveries.createEnvelope(reply));
        } else if (message.hasFence() && message.getFence().getHistoryId() == history.getId()) {
            ShardReplica shard = shards.find(message.getFence().getShard());
            if (shard != null) {
                shard.onHistoryFence(peer, message.getFence());
            }
        } else if (message.hasClaimRequest()) {
            answerClaimRequest(peer, message.getClaimRequest());
        }
    }

    private void answerClaimRequest(int coordinator, ClaimRequest request) {
        ShardReplica shard = shards.find(request.getShard());
        if (shard == null || !shard.getView().leader()) {
            return;
        }
        ShardState state = shard.getState();
        if (request.hasOutdatedMapVersion()
                && request.getOutdatedMapVersion() == state.getMapVersion()
                && !state.doubtsOwnership()) {
            LOG.warn(
                    "shard={} owns chunks that have moved to another shard, as after a start on old disks; it serves nothing until `recover --coordinators`",
                    request.getShard());
            shard.proposeOwnershipCheck();
        }
        RecoveryMessage.Builder reply = RecoveryMessage.newBuilder().setClaim(HistoryFencing.createInventory(state));
        server.env().network().send(coordinator, Lane.BULK, Recoveries.createEnvelope(reply));
    }

    /** The record of the tokens that were used is lost with the coordinators. A token can outlive the start that follows the new ones. */
    private void voidEarlierTokens(ClusterHistory current) {
        if (current.getParentId() != 0 && current.getWindowId() == 0) {
            tokens.requireHistory(current.getId());
        }
    }

    private ServerSurvey.Builder createSurvey(Topology known) {
        heartbeatTimesByLeaderMs
                .values()
                .removeIf(timeMs -> server.getNowMs() - timeMs >= Recoveries.LEADER_TIMEOUT_MS);
        ServerSurvey.Builder survey = ServerSurvey.newBuilder()
                .setHistory(history.getHistory())
                .addAllCoordinatorLeaders(heartbeatTimesByLeaderMs.keySet());
        Topology topology = server.directory().getTopology();
        if (Recoveries.TOPOLOGY_ORDER.compare(topology, known) > 0) {
            survey.setTopology(topology);
        }
        for (ShardReplica replica : shards.getAll()) {
            ShardView view = replica.getView();
            Directive fence = view.state().getFence();
            survey.setHistoryNumber(Math.max(survey.getHistoryNumber(), fence.getHistoryNumber()))
                    .setClusterVersion(Math.max(survey.getClusterVersion(), fence.getClusterVersion()))
                    .setChunkCount(Math.max(survey.getChunkCount(), fence.getChunkCount()));
            if (view.leader()) {
                survey.addLedShards(view.shard());
            }
        }
        return survey;
    }
}
