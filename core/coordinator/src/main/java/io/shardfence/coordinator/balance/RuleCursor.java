package io.shardfence.coordinator.balance;

import io.shardfence.coordinator.state.PlacementRules;
import java.util.ArrayList;
import java.util.List;

/** Takes the rules that allow a choice of shards in batches, because a search under one rule visits all of its shards. */
final class RuleCursor {
    /** A few milliseconds of searching. */
    private static final int MAX_SHARDS_PER_BATCH = 32_768;

    /** The fixed cost of a rule, as a number of shards. */
    private static final int RULE_COST = 256;

    /** The first chunk of the next batch. */
    private int nextChunk;

    /** Returns the next rules. The batch after the last rule begins at the first again. */
    List<PlacementRules.Rule> takeBatch(PlacementRules rules) {
        List<PlacementRules.Rule> batch = new ArrayList<>();
        int shardCount = 0;
        for (PlacementRules.Rule rule : rules.getRulesFrom(nextChunk)) {
            if (rule.shards().size() > 1) {
                if (shardCount >= MAX_SHARDS_PER_BATCH) {
                    nextChunk = rule.start();
                    return batch;
                }
                shardCount += RULE_COST + rule.shards().size();
                batch.add(rule);
            }
        }
        restart();
        return batch;
    }

    boolean isAtStart() {
        return nextChunk == 0;
    }

    void restart() {
        nextChunk = 0;
    }
}
