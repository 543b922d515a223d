package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.shardfence.fakes.Commands;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.AuditRecord;
import io.shardfence.protocol.wire.StatusReply;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.workload.OperatorClient;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ClockStepTest {
    private static final long STEP_US = TimeUnit.HOURS.toMicros(8);
    private static final long SECOND_US = 1_000_000;

    private final Simulation simulation =
            new Simulation(1, ClusterShape.createStopped(3, 1, 16, 1, 8), RuleSet.PRODUCTION, 8);
    private final SimulatedCluster cluster = simulation.getCluster();

    ClockStepTest() {
        simulation.startCluster();
    }

    @Test
    void leaderWithAWrongClockUsesThatOfTheMajority() {
        SimulatedNode node = cluster.findCoordinatorLeader().orElseThrow();
        node.setWallClockOffsetUs(STEP_US);
        cluster.getScheduler().runFor(TimeUnit.MINUTES.toMillis(11));

        assertThat(placeHold("hold").getTimeUs()).isCloseTo(getTrueTimeUs(), within(SECOND_US));
        assertThat(simulation.readStatus().getClockOffsetsList())
                .singleElement()
                .satisfies(offset -> {
                    assertThat(offset.getNode()).isEqualTo(node.getInfo().getName());
                    assertThat(offset.getOffsetMs()).isCloseTo(STEP_US / 1_000, within(1_000L));
                });
    }

    @Test
    void briefStepOfEveryClockChangesNoTimeOrAge() {
        setClockOffsets(STEP_US);
        assertThat(placeHold("first").getTimeUs()).isCloseTo(getTrueTimeUs(), within(SECOND_US));
        assertThat(readHoldAgeS("default")).isLessThan(30);
        setClockOffsets(0);
        cluster.getScheduler().runFor(60_000);

        assertThat(readHoldAgeS("first")).isEqualTo(60);
        assertThat(placeHold("second").getTimeUs()).isCloseTo(getTrueTimeUs(), within(SECOND_US));
        assertThat(simulation.readStatus().getClockOffsetsList()).isEmpty();
    }

    @Test
    void holdAgesAcrossFailoversWhileClusterTimeIsAhead() {
        setClockOffsets(STEP_US);
        restartLeader();
        placeHold("first");
        setClockOffsets(0);
        restartLeader();
        cluster.getScheduler().runFor(200_000);
        restartLeader();

        assertThat(readHoldAgeS("first")).isBetween(170L, 205L);
        assertThat(placeHold("second").getClockTimeUs()).isCloseTo(getTrueTimeUs(), within(SECOND_US));
        exchangeHeartbeats();
        assertThat(simulation.readStatus().getClockOffsetsList())
                .hasSize(3)
                .allSatisfy(offset -> assertThat(offset.getOffsetMs()).isCloseTo(-STEP_US / 1_000, within(60_000L)));
    }

    private long getTrueTimeUs() {
        return cluster.getScheduler().getWallTimeUs();
    }

    private void setClockOffsets(long offsetUs) {
        cluster.getAllNodes().forEach(node -> node.setWallClockOffsetUs(offsetUs));
        exchangeHeartbeats();
    }

    /** The leader knows a peer's clock only from its heartbeats. */
    private void exchangeHeartbeats() {
        cluster.getScheduler().runFor(200);
    }

    private void restartLeader() {
        cluster.findCoordinatorLeader().orElseThrow().getProcess().crash();
        simulation.startCluster();
    }

    private AuditRecord placeHold(String name) {
        simulation.requireOutcome(Commands.createStop(name, name), OUTCOME_STATUS_OK);
        AdminRequest.Builder request = AdminRequest.newBuilder();
        request.getAuditBuilder();
        List<AuditRecord> records = simulation
                .requireReply(callback ->
                        simulation.getOperator().sendRequest(request, OperatorClient.MAX_TIMEOUT_MS, callback))
                .getAudit()
                .getCommandsList();
        return records.get(records.size() - 1);
    }

    private long readHoldAgeS(String name) {
        StatusReply status = simulation.readStatus();
        return status.getHoldsList().stream()
                .filter(hold -> hold.getName().equals(name))
                .mapToLong(hold -> (status.getTimeUs() - hold.getSinceUs()) / SECOND_US)
                .findFirst()
                .orElseThrow();
    }
}
