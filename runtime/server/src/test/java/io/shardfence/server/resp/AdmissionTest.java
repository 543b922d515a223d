package io.shardfence.server.resp;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AdmissionTest {
    private static final int COMMAND_COUNT = 300;

    @Test
    void connectionAtItsShareStopsReadingAndLaterAnswersEveryCommand() {
        TestConnection connection = new TestConnection(1, null);
        connection.keyspace.operationLimit = 10;

        connection.sendBytes(IntStream.range(0, COMMAND_COUNT)
                .mapToObj(index -> "SET key" + index + " value\n")
                .collect(Collectors.joining()));
        connection.runLoop(1);

        assertThat(connection.keyspace.getPendingCount()).isEqualTo(10);
        assertThat(connection.channel.config().isAutoRead()).isFalse();
        assertThat(connection.readReplies()).isEqualTo("+OK\r\n".repeat(COMMAND_COUNT));
        connection.channel.finishAndReleaseAll();
    }

    @Test
    void onlyConnectionsWithOperationsDivideTheLimit() {
        FakeKeyspace keyspace = new FakeKeyspace(1);
        keyspace.operationLimit = 10;
        Admission admission = new Admission(keyspace);
        Admission.Share share = admission.openShare();
        Admission.Share other = admission.openShare();
        share.finishTurn(5);

        other.finishTurn(1);
        other.finishTurn(2);
        assertThat(share.hasCapacity(4)).isTrue();
        assertThat(share.hasCapacity(5)).isFalse();

        other.finishTurn(0);
        assertThat(share.hasCapacity(9)).isTrue();
    }
}
