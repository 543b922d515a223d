package io.shardfence.server.resp;

import static io.shardfence.server.resp.TestConnection.encodeBulk;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.client.DataResult.Status;
import io.shardfence.protocol.Limits;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RespCommandsTest {
    private final TestConnection connection = new TestConnection(1, null);

    @Test
    void dataCommandsReplyAsRedisDoes() {
        assertThat(connection.exchangeBytes("SET a 1 XX\nset a 1 nx\nSET a 2 NX\nSET a 3 XX\nGET a\nGET b\n"))
                .isEqualTo("$-1\r\n+OK\r\n$-1\r\n+OK\r\n$1\r\n3\r\n$-1\r\n");
        assertThat(connection.exchangeBytes("MGET a b a\nEXISTS a b a\nDEL a b a\nEXISTS a\n"))
                .isEqualTo("*3\r\n$1\r\n3\r\n$-1\r\n$1\r\n3\r\n:2\r\n:1\r\n:0\r\n");
    }

    @Test
    void keysAndValuesAreBinaryAndMayBeEmpty() {
        connection.runCommand("SET", "", "\0\r\n\u00ff");
        connection.runCommand("SET", "\r\n", "");

        assertThat(connection.runCommand("MGET", "", "\r\n"))
                .isEqualTo("*2\r\n" + encodeBulk("\0\r\n\u00ff") + encodeBulk(""));
    }

    @Test
    void inlineCommandsSupportQuotesAndEscapes() {
        assertThat(connection.exchangeBytes("\r\nECHO \"a b\\x41\\n\"\r\nECHO 'it\\'s'\n"))
                .isEqualTo(encodeBulk("a bA\n") + encodeBulk("it's"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SET a 1 EX 10",
                "SET a 1 NX XX",
                "SET a",
                "GET",
                "GET a b",
                "DEL",
                "APPEND a 1",
                "SELECT 1",
                "SCAN",
                "SCAN x",
                "SCAN -1",
                "SCAN 512",
                "SCAN 12345",
                "SCAN 0 COUNT 0",
                "SCAN 0 COUNT",
                "CONFIG SET a b",
                "CLIENT KILL",
                "HELLO 2 AUTH",
                "EXEC"
            })
    void unsupportedCommandGetsOneErrorAndWritesNothing(String line) {
        assertThat(connection.exchangeBytes(line + "\r\n")).matches("-ERR [^\r\n]+\r\n");
        assertThat(connection.keyspace.rows).isEmpty();
        assertThat(connection.runCommand("SET", "a", "1")).isEqualTo("+OK\r\n");
    }

    @Test
    void helloSwitchesTheProtocolOfLaterRepliesOnly() {
        assertThat(connection.exchangeBytes("GET a\nHELLO 3\nGET a\nHELLO 4\n"))
                .startsWith("$-1\r\n%7\r\n")
                .contains("*0\r\n_\r\n-NOPROTO");
    }

    @Test
    void errorCannotForgeASecondReply() {
        assertThat(connection.runCommand("x\r\n+OK")).matches("-ERR unknown command 'x\\?\\?\\+OK'[^\r\n]+\r\n");
    }

    @Test
    void unavailableRowIsAnErrorAndNeverNull() {
        connection.keyspace.failingKeys.put("down", Status.UNAVAILABLE);

        assertThat(connection.exchangeBytes("GET down\nMGET a down\nEXISTS down a\n"))
                .isEqualTo("-UNAVAILABLE injected\r\n".repeat(3));
    }

    @Test
    void failedDeleteIsUnknownExactlyWhenItMayHaveDeleted() {
        connection.keyspace.failingKeys.put("down", Status.UNAVAILABLE);
        connection.keyspace.failingKeys.put("lost", Status.UNKNOWN);
        connection.runCommand("SET", "a", "1");

        assertThat(connection.runCommand("DEL", "a", "k".repeat(Limits.MAX_KEY_BYTES + 1)))
                .startsWith("-ERR key of");
        assertThat(connection.runCommand("DEL", "absent", "down")).startsWith("-UNAVAILABLE");
        assertThat(connection.runCommand("DEL", "down", "lost")).startsWith("-UNKNOWN");
        assertThat(connection.runCommand("DEL", "a", "down")).startsWith("-UNKNOWN");
    }

    @ParameterizedTest
    @ValueSource(strings = {"AUTH secret", "AUTH default secret", "HELLO 3 AUTH default secret"})
    void clusterWithoutCredentialsRefusesAPassword(String line) {
        assertThat(connection.exchangeBytes(line + "\nGET a\n"))
                .matches("-ERR AUTH .*without any password configured.*\r\n\\$-1\r\n");
    }

    @Test
    void nothingButAuthenticationRunsBeforeIt() {
        TestConnection guarded = new TestConnection(1, "secret");

        assertThat(guarded.exchangeBytes("SET a 1\nPING\nHELLO 2\nAUTH wrong\nAUTH root secret\nGET a\n"))
                .matches("(-NOAUTH.*\r\n){3}(-WRONGPASS.*\r\n){2}-NOAUTH.*\r\n");
        assertThat(guarded.exchangeBytes("AUTH secret\nGET a\n")).isEqualTo("+OK\r\n$-1\r\n");
        assertThat(new TestConnection(1, "secret").exchangeBytes("HELLO 2 AUTH default secret\nPING\n"))
                .startsWith("*14\r\n")
                .endsWith("+PONG\r\n");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 7, 1_000})
    void scanReturnsEveryKeyOnceEvenWhenKeysShareAPosition(int count) {
        List<String> expected = new ArrayList<>();
        for (int index = 0; index < 200; index++) {
            expected.add((index % 2 == 0 ? "{tag}" : "plain") + index);
            connection.runCommand("SET", expected.get(index), "value");
        }

        assertThat(scanAllKeys("*", count)).containsExactlyInAnyOrderElementsOf(expected);
        assertThat(scanAllKeys("plain?", count))
                .containsExactlyInAnyOrder("plain1", "plain3", "plain5", "plain7", "plain9");
    }

    @Test
    void scanSplitsATagWhoseKeysExceedOneReply() {
        List<String> expected = new ArrayList<>(List.of("plain1", "plain2", "plain3"));
        for (int index = 0; index < MultiKeyExecution.MAX_REPLY_BYTES / 1_000 + 5_000; index++) {
            expected.add("{tag}" + "k".repeat(990) + index);
        }
        expected.forEach(connection.keyspace::addRow);

        assertThat(scanAllKeys("*", 1_000).stream()
                        .sorted()
                        .toList()
                        .equals(expected.stream().sorted().toList()))
                .isTrue();
        assertThat(connection.budget.getUsedBytes()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"refund:*, refund:", "~*, ~", "{tag}m*, {tag}m", "{ta\\g}m?*, {tag}m", "{tag}[m]*, {tag}m"})
    void scanSkipsTheKeysOfATagThatLackThePrefixOfItsPattern(String pattern, String prefix) {
        List<String> expected = new ArrayList<>();
        for (int index = 0; index < 5_000; index++) {
            connection.keyspace.addRow("{tag}" + (index % 2 == 0 ? "a" : "z") + index);
            if (index < 30) {
                expected.add(prefix + index);
            }
        }
        expected.forEach(connection.keyspace::addRow);

        assertThat(scanAllKeys(pattern, 10)).containsExactlyInAnyOrderElementsOf(expected);
        assertThat(connection.keyspace.scannedCount).isLessThan(pattern.contains("[") ? 6_000 : 200);
    }

    @Test
    void oneScanCallReadsOnlyAPartOfALargeTag() {
        int rowCount = 5_000;
        for (int index = 0; index < rowCount; index++) {
            connection.keyspace.addRow("{tag}" + index);
        }

        List<Integer> scannedCounts = new ArrayList<>();
        String cursor = "0";
        do {
            connection.keyspace.scannedCount = 0;
            cursor = connection
                    .exchangeBytes("SCAN " + cursor + " MATCH *absent COUNT 10\n")
                    .lines()
                    .toList()
                    .get(2);
            scannedCounts.add(connection.keyspace.scannedCount);
        } while (!cursor.equals("0"));

        assertThat(scannedCounts).allMatch(count -> count < rowCount / 2);
    }

    @Test
    void scanSeesEarlierPipelinedWritesAndNoLaterOnes() {
        assertThat(connection.exchangeBytes("SET a 1\nSCAN 0\nSET b 1\n"))
                .isEqualTo("+OK\r\n*2\r\n$1\r\n0\r\n*1\r\n$1\r\na\r\n+OK\r\n");
    }

    @ParameterizedTest
    @CsvSource({
        "h?llo, hello, true",
        "h*llo, hllo, true",
        "h*llo, hellos, false",
        "h[ae]llo, hallo, true",
        "h[^e]llo, hello, false",
        "h[a-c]llo, hbllo, true",
        "h\\*, h*, true",
        "h\\*, ha, false",
        "*a*b, xaybzb, true",
        "a[, a, false",
        "a**, a, true",
        "*, '', true",
        "**, '', false",
        "[a-], -, false",
        "[a-], ^, true",
        "[a\\-], -, true",
        "[\\a-c], b, false",
        "[\\a-c], -, true"
    })
    void globMatchesAsRedisDoes(String pattern, String text, boolean expected) {
        assertThat(new GlobPattern(ByteString.copyFromUtf8(pattern)).matches(ByteString.copyFromUtf8(text)))
                .isEqualTo(expected);
    }

    private List<String> scanAllKeys(String pattern, int count) {
        List<String> keys = new ArrayList<>();
        String cursor = "0";
        do {
            String[] lines = connection
                    .runCommand("SCAN", cursor, "MATCH", pattern, "COUNT", "" + count)
                    .lines()
                    .toArray(String[]::new);
            cursor = lines[2];
            assertThat(Long.parseLong(cursor)).isLessThan(1L << 53);
            for (int index = 5; index < lines.length; index += 2) {
                keys.add(lines[index]);
            }
        } while (!cursor.equals("0"));
        return keys;
    }
}
