package io.shardfence.server.resp;

import static io.shardfence.server.resp.TestConnection.encodeBulk;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.client.DataResult.Status;
import io.shardfence.protocol.Limits;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TransactionCommandsTest {
    private static final String ABORTED = "-EXECABORT Transaction discarded because of previous errors.\r\n";

    private final TestConnection connection = new TestConnection(1, null);

    @AfterEach
    void expectNoLeakedMemory() {
        connection.channel.finishAndReleaseAll();
        assertThat(connection.budget.getUsedBytes()).isZero();
    }

    /** The replies are those of Valkey 9.1. A semicolon ends a command, and a bar ends a line of the replies. */
    @ParameterizedTest
    @CsvSource(delimiter = '=', textBlock = """
            SET a 1 GET;SET a 2 GET;SET a 3 NX GET;SET b 3 GET NX;GET b = $-1|$1|1|$1|2|$-1|$1|3
            SET c 1 XX GET;SET c 2;SET c 3 XX GET;SET c 4 GET GET;GET c = $-1|+OK|$1|2|$1|3|$1|4
            EXEC;DISCARD;UNWATCH = -ERR EXEC without MULTI|-ERR DISCARD without MULTI|+OK
            WATCH = -ERR wrong number of arguments for 'watch' command
            WATCH a;MULTI;EXEC = +OK|+OK|*0
            WATCH a a;MULTI;UNWATCH;PING;GET a;EXEC = +OK|+OK|+QUEUED|+QUEUED|+QUEUED|*3|+OK|+PONG|$-1
            WATCH a;MULTI;SET a 1;DEL a a;MGET a;EXEC = +OK|+OK|+QUEUED|+QUEUED|+QUEUED|*3|+OK|:1|*1|$-1
            WATCH a;SET a 1;WATCH a;MULTI;SET a 2;EXEC;GET a = +OK|+OK|+OK|+OK|+QUEUED|*-1|$1|1
            WATCH a;SET a 1;UNWATCH;WATCH a;MULTI;SET a 2 GET;EXEC = +OK|+OK|+OK|+OK|+OK|+QUEUED|*1|$1|1
            WATCH a;MULTI;SET a 1;DISCARD;GET a = +OK|+OK|+QUEUED|+OK|$-1
            MULTI;WATCH a = +OK|-ERR Command 'watch' not allowed inside a transaction
            """)
    void repliesAreThoseOfValkey(String commands, String replies) {
        assertThat(runCommands(commands)).isEqualTo(replies.replace("|", "\r\n") + "\r\n");
    }

    @ParameterizedTest
    @CsvSource({"SET {t}a 0, *-1", "SET {t}b 0, *-1", "SET {t}c 0, *1"})
    void onlyAWriteOfAWatchedKeyFailsTheWatch(String write, String reply) {
        assertThat(runCommands("WATCH {t}a;SET {t}b 0;WATCH {t}b;" + write + ";MULTI;MSET {t}a 1 {t}c 1;EXEC"))
                .contains("+QUEUED\r\n" + reply + "\r\n");
    }

    @Test
    void execThatArrivedBeforeTheReplyToASecondWatchRunsNothing() {
        runCommands("WATCH {t}a");

        assertThat(connection.exchangeBytes("WATCH {t}b\nMULTI\nSET {t}a 1\nEXEC\n"))
                .contains("-EXECABORT");
        assertThat(connection.keyspace.rows).isEmpty();
    }

    @Test
    void failedWatchIsANullInResp3() {
        assertThat(runCommands("HELLO 3;WATCH a;SET a 1;MULTI;EXEC")).endsWith("+OK\r\n_\r\n");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "WATCH a;UNWATCH;", "WATCH a;MULTI;DISCARD;", "WATCH a;MULTI;EXEC;", "WATCH a b;"})
    void execWithoutAWatchRunsNothing(String prefix) {
        assertThat(runCommands(prefix + "MULTI;SET a 1;EXEC"))
                .contains("+QUEUED\r\n-EXECABORT", "reply to a WATCH", "MSET");
        assertThat(connection.keyspace.rows).isEmpty();
    }

    /** The SCAN keeps the router from parsing the EXEC until the WATCH is answered. */
    @ParameterizedTest
    @ValueSource(strings = {"", "SCAN 0\n"})
    void execThatArrivedBeforeTheReplyToItsWatchRunsNothing(String barrier) {
        assertThat(connection.exchangeBytes("WATCH a\n" + barrier + "MULTI\nSET a 1\nEXEC\n"))
                .contains("-EXECABORT");
        assertThat(connection.keyspace.rows).isEmpty();
    }

    @Test
    void unavailableWatchProtectsNothingAndCanBeRepeated() {
        connection.keyspace.failingKeys.put("a", Status.UNAVAILABLE);
        assertThat(runCommands("WATCH a")).startsWith("-UNAVAILABLE");
        connection.keyspace.failingKeys.clear();

        assertThat(runCommands("MULTI;SET a 1;EXEC")).contains("-EXECABORT");
        assertThat(runCommands("WATCH a;MULTI;SET a 1;EXEC")).endsWith("*1\r\n+OK\r\n");
    }

    @Test
    void unknownOutcomeIsAnErrorAndNeverNull() {
        runCommands("WATCH a;MULTI;SET a 1");
        connection.keyspace.failingKeys.put("a", Status.UNKNOWN);

        assertThat(runCommands("EXEC")).isEqualTo("-UNKNOWN injected\r\n");
    }

    @ParameterizedTest
    @CsvSource({
        "SET b 1, CROSSSLOT",
        "DEL {t}a b, CROSSSLOT",
        "MSET {t}b 1 b 1, CROSSSLOT",
        "SET {t}a 1 EX 10, ERR syntax error",
        "SET {t}a, ERR wrong number",
        "DISCARD now, ERR wrong number",
        "MULTI, ERR Command 'multi' not allowed",
        "APPEND {t}a 1, ERR Command 'append' not allowed",
        "SCAN 0, ERR Command 'scan' not allowed"
    })
    void refusedCommandAbortsItsTransaction(String command, String error) {
        assertThat(runCommands("WATCH {t}a;MULTI;SET {t}a 1;" + command + ";SET {t}a 2;EXEC"))
                .contains("+QUEUED\r\n-" + error)
                .endsWith(ABORTED);
        assertThat(connection.keyspace.rows).isEmpty();
    }

    @Test
    void refusedSecondWatchAbortsTheTransaction() {
        assertThat(runCommands("WATCH a;WATCH b;MULTI;SET a 1;EXEC"))
                .contains("-CROSSSLOT")
                .endsWith(ABORTED);
    }

    @ParameterizedTest
    @CsvSource({"1025, 1", "5, 1000000", "1, 1048577"})
    void transactionPastALimitRunsNothing(int commandCount, int valueBytes) {
        runCommands("WATCH a;MULTI");
        for (int index = 0; index < commandCount; index++) {
            connection.runCommand("SET", "a", "v".repeat(valueBytes));
        }

        assertThat(runCommands("EXEC")).isEqualTo(ABORTED);
        assertThat(connection.budget.getUsedBytes()).isZero();
    }

    @Test
    void closeFreesTheQueuedCommands() {
        runCommands("WATCH a;MULTI");
        connection.runCommand("SET", "a", "v".repeat(100_000));

        assertThat(connection.budget.getUsedBytes()).isGreaterThan(100_000);
    }

    @Test
    void previousValueMayExceedTheFirstReservation() {
        String value = "v".repeat(Limits.MAX_VALUE_BYTES);
        connection.runCommand("SET", "a", value);

        assertThat(runCommands("SET a 1 GET;GET a")).isEqualTo(encodeBulk(value) + encodeBulk("1"));
    }

    @Test
    void transactionRepliesAsItsCommandsDoOneByOne() {
        List<String> templates = List.of(
                "SET k #",
                "SET k # NX",
                "SET k # XX",
                "SET k # GET",
                "SET k # NX GET",
                "SET k # XX GET",
                "SET k # IFEQ 1",
                "SET k 1",
                "INCR k",
                "GETDEL k",
                "DELIFEQ k 1",
                "MSETNX k # {k}other #",
                "MSET k 1 {k}other #",
                "MGET k {k}other",
                "DEL k {k}other",
                "DEL k",
                "GET k",
                "EXISTS k");
        TestConnection reference = new TestConnection(1, null);
        Random random = new Random(1);
        for (int round = 0; round < 2_000; round++) {
            List<String> commands = new ArrayList<>();
            for (int count = random.nextInt(1, 5); count > 0; count--) {
                commands.add(templates.get(random.nextInt(templates.size())).replace("#", round + "." + count));
            }
            runCommands("WATCH k;MULTI;" + String.join(";", commands));

            assertThat(runCommands("EXEC;GET k"))
                    .as("%s", commands)
                    .isEqualTo("*" + commands.size() + "\r\n"
                            + reference.exchangeBytes(String.join("\n", commands) + "\nGET k\n"));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 9_000, Limits.MAX_VALUE_BYTES})
    void transactionThatReadsAndWritesDoesNotFailItsOwnWatch(int valueBytes) {
        String value = "v".repeat(valueBytes);
        connection.runCommand("SET", "k", value);
        runCommands("WATCH k;MULTI;GET k;DEL k");

        assertThat(runCommands("EXEC")).isEqualTo("*2\r\n" + encodeBulk(value) + ":1\r\n");
    }

    @Test
    void writeThatIsRepeatedForALongPreviousValueKeepsItsDeadline() {
        String value = "v".repeat(200_000);
        connection.runCommand("SET", "k", value);
        connection.sendBytes("SET k late GET\n");
        connection.runLoop(1_000);

        connection.keyspace.completeOneOperation();
        assertThat(connection.keyspace.lastTimeoutMs).isBetween(1L, Keyspace.TIMEOUT_MS - 999);
        connection.runLoop(1_000);

        assertThat(connection.readReplies()).startsWith("-UNAVAILABLE");
        assertThat(runCommands("GET k")).isEqualTo(encodeBulk(value));
    }

    /** Waits for each reply before it sends the next command. */
    private String runCommands(String commands) {
        StringBuilder output = new StringBuilder();
        for (String command : commands.split(";", -1)) {
            output.append(connection.exchangeBytes(command + "\n"));
        }
        return output.toString();
    }
}
