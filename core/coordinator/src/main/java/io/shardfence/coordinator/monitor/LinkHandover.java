package io.shardfence.coordinator.monitor;

import io.shardfence.coordinator.state.CoordinatorProbe;
import io.shardfence.protocol.Groups;
import io.shardfence.protocol.env.Environment;
import io.shardfence.raft.host.RaftHost;
import java.util.Comparator;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Hands leadership to a coordinator that has direct links with clearly more servers. See journal/decisions/partial-partitions.md. */
public final class LinkHandover {
    /** The relay serves a few servers well enough, so a successor must be ahead by this fraction of its own links. */
    private static final int MARGIN_DIVISOR = 10;

    /** Links expire one by one, so coordinators differ for a moment whenever many servers stop or start together. */
    private static final int REQUIRED_CHECK_COUNT = 4;

    /** Bounds the elections that flapping links can cause. The relay carries the work meanwhile. */
    private static final long MIN_HANDOVER_INTERVAL_MS = 60_000;

    private static final Logger LOG = LoggerFactory.getLogger(LinkHandover.class);

    private final Environment env;
    private final NodeLiveness liveness;
    private final RaftHost raftHost;
    private int outnumberedCheckCount;
    private long nextHandoverMs = Long.MIN_VALUE;

    /** The term in which the last handover began. A handover that failed is repeated within it. */
    private long handoverTerm;

    public LinkHandover(Environment env, NodeLiveness liveness, RaftHost raftHost) {
        this.env = env;
        this.liveness = liveness;
        this.raftHost = raftHost;
    }

    /**
     * Runs once per heartbeat interval. {@code ledTerm} is 0 unless this coordinator leads. With {@code hasBacklog}, its links may
     * have lapsed only because it acknowledges late. A successor would have the same load, and that of a new term too.
     */
    public void checkLinks(List<Integer> coordinators, long ledTerm, boolean hasBacklog) {
        int ownCount = getLinkCount(env.nodeId());
        List<Integer> successors = coordinators.stream()
                .filter(node -> getLinkCount(node) - ownCount > getLinkCount(node) / MARGIN_DIVISOR)
                .sorted(Comparator.comparingInt(node -> -getLinkCount(node)))
                .toList();
        outnumberedCheckCount = successors.isEmpty() || hasBacklog ? 0 : outnumberedCheckCount + 1;
        long nowMs = env.scheduler().getNowMs();
        if (ledTerm == 0
                || outnumberedCheckCount < REQUIRED_CHECK_COUNT
                || (nowMs < nextHandoverMs && ledTerm != handoverTerm)) {
            return;
        }
        for (int successor : successors) {
            if (raftHost.transferLeadership(Groups.COORDINATOR, successor)) {
                LOG.warn(
                        "handing over to node {}, which reaches {} servers while this node reaches {}: term={}",
                        successor,
                        getLinkCount(successor),
                        ownCount,
                        ledTerm);
                env.tracer().hitProbe(CoordinatorProbe.CUT_OFF_LEADER_HANDED_OVER);
                handoverTerm = ledTerm;
                nextHandoverMs = nowMs + MIN_HANDOVER_INTERVAL_MS;
                outnumberedCheckCount = 0;
                return;
            }
        }
    }

    private int getLinkCount(int coordinator) {
        return liveness.getRecentHeartbeat(coordinator).getLinkedServerCount();
    }
}
