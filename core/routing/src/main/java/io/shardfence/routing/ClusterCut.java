package io.shardfence.routing;

import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.ShardCut;
import java.util.List;

/**
 * The result of an attempt to cut every shard. Unless {@code outcome} is OK, {@code shards} only names the replicas to
 * release. With {@code oneInstant} the cluster held exactly these rows at some moment during the attempt.
 */
public record ClusterCut(Outcome outcome, List<ShardCut> shards, boolean oneInstant) {}
