package io.shardfence.config;

import java.util.List;

/**
 * A shard as the cluster is created.
 *
 * @param replicas server names, the preferred leader first
 * @param weight the shard's share of the chunks, relative to the sum of all weights
 */
public record InitialShard(List<String> replicas, double weight) {
    private static final double MAX_WEIGHT = 1e15;

    public InitialShard {
        replicas = List.copyOf(replicas);
        if (!(weight >= 0 && weight <= MAX_WEIGHT)) {
            throw new ConfigException("weight must be from 0 to " + MAX_WEIGHT + ", but is " + weight);
        }
        for (int i = 0; i < replicas.size(); i++) {
            if (replicas.indexOf(replicas.get(i)) != i) {
                throw new ConfigException("replicas lists " + Checks.quoteValue(replicas.get(i)) + " twice");
            }
        }
    }
}
