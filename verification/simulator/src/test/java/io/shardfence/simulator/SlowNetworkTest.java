package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;

import io.shardfence.checker.OperationType;
import io.shardfence.fakes.Commands;
import io.shardfence.fakes.LinkProfile;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import java.util.PrimitiveIterator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SlowNetworkTest {
    private static final int SHARD_COUNT = 40;
    private static final int KEY_COUNT = 400;
    private static final long WRITE_INTERVAL_MS = 2;

    /** The changes of the copies that catch up first would fill the donor's window by themselves. */
    @Test
    void reshardOfManyCopiesCommitsUnderWrites() {
        Simulation simulation = new Simulation(
                1, ClusterShape.createStopped(3, SHARD_COUNT, 400, 1, 250), RuleSet.PRODUCTION, KEY_COUNT);
        simulation.startCluster();
        simulation.runOperations(OperationType.SET, simulation.getAllKeys());
        simulation.getCluster().getNetwork().setDefaultProfile(LinkProfile.LAN.withDelayUs(250_000, 275_000));
        simulation.requireOutcome(
                Commands.createReshard(
                        "job",
                        "0%..100%",
                        IntStream.range(1, SHARD_COUNT).boxed().toList()),
                OUTCOME_STATUS_OK);
        simulation.requireOutcome(Commands.createStart("start"), OUTCOME_STATUS_OK);
        PrimitiveIterator.OfInt keys =
                IntStream.iterate(0, key -> (key + 7) % KEY_COUNT).iterator();

        simulation
                .getScheduler()
                .repeat(
                        WRITE_INTERVAL_MS,
                        () -> simulation
                                .getRecorder()
                                .executeOperation(
                                        simulation.getOperator().getClient(),
                                        OperationType.SET,
                                        keys.nextInt(),
                                        10_000,
                                        result -> {}));

        simulation.getScheduler().waitUntil(() -> simulation.getCommittedState().getMapVersion() > 0, 30_000);
    }
}
