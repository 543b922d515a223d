package io.shardfence.server.resp;

import static io.shardfence.server.resp.TestConnection.encodeCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.KnownBugs;
import io.shardfence.server.node.Listener;
import io.shardfence.transport.MemoryBudget;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A client that reconnects by itself sends the unanswered rest of its transaction on a new connection. */
class InterruptedTransactionTest {
    private static final String WRITE = encodeCommand("SET", "{tag}key", "value");
    private static final String LARGE_WRITE = encodeCommand("SET", "{tag}document", "v".repeat(100_000));

    private final TestConnection connection = new TestConnection(1, null);

    @AfterEach
    void releaseBuffers() {
        connection.channel.finishAndReleaseAll();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void shutdownServesAnOpenTransactionToItsEndAndNoFurther(int answeredCount) {
        List<String> commands = List.of("WATCH {tag}key\n", "GET {tag}key\n", "WATCH {tag}other\n", "MULTI\n", WRITE);
        commands.subList(0, answeredCount).forEach(connection::exchangeBytes);

        connection.server.drainConnections(() -> {});
        connection.runLoop(100);
        commands.subList(answeredCount, commands.size()).forEach(connection::exchangeBytes);

        assertThat(connection.exchangeBytes("EXEC\nWATCH {tag}key\n")).isEqualTo("*1\r\n+OK\r\n");
        assertThat(connection.channel.isOpen()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"UNWATCH\n", "MULTI\nDISCARD\n"})
    void shutdownClosesAConnectionThatGivesUpItsTransaction(String commands) {
        connection.runCommand("WATCH", "key");
        connection.server.drainConnections(() -> {});

        assertThat(connection.exchangeBytes(commands)).endsWith("+OK\r\n");
        assertThat(connection.channel.isOpen()).isFalse();
    }

    @Test
    void shutdownAnswersEveryStartedCommandOfAConnectionWithALeftoverWatch() {
        connection.runCommand("WATCH", "key");
        connection.server.drainConnections(() -> {});
        connection.runLoop(Listener.DRAIN_REQUEST_TIMEOUT_MS - Keyspace.TIMEOUT_MS - 1);
        connection.sendBytes(WRITE);
        connection.runLoop(2);

        assertThat(connection.exchangeBytes(WRITE)).isEqualTo("+OK\r\n");
        assertThat(connection.channel.isOpen()).isFalse();
    }

    /** The input arrives at 10 or 100 Mbit/s, and only while the connection reads. */
    @ParameterizedTest
    @CsvSource({"2, 12500", "2, 1250", "40, 12500"})
    void largeRestHasNoEffect(int writeCount, int bytesPerMs) {
        introduceLettuce();

        sendInput(WRITE + LARGE_WRITE.repeat(writeCount) + encodeCommand("EXEC"), bytesPerMs);
        connection.runLoop(2 * ReplayCheck.WAIT_MS);

        assertThat(connection.readReplies()).startsWith("+QUEUED\r\n".repeat(writeCount + 1) + "-EXECABORT");
        assertThat(connection.keyspace.rows).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {2_000, 60_000})
    void largeRestHasNoEffectWhileMemoryIsShort(int shortageMs) {
        introduceLettuce();
        MemoryBudget.Account other = connection.budget.openAccount(() -> {}, () -> {});
        other.addBytes(2 * connection.budget.getLimitBytes());
        var unused = connection
                .channel
                .eventLoop()
                .schedule(() -> other.addBytes(-other.getHeldBytes()), shortageMs, TimeUnit.MILLISECONDS);

        sendInput(WRITE + WRITE + LARGE_WRITE.repeat(4) + encodeCommand("EXEC"), 12_500);
        connection.runLoop(2 * ReplayCheck.WAIT_MS);

        assertThat(connection.readReplies()).doesNotContain("+OK").contains("EXEC");
        assertThat(connection.keyspace.rows).isEmpty();
    }

    /** The first is larger than a transaction may be, and the second arrives for longer than the check waits. */
    @ParameterizedTest
    @CsvSource({"60, 12500", "20, 1250"})
    void largePlainPipelineOfLettuceStartsBeforeItsEnd(int writeCount, int bytesPerMs) {
        introduceLettuce();

        sendInput(LARGE_WRITE.repeat(writeCount), bytesPerMs);

        assertThat(connection.keyspace.getPendingCount()).isPositive();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restOfATransactionFromLettuceHasNoEffect(boolean isDraining) {
        introduceLettuce();

        String output = connection.exchangeBytes(encodeCommand("GET", "{tag}key") + WRITE);
        if (isDraining) {
            connection.server.drainConnections(() -> {});
        }
        for (String command : List.of(encodeCommand("SET", "{tag}other", "MULTI"), encodeCommand("EXEC"))) {
            connection.runLoop(ReplayCheck.WAIT_MS / 4);
            assertThat(connection.channel.config().isAutoRead()).isTrue();
            connection.sendBytes(command);
        }
        connection.runLoop(ReplayCheck.WAIT_MS);

        assertThat(output + connection.readReplies()).startsWith("$-1\r\n+QUEUED\r\n+QUEUED\r\n-EXECABORT");
        assertThat(connection.keyspace.rows).isEmpty();
    }

    /** A whole transaction, an incomplete command, or input that is no command may follow it. */
    @ParameterizedTest
    @ValueSource(
            strings = {"", "*1\r\n$5\r\nMULTI\r\n*1\r\n$4\r\nEXEC\r\n", "*1\r\n$4\r\nEX", "*99999999999\r\n", "\n"})
    void onlyTheFirstPlainWriteOfLettuceWaits(String nextInput) {
        introduceLettuce();

        assertThat(connection.exchangeBytes(WRITE + WRITE + nextInput)).isEmpty();
        connection.runLoop(ReplayCheck.WAIT_MS + 1);

        assertThat(connection.readReplies()).startsWith("+OK\r\n+OK\r\n");
    }

    @ParameterizedTest
    @CsvSource({"EXEC, -EXECABORT", "DISCARD, +OK"})
    void restThatArrivesWholeFromAnyClientHasNoEffect(String lastCommand, String expectedReply) {
        assertThat(connection.exchangeBytes(WRITE + WRITE + encodeCommand(lastCommand)))
                .startsWith("+QUEUED\r\n+QUEUED\r\n" + expectedReply);
        assertThat(connection.keyspace.rows).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"EXEC", "DISCARD"})
    void endOfARestThatHasRunIsUnknown(String lastCommand) {
        assertThat(connection.exchangeBytes(WRITE)).isEqualTo("+OK\r\n");

        assertThat(connection.runCommand(lastCommand)).startsWith("-UNKNOWN");
        assertThat(connection.runCommand(lastCommand)).startsWith("-ERR " + lastCommand + " without MULTI");
    }

    @Test
    void transactionAfterAPlainWriteIsNoRest() {
        connection.exchangeBytes(WRITE);
        connection.runCommand("WATCH", "{tag}key");

        assertThat(connection.exchangeBytes("MULTI\n" + WRITE + "EXEC\nEXEC\n"))
                .isEqualTo("+OK\r\n+QUEUED\r\n*1\r\n+OK\r\n-ERR EXEC without MULTI\r\n");
    }

    /** Until the EXEC, the router receives exactly what a client with one plain write sends. */
    @Test
    void restWhoseExecComesLateHasNoEffect() {
        introduceLettuce();

        connection.sendBytes(WRITE);
        connection.runLoop(Keyspace.TIMEOUT_MS);
        connection.runCommand("EXEC");

        KnownBugs.expectFailure(
                "resp-9", () -> assertThat(connection.keyspace.rows).isEmpty());
    }

    /** Stops once an operation has started. */
    private void sendInput(String input, int bytesPerMs) {
        int offset = 0;
        for (int elapsedMs = 0; offset < input.length() && connection.keyspace.getPendingCount() == 0; elapsedMs++) {
            assertThat(elapsedMs).isLessThan(100_000);
            if (connection.channel.config().isAutoRead()) {
                int endOffset = Math.min(input.length(), offset + bytesPerMs);
                connection.sendBytes(input.substring(offset, endOffset));
                offset = endOffset;
            }
            connection.runLoop(1);
        }
    }

    private void introduceLettuce() {
        connection.runCommand("CLIENT", "SETINFO", "lib-name", "Lettuce(spring-data-redis_v3)");
    }
}
