package io.shardfence.simulator;

import static io.shardfence.simulator.LostNodesScript.KEY_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.Commands;
import io.shardfence.fakes.FakeDisk;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.fault.NodeFaults;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** All nodes restart while one link is cut. Nodes 1 to 3 are the coordinators, and the later ones are servers. */
class CutLinkRestartTest extends OutageScenario {
    private enum Cut {
        FORWARD,
        BACKWARD,
        BOTH_WAYS
    }

    static List<Arguments> listLinks() {
        List<Arguments> links = new ArrayList<>();
        for (int firstNode = 1; firstNode <= 6; firstNode++) {
            for (int secondNode = firstNode + 1; secondNode <= 6; secondNode++) {
                for (Cut cut : Cut.values()) {
                    links.add(Arguments.of(firstNode, secondNode, cut));
                }
            }
        }
        return links;
    }

    @ParameterizedTest
    @MethodSource("listLinks")
    void servesAfterAPowerCut(int firstNode, int secondNode, Cut cut) {
        startCluster(ClusterShape.createStopped(3, 2, 4, 1, 4));
        cutLink(firstNode, secondNode, cut);

        script.restartNodes(cluster.getAllNodes());

        requireService();
    }

    @ParameterizedTest
    @CsvSource({"3, 1, 2", "3, 4, 5", "3, 1, 4", "5, 4, 5", "5, 4, 7", "5, 5, 8"})
    void servesAfterACleanShutdownAndALaterPowerCut(int serverCount, int firstNode, int secondNode) {
        startCluster(ClusterShape.createStopped(serverCount, 2, 4, 1, 4));
        cutLink(firstNode, secondNode, Cut.BOTH_WAYS);
        List<Runnable> starts = cluster.getAllNodes().stream()
                .map(node -> NodeFaults.shutDown(node, 500))
                .toList();
        cluster.getScheduler().runFor(5_000);
        starts.forEach(Runnable::run);
        requireService();

        script.restartNodes(cluster.getAllNodes());

        requireService();
    }

    /** Only the node beyond the cut link has the last writes and the last stop. */
    @ParameterizedTest
    @CsvSource({"1, false", "1, true", "4, false", "4, true"})
    void wrongDiskRecoversWhatOnlyTheUnlinkedPeerHolds(int wrongNodeId, boolean isEmpty) {
        startCluster(ClusterShape.createStopped(3, 2, 4, 1, 4));
        SimulatedNode wrongNode = cluster.getNode(wrongNodeId);
        FakeDisk wrongDisk = isEmpty
                ? new FakeDisk(cluster.getScheduler())
                : wrongNode.getDisk().copy();
        cluster.getNode(wrongNodeId + 2).getProcess().powerOff();
        script.writeAllKeys();
        requireOk(Commands.createStop("last"));
        NodeFaults.powerOff(cluster.getAllNodes());
        wrongNode.replaceDisk(wrongDisk);
        cutLink(wrongNodeId, wrongNodeId + 1, Cut.BOTH_WAYS);

        cluster.getAllNodes().forEach(SimulatedNode::start);

        requireService();
        requireOk(Commands.createStartByStopId("start-last", "last"));
    }

    private void cutLink(int firstNode, int secondNode, Cut cut) {
        if (cut != Cut.BACKWARD) {
            cluster.getNetwork().blockLink(firstNode, secondNode);
        }
        if (cut != Cut.FORWARD) {
            cluster.getNetwork().blockLink(secondNode, firstNode);
        }
    }

    private void requireService() {
        assertThat(countReadableRows()).as(this::describeNodes).isEqualTo(KEY_COUNT);
        assertThat(script.countLostWrites()).isZero();
        script.writeAllKeys();
        requireOk(Commands.createStop("stop-" + cluster.getScheduler().getNowMs()));
    }
}
