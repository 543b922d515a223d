package io.shardfence.protocol;

import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.CheckReply;
import java.util.Optional;

/** Classifies the coordinator's queries by cost, for the limits of each layer that they pass. */
public final class Queries {
    private static final int MAX_SMALL_PAGE_SIZE = 100;

    private Queries() {}

    /** Returns whether the work or the reply may be large, so that only a few such queries may run at once. */
    public static boolean isLarge(AdminRequest request) {
        return switch (request.getKindCase()) {
            case AUDIT -> isLargePage(request.getAudit().getLimit());
            case JOBS -> isLargePage(request.getJobs().getLimit());
            case HISTORY -> isLargePage(request.getHistory().getLimit());
            case MAP -> isLargePage(request.getMap().getLimit());
            case MOVES -> isLargePage(request.getMoves().getLimit());
            case PLAN, NODE_PLAN, TOP_CHUNKS -> true;
            default -> false;
        };
    }

    /** Returns whether the reply waits for a probe of every group. */
    public static boolean isCheck(AdminRequest request) {
        return request.hasClusterHealth() || isRestartCheck(request);
    }

    public static boolean isRestartCheck(AdminRequest request) {
        return request.hasCanRestart() || request.hasCanRestartDomain();
    }

    /** Returns the result of any kind of check, or nothing if {@code reply} has another kind. */
    public static Optional<CheckReply> findCheck(AdminReply reply) {
        return switch (reply.getKindCase()) {
            case CLUSTER_HEALTH -> Optional.of(reply.getClusterHealth());
            case CAN_RESTART -> Optional.of(reply.getCanRestart());
            case CAN_RESTART_DOMAIN -> Optional.of(reply.getCanRestartDomain());
            default -> Optional.empty();
        };
    }

    private static boolean isLargePage(int limit) {
        return limit == 0 || limit > MAX_SMALL_PAGE_SIZE;
    }
}
