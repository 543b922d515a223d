package io.shardfence.shard.copy;

import io.shardfence.raft.Replica;
import io.shardfence.shard.copy.CopyRequests.Sent;
import io.shardfence.shard.state.Copy;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Notices that a donor's leader cannot reach the recipient's, and then hands over its leadership or takes a detour. */
final class RecipientLink {
    private static final Logger LOG = LoggerFactory.getLogger(RecipientLink.class);

    /** Above {@link BatchFailures#MAX_COUNT}, so that the stall is reported before a handover restarts both counts. */
    private static final int MAX_FAILED_FETCH_COUNT = BatchFailures.MAX_COUNT + 2;

    private final CopyContext server;
    private final Replica replica;
    private final Copy copy;
    private final SilentLeader silentLeader;

    /** This leader's own files that were refused after a long wait, since the recipient's cursor last advanced. */
    private int failedFetchCount;

    RecipientLink(CopyContext server, Replica replica, Copy copy) {
        this.server = server;
        this.replica = replica;
        this.copy = copy;
        silentLeader = new SilentLeader(server.directory());
    }

    boolean isSilent(int node) {
        return silentLeader.isSilent(node, server.getNowMs());
    }

    void recordFailure(int node) {
        silentLeader.recordFailure(node, server.getNowMs());
    }

    void onCursorAdvanced() {
        failedFetchCount = 0;
    }

    /** A replica of the recipient has named {@code leaderNode} as its leader. */
    void checkHintedLeader(int leaderNode) {
        if (silentLeader.isCutOff(leaderNode, server.getNowMs())) {
            avoidLink(leaderNode);
        }
    }

    /** No follower can confirm that a sole replica still leads. */
    void checkSoleReplica(int node) {
        if (server.directory().getReplicas(copy.getDirective().getRecipient()).size() == 1
                && silentLeader.isCutOff(node, server.getNowMs())) {
            useNextDetour(node);
        }
    }

    /** A refusal that took long means that the recipient could not fetch the file, which another leader's link may allow. */
    void onTableRefused(Sent sent) {
        if (sent.request().getExporterNode() == 0
                && server.getNowMs() - sent.sendTimeMs() >= SilentLeader.MIN_SILENCE_MS
                && ++failedFetchCount >= MAX_FAILED_FETCH_COUNT) {
            failedFetchCount = 0;
            avoidLink(sent.node());
        }
    }

    private void avoidLink(int recipientLeader) {
        if (replica.getVoters().size() > 1) {
            stepDown(recipientLeader);
        } else {
            useNextDetour(recipientLeader);
        }
    }

    private void useNextDetour(int recipientLeader) {
        silentLeader.clearFailures();
        server.transfers()
                .getDetours()
                .selectNextForwarder(
                        recipientLeader,
                        server.directory().listForwarders(server.env().nodeId(), recipientLeader),
                        server.getNowMs());
    }

    private void stepDown(int recipientLeader) {
        LOG.warn(
                "shard={} tries to hand over its leadership, because copy={} cannot reach node={}, which leads shard={}",
                copy.getDirective().getDonor(),
                copy.getId(),
                recipientLeader,
                copy.getDirective().getRecipient());
        silentLeader.clearFailures();
        replica.stepDownSuspendingPreference();
    }
}
