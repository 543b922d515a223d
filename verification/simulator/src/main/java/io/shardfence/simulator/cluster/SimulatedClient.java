package io.shardfence.simulator.cluster;

import io.shardfence.fakes.FakeProcess;
import io.shardfence.routing.ClusterClient;

/** A client process that is not a node. {@code address} is negative. */
public record SimulatedClient(int address, FakeProcess process, ClusterClient client) {}
