package io.shardfence.coordinator.leader;

import io.shardfence.protocol.wire.ChunkSizes;
import io.shardfence.protocol.wire.ShardInfo;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** The shards' reads and writes over the latest whole period. Only a rate that lasted for all of it moves anything. */
final class OperationRates {
    static final long PERIOD_MS = 15_000;

    /** A shard below this rate counts as ordinary, however idle the others are. */
    private static final long MIN_ORDINARY_RATE = 1_000;

    private static final long SAMPLE_INTERVAL_MS = 1_000;

    /** The factor by which a shard's rate must differ from its recorded weight before that changes. */
    private static final double MIN_WEIGHT_DRIFT = 1.75;

    private final LeaderContext context;
    private Map<Integer, ShardRate> finishedRates = Map.of();
    private Map<Integer, ShardRate> runningRates = new LinkedHashMap<>();
    private long ordinaryRate = MIN_ORDINARY_RATE;
    private long periodEndMs;
    private long nextSampleMs;

    /** The lowest and highest operations a second, and the lowest of each chunk that was always among the hottest. */
    record ShardRate(long minRate, long maxRate, Map<Integer, Long> minRatesByChunk) {
        static final ShardRate IDLE = new ShardRate(0, 0, Map.of());

        ShardRate mergeSample(ShardRate sample) {
            Map<Integer, Long> chunkRates = new TreeMap<>(minRatesByChunk);
            chunkRates.keySet().retainAll(sample.minRatesByChunk.keySet());
            chunkRates.replaceAll((chunk, rate) -> Math.min(rate, sample.minRatesByChunk.getOrDefault(chunk, 0L)));
            return new ShardRate(Math.min(minRate, sample.minRate), Math.max(maxRate, sample.maxRate), chunkRates);
        }
    }

    OperationRates(LeaderContext context) {
        this.context = context;
        restart();
    }

    /** Forgets all measurements, after a move that outdates them. */
    void restart() {
        finishedRates = Map.of();
        runningRates.clear();
        nextSampleMs = context.getNowMs();
        periodEndMs = context.getNowMs() + PERIOD_MS;
    }

    void onTick() {
        if (context.getNowMs() < nextSampleMs) {
            return;
        }
        nextSampleMs = context.getNowMs() + SAMPLE_INTERVAL_MS;
        context.state()
                .membership
                .getActiveShards()
                .forEach(shard -> runningRates.merge(shard, takeSample(shard), ShardRate::mergeSample));
        if (context.getNowMs() >= periodEndMs) {
            periodEndMs = context.getNowMs() + PERIOD_MS;
            finishedRates = runningRates;
            runningRates = new LinkedHashMap<>();
            ordinaryRate = Math.max(MIN_ORDINARY_RATE, (long) finishedRates.values().stream()
                    .mapToLong(ShardRate::minRate)
                    .average()
                    .orElse(0));
        }
    }

    ShardRate getRate(int shard) {
        return finishedRates.getOrDefault(shard, ShardRate.IDLE);
    }

    boolean isHot(int shard) {
        return (double) getRate(shard).minRate() > MIN_WEIGHT_DRIFT * (double) ordinaryRate;
    }

    /** Returns the shard with a new leader weight, if its rate has left the recorded one behind. */
    Optional<ShardInfo> updateLeaderWeight(ShardInfo shard) {
        ShardRate rate = finishedRates.get(shard.getId());
        if (rate == null) {
            return Optional.empty();
        }
        double recordedRate = (double) ordinaryRate * (1 + shard.getExtraLeaderWeight());
        double nearestRate = Math.max((double) rate.minRate(), Math.min((double) rate.maxRate(), recordedRate));
        int extraWeight = (int) Math.max(0, Math.round(nearestRate / (double) ordinaryRate) - 1);
        boolean hasDrifted =
                Math.max(nearestRate, recordedRate) > MIN_WEIGHT_DRIFT * Math.min(nearestRate, recordedRate);
        return hasDrifted && extraWeight != shard.getExtraLeaderWeight()
                ? Optional.of(
                        shard.toBuilder().setExtraLeaderWeight(extraWeight).build())
                : Optional.empty();
    }

    private ShardRate takeSample(int shard) {
        if (context.reports().getLeaderNode(shard) == 0) {
            return ShardRate.IDLE;
        }
        ChunkSizes report = context.reports().getChunkSizes(shard);
        Map<Integer, Long> chunkRates = new TreeMap<>();
        report.getHottestChunksList()
                .forEach(activity -> chunkRates.put(activity.getChunk(), activity.getOperationsPerSecond()));
        return new ShardRate(report.getOperationsPerSecond(), report.getOperationsPerSecond(), chunkRates);
    }
}
