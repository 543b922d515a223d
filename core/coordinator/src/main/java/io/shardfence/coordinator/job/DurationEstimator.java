package io.shardfence.coordinator.job;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.coordinator.move.ServerTraffic;
import io.shardfence.coordinator.move.ShardLoads;
import io.shardfence.coordinator.space.StoredRatios;
import io.shardfence.coordinator.state.JobPlan;
import io.shardfence.coordinator.state.JobPlanner;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.CopyBottleneck;
import io.shardfence.protocol.wire.CopyRate;
import io.shardfence.protocol.wire.PlanReply;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Adds the duration of the reshard or drain {@code command} to {@code reply}, which must have its chunks, bytes and shards. */
public record DurationEstimator(LeaderContext context, Command command, JobPlan plan, PlanReply.Builder reply) {
    /** For one server, until the cluster has measured its own rate. */
    private static final long ASSUMED_BYTES_PER_SECOND = 100 << 20;

    private record Flow(int donor, int recipient, long rowBytes, int moveCount) {}

    /** The job lasts as long as its busiest server needs, or as long as the stricter of the two limits allows. */
    public void estimateDuration() {
        List<Flow> flows = listFlows();
        ServerTraffic loads =
                sumTraffic(flows, flow -> flow.rowBytes() + flow.moveCount() * ShardLoads.CHUNK_COST_BYTES);
        Optional<CopyRate> measured = findRate(
                loads.findBottleneck(flows.stream().mapToLong(Flow::moveCount).sum()));
        applyRate(
                loads.getMaxLoad(),
                measured.map(CopyRate::getBytesPerSecond).orElse(ASSUMED_BYTES_PER_SECOND),
                measured.map(rate -> "%s for each server, measured over the latest "
                                + Math.max(1, rate.getDurationMs() / 1000) + " s of moves")
                        .orElse("an assumed %s for each server, because no such moves have been measured yet"));
        StoredRatios ratios = new StoredRatios(context);
        applyRate(
                sumTraffic(flows, flow -> estimateSentBytes(flow, ratios)).getMaxLoad(),
                context.state().getSettings().getServerBytesPerSecond(),
                "the limit of %s for each server");
        applyRate(reply.getEstimatedBytes(), JobPlanner.getBytesPerSecond(command), "the job's throttle of %s");
    }

    private List<Flow> listFlows() {
        if (!command.hasDrain()) {
            return plan.transfers().stream()
                    .map(transfer -> new Flow(
                            transfer.donor(),
                            transfer.recipient(),
                            context.estimateByteCount(transfer.donor(), transfer.getChunkCount()),
                            1))
                    .toList();
        }
        int recipientCount = reply.getRecipientsCount();
        return reply.getRecipientsList().stream()
                .map(recipient -> new Flow(
                        command.getDrain().getShard(),
                        recipient,
                        reply.getEstimatedBytes() / recipientCount,
                        (reply.getChunkCount() + recipientCount - 1) / recipientCount))
                .toList();
    }

    /** The rate of bytes in one direction stands in for the other, but says nothing about small moves. */
    private Optional<CopyRate> findRate(CopyBottleneck bottleneck) {
        Stream<CopyBottleneck> candidates = bottleneck == CopyBottleneck.COPY_BOTTLENECK_MOVE_COUNT
                ? Stream.of(bottleneck)
                : Stream.of(bottleneck, CopyBottleneck.COPY_BOTTLENECK_DONOR, CopyBottleneck.COPY_BOTTLENECK_RECIPIENT);
        return candidates
                .map(context.state()::getCopyRate)
                .filter(rate -> rate.getBytesPerSecond() > 0)
                .findFirst();
    }

    /** Table files are compressed like the donor's store, and the server rate counts their bytes. */
    private static long estimateSentBytes(Flow flow, StoredRatios ratios) {
        return flow.rowBytes() < (long) flow.moveCount() * Limits.MIN_RATE_LIMITED_TABLE_COPY_BYTES
                ? flow.rowBytes()
                : Math.min(flow.rowBytes(), ratios.toStoredBytes(flow.donor(), flow.rowBytes()));
    }

    private ServerTraffic sumTraffic(List<Flow> flows, ToLongFunction<Flow> getLoad) {
        ServerTraffic traffic = new ServerTraffic(context);
        flows.forEach(flow -> traffic.addCopy(flow.donor(), flow.recipient(), getLoad.applyAsLong(flow)));
        return traffic;
    }

    /** Lengthens the estimate to what {@code bytesPerSecond} needs. {@code basis} has a placeholder for that rate. */
    private void applyRate(long byteCount, long bytesPerSecond, String basis) {
        long durationMs =
                bytesPerSecond == 0 ? -1 : (long) Math.ceil(1000.0 * (double) byteCount / (double) bytesPerSecond);
        if (durationMs >= reply.getEstimatedDurationMs()) {
            reply.setEstimatedDurationMs(durationMs)
                    .setEstimateBasis(basis.replace("%s", CapacityCheck.formatBytes(bytesPerSecond) + "/s"));
        }
    }
}
