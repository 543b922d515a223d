package io.shardfence.simulator.cluster;

import io.shardfence.coordinator.state.CoordinatorRules;
import io.shardfence.raft.RecoveryRules;
import io.shardfence.shard.state.ShardRules;

/** The safety rules that the nodes of a run use. A race overrides some of them. */
public interface RuleSet {
    RuleSet PRODUCTION = new RuleSet() {};

    default CoordinatorRules createCoordinatorRules() {
        return CoordinatorRules.DEFAULT;
    }

    default ShardRules createShardRules(ClusterShape shape) {
        return new ShapedShardRules(shape);
    }

    default RecoveryRules createRecoveryRules() {
        return RecoveryRules.DEFAULT;
    }

    /** Returns whether an overridden rule affects only the operations of router threads. */
    default boolean needsRouterThreads() {
        return false;
    }
}
