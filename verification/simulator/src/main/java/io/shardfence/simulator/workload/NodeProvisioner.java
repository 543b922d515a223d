package io.shardfence.simulator.workload;

import io.shardfence.protocol.wire.CoordinatorAction;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.Topology;
import io.shardfence.simulator.cluster.ClusterObserver;
import io.shardfence.simulator.cluster.Draws;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import java.util.List;
import java.util.random.RandomGenerator;

/** Starts each node some time after the coordinator has added it, and ends most nodes after their removal. */
public final class NodeProvisioner implements ClusterObserver {
    private static final long MAX_DELAY_MS = 2_000;
    private static final double RETIRE_PROBABILITY = 0.7;

    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private Topology known;

    public NodeProvisioner(SimulatedCluster cluster) {
        this.cluster = cluster;
        random = cluster.getScheduler().createRandom();
        known = cluster.getTopology();
    }

    @Override
    public void onCoordinatorAction(SimulatedNode node, long term, CoordinatorAction action, boolean accepted) {
        Topology topology = cluster.getTopology();
        if (topology.getVersion() == known.getVersion()) {
            return;
        }
        findMissingNodes(topology, known).forEach(added -> runLater(cluster.addNode(added)::start));
        for (NodeInfo removed : findMissingNodes(known, topology)) {
            if (Draws.drawChance(random, RETIRE_PROBABILITY)) {
                runLater(cluster.getNode(removed.getId())::retire);
            }
        }
        known = topology;
    }

    private static List<NodeInfo> findMissingNodes(Topology source, Topology other) {
        return source.getNodesList().stream()
                .filter(node -> other.getNodesList().stream().noneMatch(candidate -> candidate.getId() == node.getId()))
                .toList();
    }

    private void runLater(Runnable task) {
        cluster.getScheduler().schedule(Draws.drawLogUniform(random, 1, MAX_DELAY_MS), task);
    }
}
