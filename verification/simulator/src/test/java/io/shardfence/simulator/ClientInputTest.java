package io.shardfence.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.shardfence.checker.OperationType;
import io.shardfence.client.DataResult;
import io.shardfence.protocol.Restores;
import io.shardfence.protocol.wire.AbandonMode;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.RestoreRecord;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.Draws;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedCluster;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** An exception in the logic stops a node, and one from a log entry stops every replica, so no request may cause one. */
class ClientInputTest {
    private static final int CLIENT_ADDRESS = -1_000;
    private static final List<Long> NUMBERS = List.of(
            0L,
            0L,
            1L,
            2L,
            16L,
            -1L,
            (long) Integer.MAX_VALUE,
            (long) Integer.MIN_VALUE,
            Long.MAX_VALUE,
            Long.MIN_VALUE);
    private static final List<String> TEXTS = List.of("", "a", "-1", "0%..100%", "9".repeat(20), "x".repeat(5_000));

    private final Simulation simulation =
            new Simulation(1, ClusterShape.createStopped(3, 3, 16, 3, 8), RuleSet.PRODUCTION, 16);
    private final SimulatedCluster cluster = simulation.getCluster();
    private final Random random = new Random(1);

    @Test
    void requestsWithExtremeFieldsStopNoNode() {
        simulation.startCluster();
        for (int count = 0; count < 30_000; count++) {
            Envelope.Builder request = Envelope.newBuilder();
            switch (count % 3) {
                case 0 -> fillFields(request.getDataRequestBuilder());
                case 1 -> fillFields(request.getShardQueryBuilder());
                default -> fillFields(request.getAdminRequestBuilder());
            }
            cluster.getNetwork()
                    .injectMessage(
                            CLIENT_ADDRESS,
                            Draws.pickOne(random, cluster.getMembers()).getId(),
                            request.build(),
                            0);
            simulation.getScheduler().runFor(1);
        }
        abandonUnfinishedRestore();

        assertThat(simulation.runOperations(OperationType.GET, simulation.getAllKeys()))
                .noneMatch(DataResult::isFailure);
    }

    @Test
    void writeToAFullDiskNamesTheCause() {
        simulation.startCluster();
        simulation.runOperations(OperationType.SET, simulation.getAllKeys());
        cluster.getMembers().forEach(node -> node.getDisk().setCongested(true));

        assertThat(simulation
                        .runOperations(OperationType.SET, List.of(0))
                        .get(0)
                        .reason())
                .contains("disk is nearly full");
    }

    @Test
    void writesSucceedWhileOneServerHasANearlyFullDisk() {
        simulation.startCluster();
        for (var node : cluster.getMembers()) {
            node.getDisk().setCongested(true);
            simulation.getScheduler().runFor(2_000);

            assertThat(simulation.runOperations(OperationType.SET, simulation.getAllKeys()))
                    .noneMatch(DataResult::isFailure);
            node.getDisk().setCongested(false);
        }
    }

    /** A random request can be a valid start of a restore, after which the shards rightly refuse reads. */
    private void abandonUnfinishedRestore() {
        RestoreRecord restore = simulation.readStatus().getRestore();
        if (Restores.isUnfinished(restore)) {
            Command.Builder command = Command.newBuilder().setId("abandon");
            command.getAbandonRestoreBuilder()
                    .setVersion(restore.getVersion())
                    .setMode(AbandonMode.ABANDON_MODE_ACCEPT_DATA_LOSS);
            simulation.requireOutcome(command.build(), OutcomeStatus.OUTCOME_STATUS_OK);
        }
    }

    /** Of a oneof, each alternative is equally likely. */
    private Message.Builder fillFields(Message.Builder message) {
        for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
            if (field.isRepeated()) {
                message.addRepeatedField(field, drawValue(message, field));
            } else if (field.getRealContainingOneof() == null
                    ? random.nextInt(4) > 0
                    : random.nextInt(field.getRealContainingOneof().getFields().indexOf(field) + 1) == 0) {
                message.setField(field, drawValue(message, field));
            }
        }
        return message;
    }

    private Object drawValue(Message.Builder message, FieldDescriptor field) {
        return switch (field.getJavaType()) {
            case INT -> Draws.pickOne(random, NUMBERS).intValue();
            case LONG -> Draws.pickOne(random, NUMBERS);
            case FLOAT -> Draws.pickOne(random, NUMBERS).floatValue();
            case DOUBLE -> Draws.pickOne(random, NUMBERS).doubleValue();
            case BOOLEAN -> random.nextBoolean();
            case STRING -> Draws.pickOne(random, TEXTS);
            case BYTE_STRING -> ByteString.copyFromUtf8(Draws.pickOne(random, TEXTS));
            case ENUM -> field.getEnumType().findValueByNumberCreatingIfUnknown(random.nextInt(8));
            case MESSAGE -> fillFields(message.newBuilderForField(field)).build();
        };
    }
}
