package io.shardfence.coordinator.leader;

import io.shardfence.coordinator.state.Copy;
import io.shardfence.protocol.wire.OpenMove;
import java.util.ArrayList;
import java.util.List;

/**
 * Each shard's load: its bytes plus a fixed cost per chunk. A copy in flight may or may not commit, so the load is an
 * interval. A move that reduces the imbalance between a donor's minimum and a recipient's maximum does so in any case.
 */
final class ShardLoads {
    static final long CHUNK_COST_BYTES = 64 << 10;

    private final LeaderContext context;
    private final List<Projection> projections = new ArrayList<>();

    private static final class Projection {
        long outgoingLoad;
        long incomingLoad;
        int singleMoveCount;
        long singleOutgoingLoad;
        long singleIncomingLoad;
    }

    ShardLoads(LeaderContext context) {
        this.context = context;
    }

    long getLoad(int shard) {
        return context.reports().getReport(shard).getByteCount()
                + CHUNK_COST_BYTES * context.state().map.getChunkCount(shard);
    }

    long getMinLoad(int shard) {
        return getLoad(shard) - getProjection(shard).outgoingLoad;
    }

    long getMaxLoad(int shard) {
        return getLoad(shard) + getProjection(shard).incomingLoad;
    }

    /** Returns the shard's proposed moves and its copies, other than those of reshards. */
    int getSingleMoveCount(int shard) {
        return getProjection(shard).singleMoveCount;
    }

    /** Returns the load of those moves and copies that leave the shard. */
    long getSingleOutgoingLoad(int shard) {
        return getProjection(shard).singleOutgoingLoad;
    }

    long getSingleIncomingLoad(int shard) {
        return getProjection(shard).singleIncomingLoad;
    }

    /** Adds a copy to the projection if {@code sign} is 1, and removes it if {@code sign} is -1. */
    void projectCopy(TrackedCopy tracked, int sign) {
        Copy copy = tracked.copy;
        long load = tracked.totalByteCount + CHUNK_COST_BYTES * copy.getChunkCount();
        projectLoad(copy.getDonor(), copy.getRecipient(), sign * load, copy.isReshard() ? 0 : sign);
    }

    void projectProposal(OpenMove open, int sign) {
        projectLoad(open.getDonor(), open.getRecipient(), sign * (open.getByteCount() + CHUNK_COST_BYTES), sign);
    }

    private void projectLoad(int donor, int recipient, long load, int moveCount) {
        getProjection(donor).outgoingLoad += load;
        getProjection(donor).singleMoveCount += moveCount;
        getProjection(recipient).incomingLoad += load;
        getProjection(recipient).singleMoveCount += moveCount;
        if (moveCount != 0) {
            getProjection(donor).singleOutgoingLoad += load;
            getProjection(recipient).singleIncomingLoad += load;
        }
    }

    private Projection getProjection(int shard) {
        while (projections.size() <= shard) {
            projections.add(new Projection());
        }
        return projections.get(shard);
    }
}
