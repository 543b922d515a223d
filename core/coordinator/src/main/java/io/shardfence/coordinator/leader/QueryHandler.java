package io.shardfence.coordinator.leader;

import io.shardfence.coordinator.state.ChunkMap;
import io.shardfence.coordinator.state.ClusterState;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.AuditRecord;
import io.shardfence.protocol.wire.AuditReply;
import io.shardfence.protocol.wire.HistoryQuery;
import io.shardfence.protocol.wire.HistoryReply;
import io.shardfence.protocol.wire.Job;
import io.shardfence.protocol.wire.JobsReply;
import io.shardfence.protocol.wire.MapQuery;
import io.shardfence.protocol.wire.MapReply;
import io.shardfence.protocol.wire.OwnedChunk;
import io.shardfence.protocol.wire.PageQuery;
import io.shardfence.protocol.wire.RulesReply;
import io.shardfence.protocol.wire.TimelineReply;
import java.util.List;
import java.util.Optional;

/** Answers queries from the applied state, once a quorum has confirmed that it is current. */
record QueryHandler(LeaderContext context, StatusQueries status, JobQueries jobs) {
    private static final int DEFAULT_PAGE_SIZE = 1_000;
    /** A page is built within one turn, so it must not delay a stop for long. */
    private static final int MAX_PAGE_SIZE = 10_000;

    AdminReply.Builder answerQuery(AdminRequest request) {
        ClusterState state = context.state();
        AdminReply.Builder reply = AdminReply.newBuilder();
        return switch (request.getKindCase()) {
            case STATUS -> reply.setStatus(status.describeStatus());
            case SHARDS -> reply.setShards(status.describeShards());
            case MOVES -> reply.setMoves(status.describeMoves());
            case JOB -> findJob(request.getJob().getJob());
            case JOBS -> reply.setJobs(listJobs(request.getJobs()));
            case PLAN -> jobs.planJob(request.getPlan());
            case HISTORY -> reply.setHistory(listHistory(request.getHistory()));
            case MAP -> reply.setMap(listChunks(request.getMap()));
            case OUTCOME -> findOutcome(request.getOutcome().getId());
            case AUDIT -> reply.setAudit(listCommands(request.getAudit()));
            case RULES -> reply.setRules(RulesReply.newBuilder().addAllRules(state.placementRules.describeRules()));
            case TIMELINE -> reply.setTimeline(TimelineReply.newBuilder().addAllEvents(state.timeline.getEvents()));
            case COMMAND, STEP_DOWN, ROUTE_PAGE, TOPOLOGY, KIND_NOT_SET ->
                throw new IllegalArgumentException(request.getKindCase() + " is not a query for the leader");
        };
    }

    private AdminReply.Builder findJob(String id) {
        Job job = context.state().findJob(id);
        return job == null
                ? createNotFound("job " + id + " does not exist")
                : AdminReply.newBuilder().setJob(jobs.describeJob(job));
    }

    private AdminReply.Builder findOutcome(String id) {
        AuditRecord record = context.state().findCommand(id);
        return record == null
                ? createNotFound("no command with id " + id + " is recorded")
                : AdminReply.newBuilder().setCommand(context.state().commands.createReply(record, true));
    }

    private JobsReply listJobs(PageQuery query) {
        List<Job> page = context.state().jobs.listJobs(getFirstIndex(query), getPageSize(query.getLimit()));
        JobsReply.Builder reply = JobsReply.newBuilder()
                .addAllJobs(page.stream().map(jobs::describeJob).toList());
        findNextCursor(query, page.size(), context.state().jobs.getCount()).ifPresent(reply::setNext);
        return reply.build();
    }

    private AuditReply listCommands(PageQuery query) {
        List<AuditRecord> page =
                context.state().commands.listRecords(getFirstIndex(query), getPageSize(query.getLimit()));
        AuditReply.Builder reply = AuditReply.newBuilder().addAllCommands(page);
        findNextCursor(query, page.size(), context.state().commands.getCount()).ifPresent(reply::setNext);
        return reply.build();
    }

    private HistoryReply listHistory(HistoryQuery query) {
        long afterVersion = Math.min(query.getAfterVersion(), context.state().getMapVersion());
        return context.state().history.listChanges(afterVersion, query.getCursor(), getPageSize(query.getLimit()));
    }

    private MapReply listChunks(MapQuery query) {
        ChunkMap map = context.state().map;
        ChunkSpace space = map.getSpace();
        int start = space.getChunk(query.getFrom());
        int end = Math.min(space.chunkCount(), start + getPageSize(query.getLimit()));
        MapReply.Builder reply = MapReply.newBuilder().setMapVersion(map.getVersion());
        for (int chunk = start; chunk < end; chunk++) {
            reply.addChunks(OwnedChunk.newBuilder()
                    .setStart(space.getFirstPosition(chunk))
                    .setEnd(space.getLastPosition(chunk))
                    .setOwner(map.getOwner(chunk)));
        }
        return end == space.chunkCount()
                ? reply.build()
                : reply.setNext(space.getFirstPosition(end)).build();
    }

    private static long getFirstIndex(PageQuery query) {
        return query.getCursor().isEmpty() ? 0 : Long.parseLong(query.getCursor());
    }

    private static Optional<String> findNextCursor(PageQuery query, int pageSize, long totalCount) {
        long nextIndex = getFirstIndex(query) + pageSize;
        return nextIndex < totalCount ? Optional.of(Long.toString(nextIndex)) : Optional.empty();
    }

    private static int getPageSize(int limit) {
        return limit == 0 ? DEFAULT_PAGE_SIZE : Math.min(limit, MAX_PAGE_SIZE);
    }

    private static AdminReply.Builder createNotFound(String reason) {
        return AdminReply.newBuilder().setError(Outcomes.createNotFound(reason));
    }
}
