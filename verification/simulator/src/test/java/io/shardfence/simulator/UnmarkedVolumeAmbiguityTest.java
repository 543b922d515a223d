package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.Commands;
import io.shardfence.fakes.FakeDisk;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.fault.NodeFaults;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The two runs of the proof in journal/bugs/known-3.md, which no node can tell apart. One must keep the later writes, and the other is a
 * restore that should discard them. Nodes 1 to 3 are the coordinators, and server 6 keeps its disk in both.
 */
class UnmarkedVolumeAmbiguityTest {
    private static final List<Integer> ONE_OLD_DISK = List.of(5);
    private static final List<Integer> ALL_BUT_ONE_VOLUME = List.of(1, 2, 3, 4, 5);

    private record SentMessage(long timeMs, int sender, int receiver, Envelope envelope) {}

    private record Run(List<SentMessage> messages, int lostWriteCount) {}

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoreBesideAnUnrestoredServerEqualsARestartOnOneOldDisk(boolean stopsUnrestoredServer) {
        Run fault = runScenario(ONE_OLD_DISK, stopsUnrestoredServer);
        Run restore = runScenario(ALL_BUT_ONE_VOLUME, stopsUnrestoredServer);

        assertThat(fault.lostWriteCount()).as("promise 9").isZero();
        assertThat(restore.messages()).hasSizeGreaterThan(1_000).isEqualTo(fault.messages());
        assertThat(restore.lostWriteCount())
                .as("the later writes that the restore has discarded")
                .isZero();
    }

    /** The nodes {@code replacedIds} start on their snapshots, and the others on their present disks. */
    private static Run runScenario(List<Integer> replacedIds, boolean stopsUnrestoredServer) {
        LostNodesScript script = new LostNodesScript(1, ClusterShape.createStopped(3, 2, 4, 2, 4));
        SimulatedCluster cluster = script.cluster;
        List<SimulatedNode> nodes = cluster.getAllNodes();
        script.simulation.requireOutcome(Commands.createStop("night"), OUTCOME_STATUS_OK);
        // From here on, the disks of these four equal their snapshots.
        NodeFaults.powerOff(nodes.subList(0, 4));
        Map<SimulatedNode, FakeDisk> snapshots = new LinkedHashMap<>();
        nodes.forEach(node -> snapshots.put(node, node.getDisk().copy()));
        script.writeAllKeys();
        NodeFaults.powerOff(nodes.subList(4, stopsUnrestoredServer ? 6 : 5));
        cluster.getScheduler().runFor(1_000);

        for (SimulatedNode node : nodes) {
            if (!node.isRunning()) {
                // Each fake disk draws its own delays, so both runs must create the same number of them.
                node.replaceDisk((replacedIds.contains(node.getId()) ? snapshots.get(node) : node.getDisk()).copy());
            }
        }
        List<SentMessage> messages = new ArrayList<>();
        cluster.getNetwork()
                .addFilter((sender, receiver, lane, envelope) ->
                        messages.add(new SentMessage(cluster.getScheduler().getNowMs(), sender, receiver, envelope)));
        nodes.forEach(SimulatedNode::start);
        cluster.getScheduler().runFor(10_000);

        return new Run(messages, script.countLostWrites());
    }
}
