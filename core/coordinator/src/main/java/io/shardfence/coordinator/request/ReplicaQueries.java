package io.shardfence.coordinator.request;

import io.shardfence.coordinator.state.ChunkMap;
import io.shardfence.coordinator.state.ClusterState;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.RoutePages;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.ChunkRange;
import io.shardfence.protocol.wire.RoutePage;
import io.shardfence.protocol.wire.RoutePageQuery;
import org.jspecify.annotations.Nullable;

/** Answers the queries that any replica may serve from its applied state, however stale. */
final class ReplicaQueries {
    /** Bounds the work of one turn, and keeps a page of at most 7 bytes a run on the control lane. */
    private static final int MAX_RUN_COUNT = 8_192;

    private ReplicaQueries() {}

    static AdminReply.Builder answerQuery(AdminRequest request, @Nullable ClusterState state) {
        AdminReply.Builder reply = AdminReply.newBuilder();
        if (state == null) {
            return reply.setError(Outcomes.createRetryable("this coordinator has no state yet"));
        }
        if (request.hasTopology()) {
            return Topologies.isKnown(request, state.getTopology())
                    ? reply
                    : state.membership
                            .getRecentTopologies()
                            .findDeltas(request.getKnownTopologyVersion(), request.getKnownTopologyLeadershipId())
                            .map(reply::setTopologyDeltas)
                            .orElseGet(() -> reply.setTopology(state.getTopology()));
        }
        if (state.recovery.isUnfinished()) {
            return reply.setError(Outcomes.createRetryable(ClusterState.ROLLBACK_REASON));
        }
        ChunkRange chunks = request.getRoutePage().getChunks();
        int chunkCount = state.map.getSpace().chunkCount();
        RoutePage.Builder page =
                RoutePage.newBuilder().setChunkCount(chunkCount).setMapVersion(state.getMapVersion());
        int requestedCount = request.getRoutePage().getChunkCount();
        if (requestedCount != 0 && requestedCount != chunkCount) {
            return reply.setRoutePage(page);
        }
        if (chunks.getEnd() > chunkCount) {
            return reply.setError(Outcomes.createInvalid(
                    "the page ends at chunk " + chunks.getEnd() + ", but there are " + chunkCount + " chunks"));
        }

        addRuns(page, request.getRoutePage(), state.map);
        return reply.setRoutePage(page);
    }

    private static void addRuns(RoutePage.Builder page, RoutePageQuery query, ChunkMap map) {
        boolean isOpenEnded = query.getIsOpenEnded();
        int end = isOpenEnded ? map.getSpace().chunkCount() : query.getChunks().getEnd();
        int maxRunCount = isOpenEnded ? MAX_RUN_COUNT : Integer.MAX_VALUE;
        boolean isDelta = isOpenEnded && query.hasAfterMapVersion();
        for (int start = query.getChunks().getStart(); start < end && page.getOwnersCount() < maxRunCount; ) {
            int changeStart = isDelta ? map.findNextChange(start, query.getAfterMapVersion()) : start;
            int runEnd = changeStart > start ? changeStart : map.findRunEnd(start, end);
            page.addRunLengths(runEnd - start)
                    .addOwners(changeStart > start ? RoutePages.UNCHANGED_OWNER : map.getOwner(start));
            start = runEnd;
        }
    }
}
