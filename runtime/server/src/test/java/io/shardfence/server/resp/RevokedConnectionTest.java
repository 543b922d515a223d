package io.shardfence.server.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.Users;
import io.shardfence.protocol.wire.UserTable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RevokedConnectionTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void queuedWritesDoNotStartAfterTheRevocation(boolean isHalfClosed) {
        TestConnection connection = new TestConnection(1, "secret");
        assertThat(connection.runCommand("AUTH", "secret")).isEqualTo("+OK\r\n");
        // Each command waits for the previous one, because they share their keys.
        String pipeline = TestConnection.encodeCommand("MSET", "{tag}a", "1", "{tag}b", "2")
                .repeat(20);
        if (isHalfClosed) {
            connection.sendLastBytes(pipeline);
        } else {
            connection.sendBytes(pipeline);
        }
        connection.runLoop(1);
        int startedCount = connection.keyspace.executedCount;
        assertThat(startedCount).isBetween(1, 19);

        connection.authenticator.setUserTable(
                UserTable.newBuilder().addRetiredFiles(Users.RESP_PASSWORD).build());
        connection.readReplies();

        assertThat(connection.channel.isOpen()).isFalse();
        assertThat(connection.keyspace.executedCount).isEqualTo(startedCount);
    }
}
