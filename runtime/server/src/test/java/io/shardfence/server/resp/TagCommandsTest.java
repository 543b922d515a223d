package io.shardfence.server.resp;

import static io.shardfence.server.resp.TestConnection.encodeBulk;
import static io.shardfence.server.resp.TestConnection.encodeCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.Limits;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The commands on the keys of one tag, where Valkey has nothing to compare with. */
class TagCommandsTest {
    private static final String LARGEST_VALUE = "v".repeat(Limits.MAX_VALUE_BYTES);

    private final TestConnection connection = new TestConnection(1, null);

    @AfterEach
    void expectNoLeakedMemory() {
        connection.channel.finishAndReleaseAll();
        assertThat(connection.budget.getUsedBytes()).isZero();
    }

    @ParameterizedTest
    @CsvSource({
        "MSET a 1 b 2, CROSSSLOT",
        "MSETNX {t}a 1 {t}b 2 {u}a 3, CROSSSLOT",
        "RANGE a b, CROSSSLOT",
        "RANGE {t}a {u}b, CROSSSLOT",
        "RANGE {t}a {t}b AFTER {u}a, CROSSSLOT",
        "RANGE {t}a {t}b LIMIT 0, ERR LIMIT must be",
        "RANGE {t}a {t}b LIMIT, ERR syntax error",
        "RANGE {t}a, ERR wrong number",
        "SET a 1 EX 5, 'ERR syntax error: SET supports only'",
        "EXPIRE a 5, ERR unknown command 'EXPIRE': Shardfence does not support it"
    })
    void refusedCommandHasNoEffect(String command, String error) {
        assertThat(connection.exchangeBytes(command + "\n")).startsWith("-" + error);
        assertThat(connection.keyspace.rows).isEmpty();
    }

    @Test
    void msetPastTheKeyLimitHasNoEffect() {
        String pairs = IntStream.rangeClosed(0, Limits.MAX_STEP_COUNT)
                .mapToObj(index -> " {t}" + index + " v")
                .collect(Collectors.joining());

        assertThat(connection.exchangeBytes("MSET" + pairs + "\n")).startsWith("-ERR a transaction has at most 1024");
        assertThat(connection.keyspace.rows).isEmpty();
    }

    /** The keyspace completes operations in a random order, and the reference gets one command at a time. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void pipelinedCommandsOfOverlappingKeysKeepTheirOrder(long seed) {
        List<String> templates = List.of(
                "SET @ #",
                "MSET @ # @ #",
                "MSETNX @ # @ #",
                "MGET @ @",
                "DEL @ @",
                "INCR @",
                "INCR @",
                "GETDEL @",
                "GET @",
                "RANGE {t} {t}9");
        Random random = new Random(seed);
        TestConnection reference = new TestConnection(seed, null);
        StringBuilder pipeline = new StringBuilder();
        StringBuilder expected = new StringBuilder();
        for (int index = 0; index < 2_000; index++) {
            String command = Pattern.compile("[@#]")
                    .matcher(templates.get(random.nextInt(templates.size())) + "\n")
                    .replaceAll(
                            match -> match.group().equals("@") ? "{t}" + random.nextInt(4) : "" + random.nextInt(100));
            pipeline.append(command);
            expected.append(reference.exchangeBytes(command));
        }

        assertThat(connection.exchangeBytes(pipeline.toString())).isEqualTo(expected.toString());
    }

    @Test
    void pipelinedIncrementsOfOneKeyShareOperations() {
        assertThat(connection.exchangeBytes("INCR k\n".repeat(500))).endsWith(":499\r\n:500\r\n");
        assertThat(connection.keyspace.executedCount).isLessThan(10);
    }

    @Test
    void mergedCommandsWhoseValuesExceedOneResultRunSeparately() {
        connection.runCommand("SET", "k", LARGEST_VALUE);

        assertThat(connection.exchangeBytes("EXISTS k\nSET k 1 NX GET\nGET k\nGETDEL k\nGET k\n"))
                .isEqualTo(":1\r\n" + encodeBulk(LARGEST_VALUE).repeat(3) + "$-1\r\n");
    }

    @Test
    void transactionWhoseValuesExceedTheLimitHasNoEffect() {
        connection.runCommand("MSET", "{t}a", LARGEST_VALUE, "{t}b", LARGEST_VALUE);
        connection.runCommand("WATCH", "{t}a");

        assertThat(connection.exchangeBytes("MULTI\nGETDEL {t}a\nGETDEL {t}b\nEXEC\n"))
                .contains("-ERR the returned values exceed");
        assertThat(connection.keyspace.rows).hasSize(2);
    }

    @Test
    void largeMgetPrecedesALaterWriteOfItsConnection() {
        String[] mget = storeLargeRows(9);

        assertThat(connection.exchangeBytes(encodeCommand(mget) + "DEL {t}8\n"))
                .isEqualTo("*9\r\n" + encodeBulk(LARGEST_VALUE).repeat(9) + ":1\r\n");
    }

    /** Another client writes one of the keys after each number of the command's operations in turn. */
    @Test
    void largeMgetIsOneInstantOrAnError() {
        Set<Character> replyTypes = new HashSet<>();
        for (int operationCount = 0; operationCount < 16; operationCount++) {
            connection.sendBytes(encodeCommand(storeLargeRows(9)));
            connection.channel.runPendingTasks();
            for (int count = 0; count < operationCount && connection.keyspace.getPendingCount() > 0; count++) {
                connection.keyspace.completeOneOperation();
                connection.channel.runPendingTasks();
            }
            connection.keyspace.addRow("{t}0");
            connection.keyspace.addRow("{t}8");
            String reply = connection.readReplies();

            replyTypes.add(reply.charAt(0));
            assertThat(reply.startsWith("-UNAVAILABLE a key may have been written")
                            || reply.startsWith("*9\r\n$0\r\n") == reply.endsWith("$0\r\n\r\n"))
                    .isTrue();
        }
        assertThat(replyTypes).containsExactlyInAnyOrder('*', '-');
    }

