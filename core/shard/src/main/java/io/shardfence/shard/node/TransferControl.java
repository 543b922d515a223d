package io.shardfence.shard.node;

import io.shardfence.protocol.wire.CoordinatorHeartbeat;
import io.shardfence.protocol.wire.TransferLimit;
import io.shardfence.protocol.wire.TransferResource;
import io.shardfence.shard.state.Copy;
import io.shardfence.transfer.Direction;
import io.shardfence.transfer.Fetch;
import io.shardfence.transfer.Pacer;
import io.shardfence.transfer.TransferStatistics.Wait;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** Passes the operator's limits to a server's pacer, and tells the coordinators what limits its transfers. */
final class TransferControl {
    private final ServerServices server;

    TransferControl(ServerServices server) {
        this.server = server;
    }

    void applySettings(CoordinatorHeartbeat heartbeat) {
        server.pacer().setRateLimit(heartbeat.getServerBytesPerSecond());
        server.pacer().setClusterBudgetUs(decodeBudgetUs(heartbeat.getLatencyBudgetUs()));
    }

    /** Tells the pacer and the store about open moves and loads, also on followers. Must run more than once a second. */
    void reportOpenMoves(List<ShardView> shards) {
        for (ShardView shard : shards) {
            if (shard.state().getFence().hasLoad()) {
                server.store().recordMoveActivity();
                if (!shard.state().isCurrentRestoreToken(0)) {
                    // A restore has no users whose latency it could raise.
                    server.pacer().leaseBudgetUs(decodeBudgetUs(0));
                }
            }
            for (Copy copy : shard.state().getCopies().getAll()) {
                if (copy.getMoveId() != 0) {
                    server.store().recordMoveActivity();
                }
                if (copy.getDirective().hasLatencyBudgetUs()) {
                    server.pacer()
                            .leaseBudgetUs(decodeBudgetUs(copy.getDirective().getLatencyBudgetUs()));
                }
            }
        }
    }

    /** A server that waits only for its sources names no limit, because they name theirs. */
    TransferLimit describeLimit() {
        List<Wait> waits = server.transfers().getStatistics().waits();
        List<Fetch.WaitReason> reasons = waits.stream().map(Wait::reason).toList();
        Wait commonWait = waits.stream()
                .max(Comparator.comparingInt(wait -> Collections.frequency(reasons, wait.reason())))
                .orElse(new Wait(Fetch.WaitReason.SOURCE, 0));
        TransferResource resource = switch (commonWait.reason()) {
            case SOURCE -> findOutboundLimit();
            case NETWORK -> TransferResource.TRANSFER_RESOURCE_LINK;
            case DISK -> TransferResource.TRANSFER_RESOURCE_DISK;
            case PROCESSOR -> TransferResource.TRANSFER_RESOURCE_PROCESSOR;
            case OPERATOR_RATE -> TransferResource.TRANSFER_RESOURCE_SERVER_RATE;
        };
        return TransferLimit.newBuilder()
                .setResource(resource)
                .setPeer(commonWait.reason() == Fetch.WaitReason.NETWORK ? commonWait.source() : 0)
                .build();
    }

    private static long decodeBudgetUs(long budgetUs) {
        return budgetUs == 0 ? Pacer.UNLIMITED_BUDGET_US : budgetUs;
    }

    private TransferResource findOutboundLimit() {
        Pacer pacer = server.pacer();
        if (pacer.getBucket(Direction.OUTBOUND).isDelaying()
                || pacer.getBucket(Direction.INBOUND).isDelaying()) {
            return TransferResource.TRANSFER_RESOURCE_SERVER_RATE;
        }
        if (server.copyScheduler().getLoopShare().takeDelayedCopies()) {
            return TransferResource.TRANSFER_RESOURCE_PROCESSOR;
        }
        return pacer.getBucket(Direction.LOCAL).isDelaying()
                ? TransferResource.TRANSFER_RESOURCE_DISK
                : TransferResource.TRANSFER_RESOURCE_NONE;
    }
}
