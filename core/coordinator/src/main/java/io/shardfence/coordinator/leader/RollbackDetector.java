package io.shardfence.coordinator.leader;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.coordinator.context.Proposer;
import io.shardfence.coordinator.state.ClusterState;
import io.shardfence.protocol.wire.CoordinatorAction;
import io.shardfence.protocol.wire.CoordinatorIdentity;
import io.shardfence.protocol.wire.Decision;
import io.shardfence.protocol.wire.MarkRollback;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.ServerHeartbeat;
import io.shardfence.protocol.wire.ShardReport;
import io.shardfence.protocol.wire.Topology;
import io.shardfence.protocol.wire.UpdateTopology;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects that the coordinator group has lost committed entries, as after a restore of volumes or {@code recover
 * --trust-disks}. If they held a {@link Decision} on which a shard or server has acted, going on would reuse copy ids and end
 * the freezes of committed moves, so it logs the rollback. Otherwise it only passes the lost terms and topology versions.
 *
 * <p>Only members are evidence. A server that joined after the snapshots of a restore of volumes is ignored,
 * and such a coordinator is discarded.
 *
 * <p>A deposed leader also sees later decisions and terms, but can neither commit a proposal nor confirm a read after that.
 */
final class RollbackDetector {
    private static final Logger LOG = LoggerFactory.getLogger(RollbackDetector.class);

    private final LeaderContext context;
    private final Proposer proposer;
    private boolean isMarking;
    private boolean isDiscarding;
    private boolean isPassingTerm;
    private boolean isPassingVersion;

    RollbackDetector(LeaderContext context, Proposer proposer) {
        this.context = context;
        this.proposer = proposer;
    }

    /** Returns whether a rollback is proposed, but not applied yet. */
    boolean isMarking() {
        return isMarking;
    }

    void onReport(ShardReport report) {
        if (isMarking || context.state().isRolledBack()) {
            return;
        }
        if (!context.state().decisions.contains(report.getDecision())) {
            markRollback(MarkRollback.newBuilder().setShard(report.getShard()).setDecision(report.getDecision()));
        } else if (report.getTerm() > context.term() || context.repeatsTerm(report)) {
            passTerm(report.getTerm());
        }
    }

    void onHeartbeat(int node, ServerHeartbeat heartbeat) {
        if (isMarking || context.state().isRolledBack()) {
            return;
        }
        if (context.state().isUnknownNode(node)) {
            return;
        }
        Topology topology = context.state().getTopology();
        Decision decision = heartbeat.getPlacementDecision();
        NodeInfo info = context.state().membership.findNode(node);
        boolean isServer = info == null || info.getRole() != NodeRole.NODE_ROLE_COORDINATOR;
        boolean isOfParentHistory = heartbeat.getHistoryNumber() < topology.getHistoryNumber();
        if (isServer && !isOfParentHistory && context.state().lacksPlacementDecision(decision)) {
            markRollback(MarkRollback.newBuilder().setServer(node).setDecision(decision));
        } else if (!isOfParentHistory && context.state().membership.isLostPlacement(heartbeat.getLegacyPlacement())) {
            markRollback(MarkRollback.newBuilder().setServer(node));
        } else if (heartbeat.getTopologyVersion() > topology.getVersion()
                || (isServer
                        && heartbeat.getTopologyVersion() == topology.getVersion()
                        && heartbeat.getTopologyLeadershipId() != topology.getLeadershipId())) {
            passTopologyVersion(heartbeat.getTopologyVersion());
        }
    }

    void discardCoordinators(List<CoordinatorIdentity> reported) {
        List<CoordinatorIdentity> unmatched = reported.stream()
                .filter(context.state().discardedCoordinators::isUnmatched)
                .toList();
        if (unmatched.isEmpty() || isDiscarding) {
            return;
        }
        isDiscarding = true;
        proposer.submitAction(
                CoordinatorAction.newBuilder().setRecordTime(true).addAllUnmatchedCoordinators(unmatched), result -> {
                    isDiscarding = false;
                    unmatched.stream()
                            .filter(context.state().discardedCoordinators::contains)
                            .forEach(coordinator -> LOG.warn(
                                    "refusing coordinator={} until its directory is emptied, because its addition is not in the log: it"
                                            + " joined after the snapshots of a restore of volumes, or the coordinators have lost entries",
                                    coordinator.getNode()));
                });
    }

    private void markRollback(MarkRollback.Builder mark) {
        isMarking = true;
        proposer.submitAction(CoordinatorAction.newBuilder().setMarkRollback(mark), result -> {
            isMarking = false;
            if (context.state().isRolledBack()) {
                LOG.error(
                        "{}: term={} {} lost_index={}",
                        ClusterState.ROLLBACK_REASON,
                        context.term(),
                        mark.getServer() != 0 ? "server=" + mark.getServer() : "shard=" + mark.getShard(),
                        mark.getDecision().getIndex());
            }
        });
    }

    /** The shard takes only the lists of a term above its fence. */
    private void passTerm(long term) {
        if (isPassingTerm) {
            return;
        }
        isPassingTerm = true;
        context.replica()
                .confirmRead(confirmed -> context.env().scheduler().schedule(0, () -> {
                    isPassingTerm = false;
                    if (confirmed && context.replica().getTerm() == context.term()) {
                        LOG.info("passing a term that a rollback has lost: term={} lost_term={}", context.term(), term);
                        context.replica().campaignAboveTerm(term);
                    }
                }));
    }

    /** The node takes only a topology above its own. */
    private void passTopologyVersion(long version) {
        if (!isPassingVersion) {
            isPassingVersion = true;
            UpdateTopology.Builder update = UpdateTopology.newBuilder()
                    .setExpectedVersion(context.state().getTopology().getVersion())
                    .setLostVersion(version);
            proposer.submitAction(
                    CoordinatorAction.newBuilder().setUpdateTopology(update), result -> isPassingVersion = false);
        }
    }
}
