package io.shardfence.simulator;

import io.shardfence.coordinator.state.CoordinatorRules;
import io.shardfence.simulator.cluster.RuleSet;

/** The production rules, under which the leader splits the chunks while {@code isDue} is set. */
final class SplittingRules implements RuleSet {
    boolean isDue;

    @Override
    public CoordinatorRules createCoordinatorRules() {
        return new CoordinatorRules() {
            @Override
            public boolean exceedsSplitSize(long byteCount, int chunkCount, long splitChunkBytes) {
                return isDue;
            }
        };
    }
}
