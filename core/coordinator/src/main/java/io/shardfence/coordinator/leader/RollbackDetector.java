package io.shardfence.coordinator.leader;

import io.shardfence.coordinator.state.ClusterState;
import io.shardfence.protocol.wire.CoordinatorAction;
import io.shardfence.protocol.wire.MarkRollback;
import io.shardfence.protocol.wire.ShardReport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects that the coordinator group has lost committed entries, as it can after {@code recover --trust-disks}. Going on
 * from such a state would reuse copy ids and end the freezes of committed moves.
 */
final class RollbackDetector {
    private static final Logger LOG = LoggerFactory.getLogger(RollbackDetector.class);

    private final LeaderContext context;
    private final Proposer proposer;
    private final DirectiveSender directives;
    private boolean proposed;

    RollbackDetector(LeaderContext context, Proposer proposer, DirectiveSender directives) {
        this.context = context;
        this.proposer = proposer;
        this.directives = directives;
    }

    /** A deposed leader also sees fences of higher terms, but can commit nothing that it proposes after that. */
    void onReport(ShardReport report) {
        if (proposed || !isAheadOfLog(report)) {
            return;
        }
        proposed = true;
        MarkRollback.Builder mark = MarkRollback.newBuilder().setShard(report.getShard());
        proposer.submitAction(
                CoordinatorAction.newBuilder().setMarkRollback(mark),
                result -> LOG.error(
                        "{}: term={} inherited_action_count={} shard={} fence_term={} fence_action_count={}",
                        ClusterState.ROLLBACK_REASON,
                        context.term(),
                        context.inheritedActionCount(),
                        report.getShard(),
                        report.getTerm(),
                        report.getActionCount()));
    }

    private boolean isAheadOfLog(ShardReport report) {
        if (report.getTerm() == context.term()) {
            return report.getInheritedActionCount() != context.inheritedActionCount()
                    || report.getSequence() > directives.getSequence(report.getShard())
                    || report.getActionCount() > context.state().getActionCount();
        }
        return report.getTerm() > context.term() || report.getActionCount() > context.inheritedActionCount();
    }
}
