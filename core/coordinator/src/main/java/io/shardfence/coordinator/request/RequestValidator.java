package io.shardfence.coordinator.request;

import io.shardfence.coordinator.state.OwnershipHistory;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.RoutePages;
import io.shardfence.protocol.UnknownFields;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.AuditQuery;
import io.shardfence.protocol.wire.ChunkRange;
import io.shardfence.protocol.wire.HistoryQuery;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Checks a request before it is queued, so that bad input is never forwarded or logged. */
final class RequestValidator {
    private static final Pattern INDEX_CURSOR = Pattern.compile("\\d{0,18}");
    private static final String CURSOR_SYNTAX = "the value of next in an earlier reply";

    private RequestValidator() {}

    /** Returns the reason why {@code request} is invalid, or null. */
    static @Nullable String findProblem(AdminRequest request) {
        Problems problems = new Problems();
        CommandValidator commands = new CommandValidator(problems);
        problems.checkRange("timeout_ms", request.getTimeoutMs(), 0, Long.MAX_VALUE);
        switch (request.getKindCase()) {
            case COMMAND -> commands.checkCommand(request.getCommand());
            case PLAN -> {
                problems.checkCondition(
                        request.getPlan().hasReshard() || request.getPlan().hasDrain(),
                        "only a reshard or a drain has a plan");
                commands.checkArguments(request.getPlan());
            }
            case NODE_PLAN -> commands.checkNodeChange(request.getNodePlan());
            case TOP_CHUNKS -> checkLimit(problems, request.getTopChunks().getLimit());
            case JOB -> commands.checkName("job", request.getJob().getJob());
            case OUTCOME -> commands.checkName("id", request.getOutcome().getId());
            case JOBS ->
                checkPage(
                        problems,
                        request.getJobs().getCursor(),
                        request.getJobs().getLimit());
            case AUDIT -> {
                AuditQuery audit = request.getAudit();
                checkPage(problems, audit.getCursor(), audit.getLimit());
                problems.checkCondition(
                        !audit.hasUntilUs() || audit.getSinceUs() <= audit.getUntilUs(),
                        "since_us must not be after until_us");
            }
            case HISTORY -> checkHistory(problems, request.getHistory());
            case MOVES -> checkLimit(problems, request.getMoves().getLimit());
            case CAN_RESTART ->
                commands.checkName("node", request.getCanRestart().getNode());
            case CAN_RESTART_DOMAIN ->
                commands.checkDomain(
                        request.getCanRestartDomain().getZone(),
                        request.getCanRestartDomain().getHost());
            case MAP -> checkLimit(problems, request.getMap().getLimit());
            case ROUTE_PAGE -> checkRoutePage(problems, request.getRoutePage().getChunks());
            case KIND_NOT_SET -> problems.checkCondition(false, "the request has no kind that this version knows");
            case STEP_DOWN -> commands.checkText("caller", request.getStepDown().getCaller());
            case STATUS, UPGRADE, USERS, SHARDS, CLUSTER_HEALTH, RULES, TIMELINE, TOPOLOGY -> {}
            case RECOVER_COORDINATORS ->
                commands.checkText("caller", request.getRecoverCoordinators().getCaller());
        }
        String unknownField = UnknownFields.findField(request);
        problems.checkCondition(
                unknownField == null, "the request has " + unknownField + ", which this version does not know");
        return problems.getFirst();
    }

    private static void checkPage(Problems problems, String cursor, int limit) {
        problems.checkSyntax(INDEX_CURSOR.matcher(cursor).matches(), "cursor", cursor, CURSOR_SYNTAX);
        checkLimit(problems, limit);
    }

    private static void checkHistory(Problems problems, HistoryQuery query) {
        problems.checkRange("after_version", query.getAfterVersion(), 0, Long.MAX_VALUE);
        problems.checkSyntax(
                OwnershipHistory.isValidCursor(query.getCursor()), "cursor", query.getCursor(), CURSOR_SYNTAX);
        checkLimit(problems, query.getLimit());
    }

    private static void checkRoutePage(Problems problems, ChunkRange chunks) {
        problems.checkRange("the first chunk", chunks.getStart(), 0, Limits.MAX_CHUNK_COUNT - 1);
        problems.checkRange(
                "the number of chunks", (long) chunks.getEnd() - chunks.getStart(), 1, RoutePages.MAX_CHUNK_COUNT);
    }

    private static void checkLimit(Problems problems, int limit) {
        problems.checkRange("limit", limit, 0, Long.MAX_VALUE);
    }
}
