package io.shardfence.coordinator.context;

import io.shardfence.coordinator.monitor.ShardReports;
import io.shardfence.coordinator.state.ClusterState;
import io.shardfence.protocol.env.Scheduler;
import io.shardfence.protocol.wire.ChunkSizes;
import io.shardfence.protocol.wire.ShardInfo;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMaps;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The shards' reads and writes over the latest whole period. Only a rate that lasted for all of it moves anything.
 * Followers measure too, because a term may be shorter than a period.
 */
public final class OperationRates {
    public static final long PERIOD_MS = 15_000;

    /** A shard below this rate counts as ordinary, however idle the others are. */
    private static final long MIN_ORDINARY_RATE = 1_000;

    private static final long SAMPLE_INTERVAL_MS = 1_000;

    /** The factor by which a shard's rate must differ from its recorded weight before that changes. */
    private static final double MIN_WEIGHT_DRIFT = 1.75;

    /** The share of a hot shard's operations that splitting its hottest chunk must make movable. */
    private static final double MIN_SEPARABLE_SHARE = 0.25;

    private final Scheduler scheduler;
    private final ShardReports reports;
    /** Since when each hot shard has had separable load, in every sample, while its chunks could move whole. */
    private final Map<Integer, Long> separableSinceMsByShard = new TreeMap<>();

    private List<Integer> separableShards = List.of();
    private Int2ObjectMap<ShardRate> finishedRates = Int2ObjectMaps.emptyMap();
    private Int2ObjectMap<ShardRate> runningRates = new Int2ObjectLinkedOpenHashMap<>();
    private long ordinaryRate = MIN_ORDINARY_RATE;
    private long periodEndMs;
    private long nextSampleMs;
    private long mapVersion;
    private int chunkCount;

    /** The lowest and highest operations a second, and the lowest of each chunk that was always among the hottest. */
    public record ShardRate(long minRate, long maxRate, Map<Integer, Long> minRatesByChunk) {
        static final ShardRate IDLE = new ShardRate(0, 0, Map.of());

        ShardRate mergeSample(ShardRate sample) {
            Map<Integer, Long> chunkRates = Map.of();
            if (!minRatesByChunk.isEmpty()) {
                chunkRates = new TreeMap<>(minRatesByChunk);
                chunkRates.keySet().retainAll(sample.minRatesByChunk.keySet());
                chunkRates.replaceAll((chunk, rate) -> Math.min(rate, sample.minRatesByChunk.getOrDefault(chunk, 0L)));
            }
            return new ShardRate(Math.min(minRate, sample.minRate), Math.max(maxRate, sample.maxRate), chunkRates);
        }
    }

    public OperationRates(Scheduler scheduler, ShardReports reports) {
        this.scheduler = scheduler;
        this.reports = reports;
        restart();
    }

    /** Forgets all measurements, after a move that outdates them. */
    public void restart() {
        finishedRates = Int2ObjectMaps.emptyMap();
        runningRates.clear();
        separableSinceMsByShard.clear();
        separableShards = List.of();
        nextSampleMs = scheduler.getNowMs();
        periodEndMs = scheduler.getNowMs() + PERIOD_MS;
    }

    /** A follower does not know which moves separate hot chunks, so each outdates its measurements. */
    public void onFollowerTick(ClusterState state) {
        if (state.getMapVersion() != mapVersion
                || state.getTopology().getChunkCount() != chunkCount
                || state.copies.hasBalancerCopy()) {
            // A sample would visit every shard, and the next tick of a rebalance would discard it.
            restart();
            recordMap(state);
        } else {
            onTick(state);
        }
    }

    private void recordMap(ClusterState state) {
        mapVersion = state.getMapVersion();
        chunkCount = state.getTopology().getChunkCount();
    }

    public void onTick(ClusterState state) {
        recordMap(state);
        if (scheduler.getNowMs() < nextSampleMs) {
            return;
        }
        nextSampleMs = scheduler.getNowMs() + SAMPLE_INTERVAL_MS;
        state.membership
                .getActiveShards()
                .forEach((int shard) -> runningRates.merge(shard, takeSample(shard), ShardRate::mergeSample));
        if (scheduler.getNowMs() >= periodEndMs) {
            periodEndMs = scheduler.getNowMs() + PERIOD_MS;
            finishedRates = runningRates;
            runningRates = new Int2ObjectLinkedOpenHashMap<>();
            ordinaryRate = Math.max(MIN_ORDINARY_RATE, (long) finishedRates.values().stream()
                    .mapToLong(ShardRate::minRate)
                    .average()
                    .orElse(0));
        }
        List<Integer> separable = state.canOpenMoves("") && !state.copies.hasBalancerCopy()
                ? state.membership.getActiveShards().stream()
                        .filter(this::hasSeparableLoad)
                        .toList()
                : List.of();
        separableSinceMsByShard.keySet().retainAll(separable);
        separable.forEach(shard -> separableSinceMsByShard.putIfAbsent(shard, scheduler.getNowMs()));
        separableShards = separableSinceMsByShard.entrySet().stream()
                .filter(entry -> scheduler.getNowMs() - entry.getValue() >= PERIOD_MS)
                .map(Map.Entry::getKey)
                .toList();
    }

    /**
     * Returns the shards whose load a split of their hottest chunk could have spread for a whole period. That period begins once a shard
     * counts as hot, so that moving leaders and whole chunks is tried first.
     */
    public List<Integer> getSeparableShards() {
        return separableShards;
    }

    /** Only the hottest chunk counts, because the others can move whole. */
    private boolean hasSeparableLoad(int shard) {
        ChunkSizes report = reports.getChunkSizes(shard);
        return isHot(shard)
                && report.getHottestChunksCount() > 0
                && (double) report.getHottestChunks(0).getSeparableOperationsPerSecond()
                        >= MIN_SEPARABLE_SHARE
                                * (double) Math.max(getRate(shard).minRate(), report.getOperationsPerSecond());
    }

    public ShardRate getRate(int shard) {
        return finishedRates.getOrDefault(shard, ShardRate.IDLE);
    }

    public boolean isHot(int shard) {
        return (double) getRate(shard).minRate() > MIN_WEIGHT_DRIFT * (double) ordinaryRate;
    }

    /** Returns the shard with a new leader weight, if its rate has left the recorded one behind. */
    public Optional<ShardInfo> updateLeaderWeight(ShardInfo shard) {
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
        if (reports.getLeaderNode(shard) == 0) {
            return ShardRate.IDLE;
        }
        ChunkSizes report = reports.getChunkSizes(shard);
        if (report.getOperationsPerSecond() <= MIN_ORDINARY_RATE) {
            // The shard cannot be hot in this period, so nothing reads the rates of its chunks.
            return new ShardRate(report.getOperationsPerSecond(), report.getOperationsPerSecond(), Map.of());
        }
        Map<Integer, Long> chunkRates = new TreeMap<>();
        report.getHottestChunksList()
                .forEach(activity -> chunkRates.put(activity.getChunk(), activity.getOperationsPerSecond()));
        return new ShardRate(report.getOperationsPerSecond(), report.getOperationsPerSecond(), chunkRates);
    }
}
