package io.shardfence.simulator;

import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import java.util.List;

/** A scripted cluster whose servers all host shard 0. */
abstract class ReplicaScenario {
    Simulation simulation;
    SimulatedCluster cluster;

    SimulatedNode getLeader() {
        return cluster.findShardLeader(0).orElseThrow();
    }

    List<SimulatedNode> getFollowers() {
        return getServers().stream().filter(node -> !node.equals(getLeader())).toList();
    }

    List<SimulatedNode> getServers() {
        return cluster.getMembers().stream()
                .filter(node -> !node.isCoordinator())
                .toList();
    }
}