    @ParameterizedTest
    @CsvSource(delimiter = '=', textBlock = """
            a{t}1 a{t}4 = a{t}1 a{t}2 a{t}3
            a{t}1 a{t}4 REV = a{t}3 a{t}2 a{t}1
            a{t} a{t}9 AFTER a{t}1 LIMIT 3 = a{t}2 a{t}3 a{t}4
            a{t} a{t}9 rev after a{t}3 limit 2 = a{t}2 a{t}1
            a{t}3 a{t}9 AFTER a{t}0 = a{t}3 a{t}4
            a{t} a{t}2 REV AFTER a{t}9 = a{t}1 a{t}0
            a{t}4 z{t}9 LIMIT 2 = a{t}4 z{t}0
            a{t}3 a{t}4 WITHVALUES = a{t}3 value
            a{t}4 a{t}1 =
            """)
    void rangeSpansPages(String arguments, String elements) {
        connection.keyspace.maxPageRowCount = 2;
        for (String key : List.of("a{t}0", "a{t}1", "a{t}2", "a{t}3", "a{t}4", "t", "z{t}0", "a{u}2")) {
            connection.runCommand("SET", key, "value");
        }

        assertThat(connection.exchangeBytes("RANGE " + arguments + "\n"))
                .isEqualTo(encodeCommand(elements == null ? new String[0] : elements.split(" ", -1)));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"SCAN 0 MATCH i:{m7}:50*", "RANGE i:{m7}:50 i:{m7}:51", "RANGE i:{m7}: i:{m7}:9 REV LIMIT 11"})
    void readOfATagVisitsOnlyTheRowsThatItReturns(String command) {
        IntStream.range(0, 20_000)
                .forEach(index -> connection.keyspace.addRow("i:{m" + index % 20 + "}:" + index / 20));

        assertThat(connection.exchangeBytes(command + "\n")).matches("(?s)(\\*2\r\n\\$1\r\n0\r\n)?\\*11\r\n.*");
        assertThat(connection.keyspace.scannedCount).isEqualTo(11);
    }

    @Test
    void scanWithAWildcardBeforeItsTagFindsTheKeysOfOtherTags() {
        connection.keyspace.addRow("{u}{t}");

        assertThat(connection.exchangeBytes("SCAN 0 MATCH *{t}*\n")).contains("{u}{t}");
    }

    @Test
    void infoNeedsNoShardButDbsizeDoes() {
        connection.keyspace.failsScans = true;

        assertThat(connection.runCommand("INFO"))
                .contains("loading:0", "connected_clients:1")
                .doesNotContain("db0");
        assertThat(connection.runCommand("DBSIZE")).startsWith("-UNAVAILABLE");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"INFO", "DBSIZE", "RANGE {t} {t}9 WITHVALUES", "MGET {t}0 {t}1 {t}2 {t}3 {t}4", "WATCH {t}0 {t}1"
            })
    void closeDuringACommandFreesItsMemory(String command) {
        storeLargeRows(5);
        connection.sendBytes(command + "\n");
        connection.channel.runPendingTasks();
        assertThat(connection.keyspace.getPendingCount()).isPositive();

        var unused = connection.channel.close();
        connection.readReplies();

        assertThat(connection.budget.getUsedBytes()).isZero();
    }

    /** Returns an MGET of the rows. */
    private String[] storeLargeRows(int rowCount) {
        List<String> command = new ArrayList<>(List.of("MGET"));
        for (int index = 0; index < rowCount; index++) {
            connection.runCommand("SET", "{t}" + index, LARGEST_VALUE);
            command.add("{t}" + index);
        }
        return command.toArray(String[]::new);
    }
}
