package io.shardfence.coordinator.request;

import io.shardfence.coordinator.state.ClusterState;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.ChunkRange;
import io.shardfence.protocol.wire.RoutePage;
import org.jspecify.annotations.Nullable;

/** Answers the queries that any replica may serve from its applied state, however stale. */
final class ReplicaQueries {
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

        state.map.forEachRun(
                chunks.getStart(),
                chunks.getEnd(),
                (start, end, owner) -> page.addRunLengths(end - start).addOwners(owner));
        return reply.setRoutePage(page);
    }
}
