package io.shardfence.coordinator.move;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.protocol.wire.TransferLimit;
import io.shardfence.protocol.wire.TransferResource;
import java.math.BigDecimal;
import java.util.Collection;
import java.util.Comparator;
import java.util.Optional;

/** Names the resource and the server that limit a set of copies, from the servers' heartbeats. */
public final class TransferLimits {
    private TransferLimits() {}

    /**
     * Completes "waiting for". Of the servers that report a limit it names the one with the most load left, because that
     * one finishes last. {@code budgetUs} is the latency budget of {@code copies}.
     */
    public static Optional<String> explainLimit(LeaderContext context, Collection<TrackedCopy> copies, long budgetUs) {
        ServerTraffic remaining = new ServerTraffic(context);
        for (TrackedCopy tracked : copies) {
            if (tracked.stage == MoveStage.COPYING && tracked.holdsSlot()) {
                remaining.addCopy(
                        tracked.copy.getDonor(),
                        tracked.copy.getRecipient(),
                        tracked.getRemainingByteCount() + ShardLoads.CHUNK_COST_BYTES);
            }
        }
        return remaining
                .streamNodes()
                .filter(node -> getLimit(context, node).getResource() != TransferResource.TRANSFER_RESOURCE_NONE)
                .boxed()
                .max(Comparator.comparingLong(remaining::getNodeLoad))
                .map(node -> describeLimit(context, node, budgetUs));
    }

    private static TransferLimit getLimit(LeaderContext context, int node) {
        return context.liveness().getRecentHeartbeat(node).getTransferLimit();
    }

    private static String describeLimit(LeaderContext context, int node, long budgetUs) {
        TransferLimit limit = getLimit(context, node);
        String name = context.liveness().getNodeName(node);
        String budget = budgetUs == 0
                ? ""
                : ", within the --latency-budget of "
                        + BigDecimal.valueOf(budgetUs, 3).stripTrailingZeros().toPlainString() + "ms";
        return switch (limit.getResource()) {
            case TRANSFER_RESOURCE_SERVER_RATE -> "the --server-rate of server " + name;
            case TRANSFER_RESOURCE_DISK -> "the disk of server " + name + budget;
            case TRANSFER_RESOURCE_PROCESSOR -> "the processor of server " + name + budget;
            case TRANSFER_RESOURCE_LINK ->
                limit.getPeer() == 0
                        ? "the link of server " + name + budget
                        : "the link between servers " + context.liveness().getNodeName(limit.getPeer()) + " and " + name
                                + budget;
            case TRANSFER_RESOURCE_NONE, UNRECOGNIZED -> "server " + name;
        };
    }
}
