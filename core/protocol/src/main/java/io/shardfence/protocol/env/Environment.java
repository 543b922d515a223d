package io.shardfence.protocol.env;

import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Everything but storage that deterministic logic may use.
 *
 * @param nodeId 0 in a client that is not a node
 * @param transferThread null except on the logic thread of a node
 */
public record Environment(
        int nodeId,
        Scheduler scheduler,
        Network network,
        RandomGenerator random,
        Tracer tracer,
        @Nullable TransferThread transferThread,
        NodeVersion version) {
    public Environment(int nodeId, Scheduler scheduler, Network network, RandomGenerator random, Tracer tracer) {
        this(nodeId, scheduler, network, random, tracer, null, NodeVersion.createDefault());
    }

    public Environment withNetwork(Network newNetwork) {
        return new Environment(nodeId, scheduler, newNetwork, random, tracer, transferThread, version);
    }

    public Environment withVersion(NodeVersion newVersion) {
        return new Environment(nodeId, scheduler, network, random, tracer, transferThread, newVersion);
    }
}
