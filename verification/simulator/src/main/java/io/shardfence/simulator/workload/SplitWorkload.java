package io.shardfence.simulator.workload;

import io.shardfence.coordinator.state.CoordinatorRules;
import io.shardfence.simulator.cluster.Draws;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.Trigger;
import io.shardfence.simulator.cluster.TriggerDetector;
import java.util.random.RandomGenerator;

/** The production rules, but the chunks count as oversized at drawn times and steps, whatever their few rows hold. After a split, moves cover runs of chunks. */
public final class SplitWorkload implements RuleSet {
    private static final int MAX_SPLIT_COUNT = 3;
    private static final double MAX_TRIGGER_CHANCE = 0.05;

    private final int initialChunkCount;
    private final int maxChunkCount;
    private int targetChunkCount;

    public SplitWorkload(int initialChunkCount, int maxChunkCount) {
        this.maxChunkCount = Math.min(maxChunkCount, initialChunkCount << MAX_SPLIT_COUNT);
        this.initialChunkCount = initialChunkCount;
        targetChunkCount = initialChunkCount;
    }

    @Override
    public CoordinatorRules createCoordinatorRules() {
        return new CoordinatorRules() {
            @Override
            public boolean exceedsSplitSize(long byteCount, int chunkCount, long splitChunkBytes) {
                return chunkCount < targetChunkCount;
            }

            @Override
            public int getMaxChunksPerMove(int chunkCount) {
                return chunkCount / initialChunkCount;
            }
        };
    }

    public void scheduleSplits(SimulatedCluster cluster, TriggerDetector triggers) {
        RandomGenerator random = cluster.getScheduler().createRandom();
        double chance = random.nextDouble(MAX_TRIGGER_CHANCE);
        triggers.addListener((trigger, node, moveId) -> {
            if (trigger != Trigger.WRITE_APPLIED && Draws.drawChance(random, chance)) {
                requestSplit();
            }
        });
        cluster.getScheduler().repeat(Draws.drawLogUniform(random, 1_000, 20_000), this::requestSplit);
    }

    private void requestSplit() {
        if (2 * targetChunkCount <= maxChunkCount) {
            targetChunkCount *= 2;
        }
    }
}
