package io.shardfence.protocol.env;

import java.util.random.RandomGenerator;

/** Everything but storage that deterministic logic may use. {@code nodeId} is 0 in a client that is not a node. */
public record Environment(int nodeId, Scheduler scheduler, Network network, RandomGenerator random, Tracer tracer) {
    public Environment withNetwork(Network newNetwork) {
        return new Environment(nodeId, scheduler, newNetwork, random, tracer);
    }
}
