package io.shardfence.httpapi;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardfence.protocol.wire.CommandReply;
import io.shardfence.protocol.wire.HistoryReply;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.OwnershipChange;
import java.nio.charset.StandardCharsets;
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
    void longFieldNameIsRefusedBeforeTheParserRemembersIt() {
        byte[] text = ("{\"" + "a".repeat(1_000) + "\":1}").getBytes(StandardCharsets.UTF_8);

        assertThatThrownBy(() -> Json.parseObject(text)).isInstanceOf(InvalidInputException.class);
    }
}
