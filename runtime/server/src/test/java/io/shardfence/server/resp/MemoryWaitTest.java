package io.shardfence.server.resp;

import static io.shardfence.server.resp.TestConnection.encodeBulk;
import static io.shardfence.server.resp.TestConnection.encodeCommand;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.shardfence.protocol.Limits;
import io.shardfence.transport.MemoryBudget;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MemoryWaitTest {
    private static final long TIMEOUT_MS = 25_000;
    private static final long PARTIAL_INPUT_TIMEOUT_MS = 10_000;
    private static final long STEP_MS = 100;
    private static final String LARGE_VALUE = "v".repeat(Limits.MAX_VALUE_BYTES);

    private final TestConnection connection = new TestConnection(1, null, 16 << 20);
    private final List<EmbeddedChannel> otherChannels = new ArrayList<>();
    private final List<MemoryBudget.Account> holders = new ArrayList<>();

    @AfterEach
    void expectNoLeakedMemory() {
        releaseBudget();
        otherChannels.forEach(EmbeddedChannel::finishAndReleaseAll);
        connection.channel.close().syncUninterruptibly();
        connection.readReplies();
        assertThat(connection.budget.getUsedBytes()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"1000, true, *-1", "1000, false, *1", "3, true, *1"})
    void largeWatchIsDiscardedWhileAnotherConnectionWaits(int keyCount, boolean hasWaiter, String expectedReply) {
        assertThat(watchKeys(keyCount)).isEqualTo("+OK\r\n");
        if (hasWaiter) {
            exhaustBudget();
        }

        // A pool that checks its connections must not keep the watch alive.
        for (int index = 0; index < 10; index++) {
            connection.sendBytes("PING\n");
            advanceTime(STEP_MS);
        }
        releaseBudget();
        connection.readReplies();

        assertThat(connection.budget.getUsedBytes() > MemoryBudget.GUARANTEED_BYTES)
                .isEqualTo(!hasWaiter);
        assertThat(connection.runCommand("WATCH", "{t}other")).isEqualTo("+OK\r\n");
        assertThat(connection.exchangeBytes("MULTI\nSET {t}0 1\nEXEC\n")).contains(expectedReply);
        assertThat(connection.keyspace.rows).hasSize(expectedReply.equals("*1") ? 1 : 0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"GET large\n", "RANGE {t}a {t}z WITHVALUES\n", "MGET large other\n"})
    void readFailsOnceItsWaitHasTimedOut(String command) {
        connection.runCommand("SET", "large", LARGE_VALUE);
        exhaustBudget();

        assertThat(connection.exchangeBytes(command)).isEmpty();
        advanceTime(TIMEOUT_MS - STEP_MS);
        assertThat(connection.readReplies()).isEmpty();
        advanceTime(STEP_MS);

        assertThat(connection.readReplies()).matches("-OVERLOADED [^\r]+\r\n");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void writeWhoseWaitHasTimedOutIsSkippedAndNeverRuns(boolean isInline) {
        exhaustBudget();

        connection.sendBytes(isInline ? "SET a " + "v".repeat(40_000) + "\n" : encodeCommand("SET", "a", LARGE_VALUE));
        advanceTime(TIMEOUT_MS + STEP_MS);
        releaseBudget();

        assertThat(connection.runCommand("GET", "a")).matches("-OVERLOADED [^\r]+\r\n\\$-1\r\n");
    }

    @Test
    void commandRunsIfMemoryComesWithinTheTimeout() {
        exhaustBudget();
        connection.sendBytes(encodeCommand("SET", "a", LARGE_VALUE));
        advanceTime(PARTIAL_INPUT_TIMEOUT_MS - STEP_MS);

        releaseBudget();

        assertThat(connection.runCommand("GET", "a")).isEqualTo("+OK\r\n" + encodeBulk(LARGE_VALUE));
    }

    /** The last write stands for input that lay in the socket, which a connection without memory does not read. */
    @ParameterizedTest
    @CsvSource({"1, +OK", "2, -UNAVAILABLE"})
    void writeExpiresBehindWaitsForMemory(int waitCount, String expectedPrefix) {
        exhaustBudget();
        connection.sendBytes("RANGE {t}a {t}z\n".repeat(waitCount) + "SET a");
        advanceTime(waitCount * (TIMEOUT_MS + STEP_MS));
        releaseBudget();

        assertThat(connection.exchangeBytes(" 1\n").lines().toList().get(waitCount))
                .startsWith(expectedPrefix);
        advanceTime(STEP_MS);
        assertThat(connection.runCommand("SET", "a", "2")).isEqualTo("+OK\r\n");
    }

    @Test
    void execEndsItsTransactionEvenIfItsWaitTimesOut() {
        connection.runCommand("WATCH", "a");
        connection.runCommand("MULTI");
        connection.runCommand("SET", "a", LARGE_VALUE);
        exhaustBudget();

        connection.sendBytes(encodeCommand("EXEC"));
        advanceTime(TIMEOUT_MS + STEP_MS);

        assertThat(connection.readReplies()).isEqualTo("*1\r\n+OK\r\n");
    }

    /** Only the overdraft lets one of them go on to its stall, so closing them one by one would take 0.5 s for each. */
    @Test
    void clientsThatStallInsideLargeCommandsReleaseTheirMemoryWithinOneTimeout() {
        String argument = encodeBulk("v".repeat(150_000));
        for (int index = 0; index < 70; index++) {
            EmbeddedChannel channel = new EmbeddedChannel();
            channel.freezeTime();
            otherChannels.add(channel);
            connection.server.acceptConnection(channel);
            sendOtherBytes(channel, "*99\r\n" + encodeBulk("MSET") + argument);
        }
        otherChannels.forEach(channel -> sendOtherBytes(channel, argument + "$1000000\r\nv"));
        advanceTime(10 * STEP_MS);

        connection.sendBytes(encodeCommand("SET", "a", LARGE_VALUE));
        advanceTime(PARTIAL_INPUT_TIMEOUT_MS + STEP_MS);

        assertThat(connection.readReplies()).isEqualTo("+OK\r\n");
    }

    @Test
    void closedConnectionRunsOnlyItsWrites() {
        connection.sendLastBytes("MGET {t}a {t}b\nGET c\nRANGE {t}a {t}z\nSCAN 0\nSET c 1\n");
        connection.keyspace.addRow("{t}a");

        connection.channel.close().syncUninterruptibly();
        int startedCount = connection.keyspace.executedCount;
        connection.readReplies();

        assertThat(connection.keyspace.rows).hasSize(2);
        assertThat(connection.keyspace.scannedCount).isZero();
        assertThat(connection.keyspace.executedCount - startedCount).isOne();
    }

    private String watchKeys(int keyCount) {
        return connection.runCommand(
                Stream.concat(Stream.of("WATCH"), IntStream.range(0, keyCount).mapToObj(index -> "{t}" + index))
                        .toArray(String[]::new));
    }

    /** The first account takes the overdraft, and the second the reserve. */
    private void exhaustBudget() {
        holders.add(connection.budget.openAccount(() -> {}, () -> {}));
        holders.add(connection.budget.openAccount(() -> {}, () -> {}));
        assertThat(holders.get(0).reserveBytes(connection.budget.getLimitBytes() * 3 / 4 + 1))
                .isTrue();
        holders.get(1).addBytes(connection.budget.getLimitBytes());
    }

    private void releaseBudget() {
        holders.forEach(holder -> holder.addBytes(-holder.getHeldBytes()));
    }

    private void sendOtherBytes(EmbeddedChannel channel, String bytes) {
        if (channel.isOpen()) {
            channel.writeInbound(Unpooled.copiedBuffer(bytes, ISO_8859_1));
        }
        connection.stallLoop(0);
    }

    private void advanceTime(long durationMs) {
        for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += STEP_MS) {
            connection.stallLoop(STEP_MS);
            for (EmbeddedChannel channel : otherChannels) {
                channel.advanceTimeBy(STEP_MS, TimeUnit.MILLISECONDS);
                channel.runPendingTasks();
            }
            connection.stallLoop(0);
        }
    }
}
