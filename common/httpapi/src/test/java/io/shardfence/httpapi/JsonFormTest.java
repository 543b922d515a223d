package io.shardfence.httpapi;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.shardfence.protocol.wire.CommandReply;
import io.shardfence.protocol.wire.GroupProblem;
import io.shardfence.protocol.wire.HistoryReply;
import io.shardfence.protocol.wire.Job;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.OwnershipChange;
import io.shardfence.protocol.wire.StatusReply;
import io.shardfence.protocol.wire.Topology;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;

class JsonFormTest {
    @Test
    void commandReplyHasNumbersAndOmitsAbsentFields() {
        CommandReply reply = CommandReply.newBuilder()
                .setId("nightly")
                .setOutcome(Outcome.newBuilder()
                        .setStatus(OutcomeStatus.OUTCOME_STATUS_TOO_LATE)
                        .setTimeUs(1799283600004211L)
                        .setMovesDrained(0))
                .build();

        assertThat(Json.formatText(reply))
                .isEqualTo("{\"id\":\"nightly\",\"replayed\":false,\"outcome\":"
                        + "{\"status\":\"too_late\",\"time_us\":1799283600004211,\"moves_drained\":0}}");
    }

    @Test
    void historyHasHexPositionsZeroesAndNulls() {
        HistoryReply reply = HistoryReply.newBuilder()
                .addChanges(
                        OwnershipChange.newBuilder().setMapVersion(1).setEnd(-1).setTo(2))
                .build();

        assertThat(Json.formatText(reply))
                .isEqualTo("{\"changes\":[{\"map_version\":1,\"time_us\":0,\"start\":\"0000000000000000\","
                        + "\"end\":\"ffffffffffffffff\",\"from\":0,\"to\":2,\"job\":null}],\"next\":null}");
    }

    @Test
    void replyFromNewerServerMayHaveUnknownFields() {
        byte[] body = "{\"id\":\"a\",\"added_later\":[1]}".getBytes(StandardCharsets.UTF_8);

        assertThat(ProtoBinder.LENIENT
                        .bindFields(Json.parseObject(body), CommandReply.newBuilder())
                        .getId())
                .isEqualTo("a");
    }

    @Test
    void replyFromNewerServerMayHaveUnknownEnumValues() {
        byte[] body = "{\"severity\":\"added_later\",\"reason\":\"r\"}".getBytes(StandardCharsets.UTF_8);

        assertThat(ProtoBinder.LENIENT
                        .bindFields(Json.parseObject(body), GroupProblem.newBuilder())
                        .build())
                .isEqualTo(GroupProblem.newBuilder().setReason("r").build());
    }

    @Test
    void longFieldNameIsRefusedBeforeTheParserRemembersIt() {
        byte[] text = ("{\"" + "a".repeat(1_000) + "\":1}").getBytes(StandardCharsets.UTF_8);

        assertThatThrownBy(() -> Json.parseObject(text)).isInstanceOf(InvalidInputException.class);
    }

    /** Some fields are set only in rare states, such as after an upgrade. */
    @Test
    void everyFieldOfTheCommonRepliesHasAJsonForm() {
        for (Message prototype : List.of(
                Topology.getDefaultInstance(),
                StatusReply.getDefaultInstance(),
                Job.getDefaultInstance(),
                CommandReply.getDefaultInstance())) {
            Message message = fillFields(prototype.newBuilderForType());
            byte[] body = Json.formatText(message).getBytes(StandardCharsets.UTF_8);

            assertThat(ProtoBinder.LENIENT
                            .bindFields(Json.parseObject(body), prototype.newBuilderForType())
                            .build())
                    .isEqualTo(message);
        }
    }

    private static Message fillFields(Message.Builder builder) {
        for (FieldDescriptor field : builder.getDescriptorForType().getFields()) {
            Object value = switch (field.getJavaType()) {
                case INT -> Integer.valueOf(1);
                case LONG -> Long.valueOf(1);
                case BOOLEAN -> true;
                case STRING -> "text";
                case ENUM -> field.getEnumType().getValues().get(1);
                case MESSAGE -> fillFields(builder.newBuilderForField(field));
                default -> throw new AssertionError(field.getFullName() + " has no JSON form");
            };
            if (field.isRepeated()) {
                builder.addRepeatedField(field, value);
            } else {
                builder.setField(field, value);
            }
        }
        return builder.build();
    }
}
