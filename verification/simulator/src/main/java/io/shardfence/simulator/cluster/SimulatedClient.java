package io.shardfence.simulator.cluster;

import io.shardfence.fakes.FakeProcess;
import io.shardfence.routing.ClusterClient;

/** A client process, whose {@code address} is negative, or a router thread of the server with that id. */
public record SimulatedClient(int address, FakeProcess process, ClusterClient client) {}
