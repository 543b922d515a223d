package io.shardfence.server.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.client.DataResult.Status;
import io.shardfence.protocol.Limits;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** WATCH does not fail in Redis, so a client may ignore its reply. */
class FailedWatchTest {
    private static final String TRANSACTION = "MULTI\nSET {t}a 1\nEXEC\n";

    private final TestConnection connection = new TestConnection(1, null);

    @ParameterizedTest
    @ValueSource(strings = {"unavailable", "other tag", "long key", "oversized argument"})
    void execIsNullAfterAFailedFirstWatch(String cause) {
        connection.keyspace.failingKeys.put("{t}a", Status.UNAVAILABLE);
        String secondKey = switch (cause) {
            case "other tag" -> "{u}a";
            case "long key" -> "{t}" + "k".repeat(Limits.MAX_KEY_BYTES);
            case "oversized argument" -> "{t}" + "k".repeat(Limits.MAX_VALUE_BYTES);
            default -> "{t}c";
        };
        assertThat(connection.runCommand("WATCH", "{t}a", secondKey)).startsWith("-");
        connection.keyspace.failingKeys.clear();
        assertThat(connection.runCommand("WATCH", "{t}b")).isEqualTo("+OK\r\n");

        assertThat(connection.exchangeBytes(TRANSACTION)).endsWith("*-1\r\n");
        assertThat(connection.keyspace.rows).isEmpty();
        connection.runCommand("WATCH", "{t}a");
        assertThat(connection.exchangeBytes(TRANSACTION)).endsWith("*1\r\n+OK\r\n");
    }

    @Test
    void unwatchForgetsAFailedWatch() {
        assertThat(connection.runCommand("WATCH", "{t}a", "{u}a")).startsWith("-CROSSSLOT");
        connection.runCommand("UNWATCH");
        connection.runCommand("WATCH", "{t}a");

        assertThat(connection.exchangeBytes(TRANSACTION)).endsWith("*1\r\n+OK\r\n");
    }
}
