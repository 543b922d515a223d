package io.shardfence.server.resp;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each page has one row, as on a fragmented map. All times are simulated. */
class SlowScanTest {
    private final TestConnection connection = new TestConnection(1, null);
    private final FakeKeyspace keyspace = connection.keyspace;

    SlowScanTest() {
        keyspace.maxPageRowCount = 1;
    }

    /** A large tag can be interrupted only after its first 1,000 keys. */
    @ParameterizedTest
    @CsvSource({"key, 100, false, 100", "key, 100, false, 1700", "{tag}, 1100, true, 100"})
    void eachCallEndsWithinTheTimeoutOfOneRead(String prefix, int keyCount, boolean beginsAtHandle, long pageMs) {
        List<String> expectedKeys = addRows(prefix, keyCount);
        List<String> keys = new ArrayList<>();
        String cursor = "0";
        while (beginsAtHandle && !ScannedKeys.hasHandle(Long.parseLong(cursor))) {
            cursor = parseReply(connection.runCommand("SCAN", cursor), keys);
        }

        do {
            sendScan(cursor);
            for (long elapsedMs = 0; keyspace.getPendingCount() > 0; elapsedMs += pageMs) {
                assertThat(elapsedMs).isLessThan(Keyspace.TIMEOUT_MS / 2);
                if (elapsedMs > pageMs) {
                    assertThat(elapsedMs + keyspace.lastTimeoutMs).isEqualTo(Keyspace.TIMEOUT_MS);
                }
                connection.runLoop(pageMs);
                completePage();
            }
            cursor = parseReply(connection.readReplies(), keys);
        } while (!cursor.equals("0"));

        assertThat(keys).containsExactlyInAnyOrderElementsOf(expectedKeys);
    }

    @Test
    void failedPageKeepsTheProgressOfItsCallAndFailsTheNext() {
        List<String> expectedKeys = addRows("key", 10);
        List<String> keys = new ArrayList<>();
        sendScan("0");
        completePage();
        keyspace.failsScans = true;

        String cursor = parseReply(connection.readReplies(), keys);

        assertThat(keys).hasSize(1);
        assertThat(connection.runCommand("SCAN", cursor)).startsWith("-UNAVAILABLE");
        assertThat(keyspace.lastTimeoutMs).isEqualTo(Keyspace.TIMEOUT_MS);
        keyspace.failsScans = false;
        assertThat(parseReply(connection.runCommand("SCAN", cursor), keys)).isEqualTo("0");
        assertThat(keys).containsExactlyInAnyOrderElementsOf(expectedKeys);
    }

    private List<String> addRows(String prefix, int keyCount) {
        List<String> keys =
                IntStream.range(0, keyCount).mapToObj(index -> prefix + index).toList();
        keys.forEach(keyspace::addRow);
        return keys;
    }

    private void sendScan(String cursor) {
        connection.sendBytes(TestConnection.encodeCommand("SCAN", cursor));
        connection.stallLoop(0);
    }

    private void completePage() {
        keyspace.completeOneOperation();
        connection.stallLoop(0);
    }

    /** Adds the reply's keys to {@code keys}, and returns its cursor. */
    private static String parseReply(String reply, List<String> keys) {
        assertThat(reply).startsWith("*2");
        List<String> lines = reply.lines().toList();
        for (int index = 5; index < lines.size(); index += 2) {
            keys.add(lines.get(index));
        }
        return lines.get(2);
    }
}
