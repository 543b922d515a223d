package io.shardfence.coordinator.query;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.coordinator.context.QueryTask;
import io.shardfence.coordinator.move.ShardLoads;
import io.shardfence.coordinator.placement.NodePlanTask;
import io.shardfence.coordinator.state.ChunkMap;
import io.shardfence.coordinator.state.ClusterState;
import io.shardfence.coordinator.state.OrderedRecords;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.Users;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.AuditRecord;
import io.shardfence.protocol.wire.AuditReply;
import io.shardfence.protocol.wire.HistoryQuery;
import io.shardfence.protocol.wire.Job;
import io.shardfence.protocol.wire.JobState;
import io.shardfence.protocol.wire.JobsReply;
import io.shardfence.protocol.wire.MapQuery;
import io.shardfence.protocol.wire.MapReply;
import io.shardfence.protocol.wire.OwnedChunk;
import io.shardfence.protocol.wire.RulesReply;
import io.shardfence.protocol.wire.TimelineReply;
import io.shardfence.protocol.wire.UserTable;
import io.shardfence.protocol.wire.UsersReply;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Answers queries from the applied state, once a quorum has confirmed that it is current. */
public final class QueryHandler {
    private static final int DEFAULT_PAGE_SIZE = 1_000;
    private static final int MAX_PAGE_SIZE = 10_000;

    /** Each audit or job record costs a read of the store, while thousands of changes share one. */
    private static final int RECORDS_PER_STEP = 64;

    private static final int CHANGES_PER_STEP = 1_024;

    private final LeaderContext context;
    private final StatusQueries status;
    private final JobQueries jobs;
    private final ShardLoads loads;
    private final SharedQuery sharedStatus;
    private final SharedQuery sharedShards;

    public QueryHandler(LeaderContext context, StatusQueries status, JobQueries jobs, ShardLoads loads) {
        this.context = context;
        this.status = status;
        this.jobs = jobs;
        this.loads = loads;
        sharedStatus = new SharedQuery(status::createStatusTask);
        sharedShards = new SharedQuery(status::createShardsTask);
    }

    public QueryTask createTask(AdminRequest request) {
        ClusterState state = context.state();
        AdminReply.Builder reply = AdminReply.newBuilder();
        return switch (request.getKindCase()) {
            case STATUS ->
                request.getStatus().getBrief()
                        ? () -> reply.setStatus(status.describeBriefStatus())
                        : sharedStatus.joinNextRun();
            case SHARDS -> sharedShards.joinNextRun();
            case UPGRADE -> () -> reply.setUpgrade(new UpgradeQueries(context).describeUpgrade());
            case MOVES -> status.listMoves(request.getMoves());
            case JOB -> () -> findJob(request.getJob().getJob());
            case JOBS ->
                listRecords(request.getJobs().getCursor(), request.getJobs().getLimit(), this::listJobs);
            case PLAN -> () -> jobs.planJob(request.getPlan());
            case NODE_PLAN -> new NodePlanTask(context, loads, jobs.removals(), request.getNodePlan());
            case TOP_CHUNKS ->
                () -> reply.setTopChunks(new ChunkQueries(context).listTopChunks(request.getTopChunks()));
            case HISTORY -> listHistory(request.getHistory());
            case MAP ->
                () -> state.recovery.isUnfinished()
                        ? createRollbackError()
                        : reply.setMap(listChunks(request.getMap()));
            case AUDIT ->
                new AuditFilter(
                        request.getAudit(),
                        listRecords(
                                request.getAudit().getCursor(),
                                request.getAudit().getLimit(),
                                this::listCommands));
            case USERS -> () -> reply.setUsers(listUsers(state.getTopology().getUserTable()));
            case RULES ->
                () -> reply.setRules(RulesReply.newBuilder().addAllRules(state.placementRules.describeRules()));
            case TIMELINE ->
                () -> reply.setTimeline(TimelineReply.newBuilder().addAllEvents(state.timeline.getEvents()));
            case TOPOLOGY -> () -> reply.setTopology(state.getTopology()).setMapVersion(state.getMapVersion());
            case COMMAND,
                    OUTCOME,
                    STEP_DOWN,
                    RECOVER_COORDINATORS,
                    ROUTE_PAGE,
                    CLUSTER_HEALTH,
                    CAN_RESTART,
                    CAN_RESTART_DOMAIN,
                    KIND_NOT_SET ->
                throw new IllegalArgumentException(request.getKindCase() + " is not a query of the leader's state");
        };
    }

