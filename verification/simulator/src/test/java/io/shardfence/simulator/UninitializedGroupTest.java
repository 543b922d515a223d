package io.shardfence.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.Commands;
import io.shardfence.fakes.FakeDisk;
import io.shardfence.protocol.wire.Hold;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** recovery-7: all coordinators start once without their mounts, found a group, and then return on their own disks. */
class UninitializedGroupTest {
    private RecoveryScript script;
    private SimulatedCluster cluster;
    private List<SimulatedNode> coordinators;
    private Map<SimulatedNode, FakeDisk> ownDisks;

    @ParameterizedTest
    @CsvSource({"1, false", "2, false", "3, false", "1, true", "2, true", "3, true"})
    void ownDisksThatReturnOneAtATimeKeepTheirState(long seed, boolean isFoundedByRecovery) {
        foundEmptyGroup(seed, isFoundedByRecovery);

        coordinators.forEach(this::restartOnOwnDisk);

        checkState();
    }

    @Test
    void memberWhoseDiskIsGoneCatchesUpAsAnEmptyReplica() {
        foundEmptyGroup(1, false);

        coordinators.subList(0, 2).forEach(this::restartOnOwnDisk);

        checkState();
    }

    /** The group never learns that the returned coordinator has a history, as with release 0.7.0. */
    @Test
    void ownDiskIgnoresAGroupThatGoesOn() {
        foundEmptyGroup(1, false);
        SimulatedNode returned = coordinators.stream()
                .filter(node -> node.getRaftHost().getLeaderCount() == 0)
                .findFirst()
                .orElseThrow();
        coordinators.forEach(node -> cluster.getNetwork().blockLink(returned.getId(), node.getId()));

        restartOnOwnDisk(returned);

        assertThat(coordinators).anyMatch(node -> node.getRaftHost().getLeaderCount() == 1);
        assertThat(returned.getRaftHost().listGroupsWithLeader()).isEmpty();
        cluster.getNetwork().unblockAllLinks();
        coordinators.forEach(node -> {
            if (!node.equals(returned)) {
                restartOnOwnDisk(node);
            }
        });
        checkState();
    }

    private void foundEmptyGroup(long seed, boolean isFoundedByRecovery) {
        script = new RecoveryScript(seed, ClusterShape.createStopped(3, 3, 16, 1, 4), RuleSet.PRODUCTION);
        cluster = script.getCluster();
        script.requireOk(Commands.createStop("night"));
        cluster.getScheduler().runFor(1_000);
        ownDisks = script.copyCoordinatorDisks();
        coordinators = List.copyOf(ownDisks.keySet());
        if (isFoundedByRecovery) {
            List<SimulatedNode> servers = script.listServers().subList(0, 2);
            script.restartCoordinators(script.createEmptyDisks());
            servers.forEach(server -> server.getProcess().crash());
            assertThat(script.recoverCoordinators().getError().getStatus())
                    .isEqualTo(OutcomeStatus.OUTCOME_STATUS_RETRYABLE);
            cluster.getScheduler().runFor(10_000);
            servers.forEach(SimulatedNode::start);
        } else {
            script.createEmptyDisks().forEach(SimulatedNode::replaceDisk);
            cluster.getScheduler().runFor(100);
            coordinators.forEach(SimulatedNode::startWithBootstrap);
        }
        cluster.getScheduler().runFor(10_000);
        assertThat(coordinators).allMatch(node -> node.getHistory().getId() == 0);
        assertThat(coordinators).anyMatch(node -> node.getRaftHost().getLeaderCount() == 1);
    }

    private void restartOnOwnDisk(SimulatedNode node) {
        script.restartCoordinators(Map.of(node, ownDisks.get(node)));
        cluster.getScheduler().runFor(10_000);
    }

    private void checkState() {
        assertThat(script.readStatus().getHoldsList())
                .extracting(Hold::getStopId)
                .contains("night");
        script.waitUntilRecovered();
        assertThat(coordinators)
                .allMatch(node -> node.getCoordinator().getView().findCommand("night") != null);
        script.checkOwnersAndRows();
    }
}
