package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OperationKind.OPERATION_KIND_SET;
import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.checker.OperationType;
import io.shardfence.fakes.Commands;
import io.shardfence.fakes.LinkProfile;
import io.shardfence.protocol.wire.Command;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SlowNetworkTest {
    private static final int SHARD_COUNT = 40;
    private static final int KEY_COUNT = 400;
    private static final int INSERT_BYTES = 8_000;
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

    @Test
    void throttledReshardCommitsBesideFasterInsertsAndReportsItsBacklog() {
        Simulation simulation = new Simulation(1, ClusterShape.createStopped(3, 2, 4, 1, 8), RuleSet.PRODUCTION, 1);
        simulation.startCluster();
        ByteString value = ByteString.copyFrom(new byte[INSERT_BYTES]);
        PrimitiveIterator.OfInt keys = IntStream.iterate(0, key -> key + 1).iterator();
        boolean[] isWriting = {false};
        simulation.getScheduler().repeat(10, () -> {
            if (!isWriting[0]) {
                isWriting[0] = true;
                simulation
                        .getOperator()
                        .getClient()
                        .client()
                        .execute(
                                OPERATION_KIND_SET,
                                ByteString.copyFromUtf8("row" + keys.nextInt()),
                                value,
                                10_000,
                                result -> isWriting[0] = false);
            }
        });
        simulation.getScheduler().runFor(1_000);
        Command.Builder reshard = Commands.createReshard("job", "0%..100%", List.of(1)).toBuilder();
        reshard.getReshardBuilder().setBytesPerSecond(16 * INSERT_BYTES);
        simulation.requireOutcome(reshard.build(), OUTCOME_STATUS_OK);
        simulation.requireOutcome(Commands.createStart("start"), OUTCOME_STATUS_OK);

        simulation.getScheduler().runFor(10_000);
        assertThat(simulation.readJob("job").getForecast().getBytesRemaining()).isGreaterThan(200L * INSERT_BYTES);
        simulation.getScheduler().waitUntil(() -> simulation.getCommittedState().getMapVersion() > 0, 200_000);
    }
}