    private static UsersReply.Builder listUsers(UserTable table) {
        return UsersReply.newBuilder()
                .addAllUsers(
                        Users.listUsers(table).stream().map(Users::omitHashes).toList())
                .addAllRetiredFiles(table.getRetiredFilesList());
    }

    private AdminReply.Builder findJob(String id) {
        Job job = context.state().findJob(context.state().operationIds.resolveJobId(id));
        if (mayBeOutdated(job)) {
            return createRollbackError();
        }
        return job == null
                ? createNotFound("job " + id + " does not exist")
                : AdminReply.newBuilder().setJob(jobs.describeJob(job));
    }

    /** The entries that a rollback has lost may have begun or ended the job. */
    private boolean mayBeOutdated(@Nullable Job job) {
        return context.state().isRolledBack() && (job == null || job.getState() == JobState.JOB_STATE_RUNNING);
    }

    private static AdminReply.Builder createRollbackError() {
        return AdminReply.newBuilder().setError(Outcomes.createRetryable(ClusterState.ROLLBACK_REASON));
    }

    private static QueryTask listRecords(
            String cursor, int limit, BiFunction<String, Integer, AdminReply.Builder> partReader) {
        return new PageBuilder(cursor, getPageSize(limit), RECORDS_PER_STEP, partReader);
    }

    private AdminReply.Builder listJobs(String cursor, int limit) {
        OrderedRecords.Page<Job> page = context.state().jobs.listJobs(getFirstIndex(cursor), limit);
        List<Job> part = page.records();
        if (part.stream().anyMatch(this::mayBeOutdated)) {
            return createRollbackError();
        }
        JobsReply.Builder reply = JobsReply.newBuilder()
                .addAllJobs(part.stream().map(jobs::describeJob).toList());
        page.nextIndex().ifPresent(index -> reply.setNext(Long.toString(index)));
        return AdminReply.newBuilder().setJobs(reply);
    }

    private AdminReply.Builder listCommands(String cursor, int limit) {
        OrderedRecords.Page<AuditRecord> page = context.state().commands.listRecords(getFirstIndex(cursor), limit);
        AuditReply.Builder reply = AuditReply.newBuilder().addAllCommands(page.records());
        page.nextIndex().ifPresent(index -> reply.setNext(Long.toString(index)));
        return AdminReply.newBuilder().setAudit(reply);
    }

    private QueryTask listHistory(HistoryQuery query) {
        long afterVersion = Math.min(query.getAfterVersion(), context.state().getMapVersion());
        return new PageBuilder(
                query.getCursor(),
                getPageSize(query.getLimit()),
                CHANGES_PER_STEP,
                (cursor, limit) -> AdminReply.newBuilder()
                        .setHistory(context.state().history.listChanges(afterVersion, cursor, limit)));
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

    private static long getFirstIndex(String cursor) {
        return cursor.isEmpty() ? 0 : Long.parseLong(cursor);
    }

    private static int getPageSize(int limit) {
        return limit == 0 ? DEFAULT_PAGE_SIZE : Math.min(limit, MAX_PAGE_SIZE);
    }

    private static AdminReply.Builder createNotFound(String reason) {
        return AdminReply.newBuilder().setError(Outcomes.createNotFound(reason));
    }
}
