package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_INVALID;
import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.UnknownFieldSet;
import io.shardfence.checker.OperationType;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.RowChecksums;
import io.shardfence.protocol.UnknownFields;
import io.shardfence.protocol.env.Tracer;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.CoordinatorAction;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.JobState;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.RowList;
import io.shardfence.protocol.wire.ShardEntry;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.workload.OperatorClient;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A sender of a later release adds a field or an enum value that no node knows. It must reach no log. */
class UnknownFieldTest implements Tracer {
    private static final UnknownFieldSet LATER_FIELD = UnknownFieldSet.newBuilder()
            .addField(9_000, UnknownFieldSet.Field.newBuilder().addVarint(1).build())
            .build();

    private final Simulation simulation =
            new Simulation(1, ClusterShape.createStopped(3, 2, 16, 1, 4), RuleSet.PRODUCTION, 32);
    private final SimulatedCluster cluster = simulation.getCluster();
    private int extendedMessageCount;

    @BeforeEach
    void startCluster() {
        cluster.addTracer(this);
        simulation.startCluster();
    }

    @Override
    public void onShardEntry(int shard, long index, ShardEntry entry, boolean accepted) {
        assertThat(UnknownFields.findField(entry)).isNull();
    }

    @Override
    public void onCoordinatorAction(long index, int ordinal, long term, CoordinatorAction action, boolean accepted) {
        assertThat(UnknownFields.findField(action)).isNull();
    }

    @Test
    void writeIsRefused() {
        extendMessages(
                Envelope::hasDataRequest,
                message -> message.getDataRequestBuilder()
                        .getOperationsBuilderList()
                        .forEach(operation -> operation.setUnknownFields(LATER_FIELD)));

        assertWriteIsRefused();
    }

    @Test
    void bulkLoadIsRefused() {
        extendMessages(
                Envelope::hasDataRequest,
                message -> message.getDataRequestBuilder()
                        .getOperationsBuilderList()
                        .forEach(operation -> {
                            RowList.Builder rows = RowList.newBuilder();
                            rows.addRowsBuilder()
                                    .mergeFrom(RowChecksums.createRow(operation.getKey(), operation.getValue()))
                                    .setUnknownFields(LATER_FIELD);
                            operation
                                    .setKind(OperationKind.OPERATION_KIND_LOAD)
                                    .setValue(rows.build().toByteString());
                            operation.setChecksum(
                                    RowChecksums.computeChecksum(operation.getKey(), operation.getValue()));
                        }));

        assertWriteIsRefused();
    }

    @Test
    void commandIsRefused() {
        Command.Builder stop = Commands.createStop("stop").toBuilder();
        stop.getStopBuilder().setUnknownFields(LATER_FIELD);

        Outcome outcome = simulation
                .requireReply(callback -> simulation
                        .getOperator()
                        .sendRequest(
                                AdminRequest.newBuilder().setCommand(stop), OperatorClient.MAX_TIMEOUT_MS, callback))
                .getCommand()
                .getOutcome();

        assertThat(outcome.getStatus()).isEqualTo(OUTCOME_STATUS_INVALID);
        assertThat(outcome.getReason()).contains("field 9000 of StopCommand");
    }

    @Test
    void directivesAndCopyRequestsAreLoggedWithoutIt() {
        extendMessages(
                Envelope::hasDirective, message -> message.getDirectiveBuilder().setUnknownFields(LATER_FIELD));
        extendMessages(
                Envelope::hasCopyRequest,
                message -> message.getCopyRequestBuilder().setUnknownFields(LATER_FIELD));

        runReshard();

        assertThat(extendedMessageCount).isPositive();
    }

    @Test
    void directiveWithAnUnknownPhaseIsNotLogged() {
        int laterPhase = 9_000;
        int ignoredDirectiveCount = 5;
        cluster.addTracer(new Tracer() {
            @Override
            public void onShardEntry(int shard, long index, ShardEntry entry, boolean accepted) {
                assertThat(entry.getDirective().getCopiesList()).noneMatch(copy -> copy.getPhaseValue() == laterPhase);
            }
        });
        extendMessages(
                message -> message.getDirective().getCopiesCount() > 0 && extendedMessageCount < ignoredDirectiveCount,
                message -> message.getDirectiveBuilder().getCopiesBuilder(0).setPhaseValue(laterPhase));

        runReshard();

        assertThat(extendedMessageCount).isEqualTo(ignoredDirectiveCount);
    }

    private void runReshard() {
        simulation.requireOutcome(Commands.createStartByHold("start", "default"), OUTCOME_STATUS_OK);
        simulation.requireOutcome(Commands.createReshard("job", "0%..100%", 1), OUTCOME_STATUS_OK);

        simulation.waitWhile(() -> Optional.of("the job runs")
                .filter(unused -> simulation.readJob("job").getState() != JobState.JOB_STATE_COMMITTED));
    }

    private void assertWriteIsRefused() {
        // The recorder takes every refusal of its own well-formed requests for a fault.
        assertThatThrownBy(() -> simulation.runOperations(OperationType.SET, List.of(0)))
                .hasMessageContaining("refused the request as invalid");
    }

    private void extendMessages(Predicate<Envelope> filter, Consumer<Envelope.Builder> extension) {
        cluster.getNetwork().addFilter((sender, receiver, lane, message) -> {
            if (!filter.test(message)) {
                return true;
            }
            Envelope.Builder extended = message.toBuilder();
            extension.accept(extended);
            extendedMessageCount++;
            cluster.getNetwork().injectMessage(sender, receiver, extended.build(), 100);
            return false;
        });
    }
}
