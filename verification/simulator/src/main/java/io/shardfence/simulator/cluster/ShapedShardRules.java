package io.shardfence.simulator.cluster;

import io.shardfence.shard.state.ShardRules;

/** The production rules of a shard, with the size limits of a {@link ClusterShape}. */
public class ShapedShardRules extends ShardRules {
    private final ClusterShape shape;

    public ShapedShardRules(ClusterShape shape) {
        this.shape = shape;
    }

    @Override
    public int getMaxSessionCount() {
        return shape.maxSessionCount();
    }

    @Override
    public int getMaxPageBytes() {
        return shape.maxPageBytes();
    }
}
