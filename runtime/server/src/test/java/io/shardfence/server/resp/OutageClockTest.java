package io.shardfence.server.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.client.DataResult.Status;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OutageClockTest {
    private final TestConnection connection = new TestConnection(1, null);

    @AfterEach
    void releaseBuffers() {
        connection.channel.finishAndReleaseAll();
    }

    @ParameterizedTest
    @CsvSource({"28000, +OK", "31000, -UNAVAILABLE"})
    void writeExpiresDuringALongPause(long pauseMs, String expectedPrefix) {
        connection.stallLoop(pauseMs);

        assertThat(connection.runCommand("GET", "a")).isEqualTo("$-1\r\n");
        assertThat(connection.runCommand("SET", "a", "1")).startsWith(expectedPrefix);
        connection.runLoop(1_100);
        assertThat(connection.runCommand("SET", "a", "1")).isEqualTo("+OK\r\n");
    }

    @ParameterizedTest
    @CsvSource({"true, 15, +OK", "true, 18, -UNAVAILABLE", "false, 18, +OK"})
    void writeExpiresOnlyBehindOperationsThatFail(boolean readsFail, int readCount, String expectedPrefix) {
        if (readsFail) {
            connection.keyspace.failingKeys.put("a", Status.UNAVAILABLE);
        }
        connection.sendBytes("GET a\n".repeat(readCount) + "SET a 1\n");
        for (int index = 0; index < readCount; index++) {
            connection.runLoop(Keyspace.TIMEOUT_MS);
            connection.keyspace.completeOneOperation();
        }
        connection.keyspace.failingKeys.clear();

        assertThat(connection.readReplies().lines().toList().get(readCount)).startsWith(expectedPrefix);
        assertThat(connection.runCommand("SET", "a", "1")).isEqualTo("+OK\r\n");
    }

    @Test
    void writeExpiresBehindScansThatFail() {
        connection.keyspace.failsScans = true;
        connection.sendBytes("SCAN 0\n".repeat(18) + "SET a 1\n");
        for (int index = 0; index < 18; index++) {
            connection.runLoop(Keyspace.TIMEOUT_MS);
            connection.keyspace.completeOneOperation();
        }

        assertThat(connection.readReplies().lines()).hasSize(19).allMatch(reply -> reply.startsWith("-UNAVAILABLE"));
    }
}
