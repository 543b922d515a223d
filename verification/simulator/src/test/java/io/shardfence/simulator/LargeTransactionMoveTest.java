package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OperationKind.OPERATION_KIND_SET;
import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.Steps;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.JobState;
import io.shardfence.routing.TagTransaction;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedClient;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A transaction can be four times the largest single write, for which a copy's write credit was designed. */
class LargeTransactionMoveTest {
    private static final ByteString VALUE = ByteString.copyFrom(new byte[Limits.MAX_VALUE_BYTES - 1_000]);
    private static final int KEY_COUNT = 4;
    private static final long BYTES_PER_SECOND = 8 << 20;
    private static final long COMMIT_TIMEOUT_MS = 30_000;
    private static final long TIMEOUT_MS = 10_000;
    private static final long WRITE_INTERVAL_MS = 20;

    private final Simulation simulation =
            new Simulation(1, ClusterShape.createStopped(3, 4, 16, 3, 8), RuleSet.PRODUCTION, 8);
    private final SimulatedClient client = simulation.getCluster().startClient();
    private int appliedCount;

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void reshardCommitsDuringAStreamOfTransactions(int tagCount) {
        simulation.startCluster();
        // Every run begins at 08:00, so only jobs move chunks.
        simulation.requireOutcome(Commands.createScheduleUpdate("window", "20:00-20:01"), OUTCOME_STATUS_OK);
        simulation.requireOutcome(Commands.createStart("start"), OUTCOME_STATUS_OK);
        for (int tag = 0; tag < tagCount; tag++) {
            String prefix = "{" + tag + "}";
            repeatTransaction(new TagTransaction(IntStream.range(0, KEY_COUNT)
                    .mapToObj(
                            index -> Steps.beginStep(OPERATION_KIND_SET, ByteString.copyFromUtf8(prefix + index), VALUE)
                                    .build())
                    .toList()));
        }
        simulation.waitUntil("the tags are written", () -> appliedCount >= tagCount);
        Command.Builder reshard = Commands.createReshard("job", "0%..100%", 3).toBuilder();
        reshard.getReshardBuilder().setBytesPerSecond(BYTES_PER_SECOND);
        simulation.requireOutcome(reshard.build(), OUTCOME_STATUS_OK);
        long deadlineMs = simulation.getScheduler().getNowMs() + COMMIT_TIMEOUT_MS;

        while (simulation.readJob("job").getState() == JobState.JOB_STATE_RUNNING
                && simulation.getScheduler().getNowMs() < deadlineMs) {
            simulation.getScheduler().runFor(100);
        }

        assertThat(simulation.readJob("job").getState()).isEqualTo(JobState.JOB_STATE_COMMITTED);
    }

    private void repeatTransaction(TagTransaction transaction) {
        client.client()
                .execute(
                        transaction.getKind(),
                        transaction.getFirstKey(),
                        transaction.encodeValue(),
                        TIMEOUT_MS,
                        result -> {
                            appliedCount += result.isFailure() ? 0 : 1;
                            simulation.getScheduler().schedule(WRITE_INTERVAL_MS, () -> repeatTransaction(transaction));
                        });
    }
}
