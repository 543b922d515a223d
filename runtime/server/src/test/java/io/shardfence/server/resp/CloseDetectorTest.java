package io.shardfence.server.resp;

import static io.shardfence.server.resp.TestConnection.encodeCommand;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.shardfence.fakes.KnownBugs;
import io.shardfence.transport.MemoryBudget;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each call of sendBytes is one poll. A write of the contended key becomes pending only once it is confirmed. */
class CloseDetectorTest {
    private static final int COMMAND_COUNT = 200;
    private static final String WRITE = encodeCommand("SET", "key", "v".repeat(1_000));
    private static final String CONTENDED_WRITE = encodeCommand("SET", "contended", "v".repeat(1_000));
    /** Fills a receive window, so that a close may wait behind it. */
    private static final String PIPELINE = CONTENDED_WRITE.repeat(COMMAND_COUNT);

    private static final int INITIAL_WINDOW_BYTES = 14_480;

    private static final String OK = "+OK\r\n";
    private static final long PROOF_MS = 3 * CloseDetector.MIN_INTERVAL_MS;

    private final TestConnection connection = new TestConnection(1, null);
    private final FakeKeyspace keyspace = connection.keyspace;

    CloseDetectorTest() {
        keyspace.contendedKeys.add("contended");
        connection.runLoop(1);
    }

    @AfterEach
    void releaseBuffers() {
        connection.channel.finishAndReleaseAll();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 30, 300, LoopMonitor.MIN_PAUSE_MS})
    void backlogIsConfirmedOnlyOnceTheSocketStaysEmpty(long stallMs) {
        connection.stallLoop(stallMs);
        for (int index = 0; index < 3; index++) {
            connection.sendBytes(PIPELINE);
            connection.runLoop(CloseDetector.MIN_INTERVAL_MS / 2);
            assertThat(keyspace.getPendingCount()).isZero();
        }

        connection.runLoop(PROOF_MS);

        assertThat(connection.readReplies()).isEqualTo(OK.repeat(3 * COMMAND_COUNT));
    }

    @Test
    void backlogOfAPauseIsCancelledIfItEndsWithAClose() {
        connection.stallLoop(LoopMonitor.MIN_PAUSE_MS);
        connection.sendBytes(PIPELINE);
        assertThat(connection.readReplies()).isEmpty();

        connection.sendLastBytes(PIPELINE);

        assertThat(keyspace.cancelledCount).isEqualTo(COMMAND_COUNT);
        assertThat(connection.readReplies().lines().skip(COMMAND_COUNT))
                .hasSize(COMMAND_COUNT)
                .allMatch(reply -> reply.startsWith("-UNAVAILABLE"));
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 300})
    void backlogThatEndsWithACloseIsAbandonedAsOfItsFirstPoll(long stallMs) {
        connection.stallLoop(stallMs);
        connection.sendBytes(WRITE.repeat(COMMAND_COUNT));
        keyspace.logicalTime = 1;

        connection.sendLastBytes(WRITE.repeat(COMMAND_COUNT));

        assertThat(connection.readReplies()).isEqualTo(OK.repeat(2 * COMMAND_COUNT));
        assertThat(keyspace.firstAbandonmentTime).isZero();
    }

    /**
     * The client has closed, and its close is delayed by the network, or is a half-close behind input that the router has no memory to
     * read. No proof covers those, so only a watch does.
     */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void transactionDoesNotUndoALaterWriteAlthoughItsCloseStaysHidden(boolean lacksMemory) {
        if (lacksMemory) {
            preventReadingAhead();
        }
        connection.runCommand("WATCH", "contended");
        keyspace.addRow("contended");

        String output = connection.exchangeBytes("MULTI\n" + CONTENDED_WRITE + "EXEC\n" + WRITE.repeat(2_000));
        connection.runLoop(PROOF_MS);

        assertThat(output + connection.readReplies()).startsWith("+OK\r\n+QUEUED\r\n*-1\r\n");
        assertThat(keyspace.rows.values()).contains(ByteString.EMPTY);
    }

    @Test
    void writeWithoutABacklogOrWithoutAConflictDoesNotWait() {
        connection.stallLoop(300);

        assertThat(connection.exchangeBytes(CONTENDED_WRITE)).isEqualTo(OK);
        assertThat(connection.exchangeBytes(WRITE.repeat(COMMAND_COUNT))).isEqualTo(OK.repeat(COMMAND_COUNT));
    }

    @Test
    void connectionThatCanNeitherReadNorReplyConfirmsNothing() {
        connection.budget.openAccount(() -> {}, () -> {}).addBytes(connection.budget.getLimitBytes() / 4 * 3);
        connection.sendBytes(PIPELINE.repeat(7));

        connection.runLoop(5_000);

        assertThat(keyspace.getPendingCount()).isZero();
    }

    @Test
    void connectionThatStopsReadingIsAbandonedAlthoughNoPollHadABacklog() {
        while (connection.channel.config().isAutoRead()) {
            assertThat(keyspace.abandonmentCount).isZero();
            connection.sendBytes(WRITE.repeat(CloseDetector.MIN_BACKLOG_BYTES / 2 / WRITE.length()));
        }

        assertThat(keyspace.abandonmentCount).isOne();
    }

    /** Only the acknowledgment of that reply can show that the link would deliver a close. */
    @Test
    void lateReplyAbandonsTheCommandsBehindIt() {
        connection.sendBytes("GET key\n" + WRITE);
        connection.runLoop(200);
        assertThat(keyspace.abandonmentCount).isZero();

        keyspace.completeOneOperation();
        connection.runLoop(1);

        assertThat(keyspace.abandonmentCount).isOne();
    }

    @Test
    void earlierReplyIsNoProofForALaterWrite() {
        preventReadingAhead();
        // The writes wait for the GET, which stands for an operation on a shard without a quorum.
        keyspace.contendedKeys.clear();
        connection.sendBytes("PING\nGET contended\n" + PIPELINE.repeat(7));
        connection.runLoop(500);
        keyspace.contendedKeys.add("contended");

        assertThat(connection.readReplies()).doesNotContain("+OK");
        assertThat(keyspace.rows).isEmpty();
    }

    @Test
    void withheldBytesProveAStreamAsOfTheTimeBeforeTheProbe() {
        // From this round trip on, a stream alone is no proof.
        connection.roundTripMs = 80;
        String otherWrite = encodeCommand("SET", "other", "v".repeat(20_000));
        connection.exchangeBytes("PING\n" + encodeCommand("SET", "contended", "v".repeat(20_000)));
        connection.runLoop(2 * CloseDetector.MIN_INTERVAL_MS);
        keyspace.logicalTime = 1;

        StringBuilder output = new StringBuilder();
        for (int index = 0; index < 150; index++) {
            output.append(connection.exchangeBytes(otherWrite));
            connection.runLoop(5);
        }

        assertThat(output).contains(OK);
        assertThat(keyspace.abandonmentCount).isEqualTo(2);
        assertThat(keyspace.abandonmentTime).isZero();
    }

    @Test
    void pipelineThatMayNotReadAheadIsProvedByItsEmptySocket() {
        preventReadingAhead();
        StringBuilder output = new StringBuilder(connection.exchangeBytes("PING\n" + PIPELINE.repeat(20)));
        assertThat(keyspace.getPendingCount()).isZero();

        for (int round = 0; round < 5; round++) {
            connection.runLoop(PROOF_MS);
            output.append(connection.readReplies());
        }

        assertThat(output).hasToString("+PONG\r\n" + OK.repeat(20 * COMMAND_COUNT));
    }

    @Test
    void inputBeyondBothSocketBuffersIsAProof() {
        int sentBytes = 0;
        for (; keyspace.getPendingCount() == 0; sentBytes += PIPELINE.length()) {
            assertThat(connection.channel.config().isAutoRead()).isTrue();
            connection.sendBytes(PIPELINE);
            connection.runLoop(2);
        }

        assertThat(sentBytes).isGreaterThan(CloseDetector.MAX_SEND_BUFFER_BYTES);
    }

    @Test
    void replyBeforeAnIncompleteCommandIsSentWhole() {
        String output = connection.exchangeBytes(WRITE.repeat(COMMAND_COUNT) + "GET");

        connection.runLoop(PROOF_MS);

        assertThat(output + connection.readReplies()).isEqualTo(OK.repeat(COMMAND_COUNT));
    }

    @Test
    void singleWriteThatWaitedForMemoryIsConfirmedOnceItsSocketStaysEmpty() {
        MemoryBudget.Account other = connection.budget.openAccount(() -> {}, () -> {});
        assertThat(other.reserveBytes(connection.budget.getLimitBytes())).isTrue();
        // The overdraft leaves the reserve free, so other bytes must fill that.
        MemoryBudget.Account unreserved = connection.budget.openAccount(() -> {}, () -> {});
        unreserved.addBytes(connection.budget.getLimitBytes());
        connection.sendBytes(encodeCommand("SET", "contended", "v".repeat(50_000)));
        connection.runLoop(2_000);

        unreserved.addBytes(-connection.budget.getLimitBytes());
        other.addBytes(-connection.budget.getLimitBytes());
        connection.runLoop(1);
        assertThat(keyspace.getPendingCount()).isZero();
        connection.runLoop(PROOF_MS);

        assertThat(connection.readReplies()).isEqualTo(OK);
    }

    @ParameterizedTest
    @CsvSource({"0, true", "300, false", "2000, false"})
    void slowStreamIsAProofUnlessTheRouterHasLagged(long stallMs, boolean isProved) {
        connection.stallLoop(stallMs);

        streamWrites(200);

        assertThat(keyspace.getPendingCount() > 0).isEqualTo(isProved);
    }

    @ParameterizedTest
    @CsvSource({"0, true", "300, false"})
    void fastStreamIsAProofAfterTenChecksUnlessTheRouterHasLagged(long stallMs, boolean isProved) {
        connection.stallLoop(stallMs);

        for (int index = 0; index < 50; index++) {
            connection.sendBytes(encodeCommand("SET", "contended", "v".repeat(70_000)));
            connection.runLoop(3);
        }

        assertThat(keyspace.getPendingCount() > 0).isEqualTo(isProved);
    }

    /** The client closed before the first poll, and its kernel sends one flight in each round trip. */
    @ParameterizedTest
    @MethodSource("getSlowStartCases")
    void backlogInSlowStartIsNotConfirmed(long roundTripMs, int firstFlightBytes, double growthFactor) {
        connection.roundTripMs = roundTripMs;
        connection.stallLoop(200);
        connection.sendBytes(encodeCommand("SET", "contended", "v".repeat(64 << 10)));

        sendFlights(roundTripMs, firstFlightBytes, growthFactor, 4 << 20);

        assertThat(keyspace.getPendingCount()).isZero();
    }

    /** The proof begins with the first interval, in which a window that restarts after idling delivers little. */
    @Test
    void backlogInSlowStartIsNotConfirmedAfterReadingResumes() {
        connection.roundTripMs = 40;
        MemoryBudget.Account other = connection.budget.openAccount(() -> {}, () -> {});
        other.addBytes(connection.budget.getLimitBytes() / 4 * 3);
        connection.sendBytes(PIPELINE.repeat(7));
        connection.runLoop(1);
        assertThat(connection.channel.config().isAutoRead()).isFalse();
        connection.runLoop(120);
        other.addBytes(-connection.budget.getLimitBytes() / 4 * 3);

        sendFlights(40, INITIAL_WINDOW_BYTES, 2, 4 << 20);

        assertThat(keyspace.getPendingCount()).isZero();
    }

    /** The receive window or congestion avoidance limits the flights. */
    @ParameterizedTest
    @CsvSource({"10, 150000", "40, 150000", "80, 30000", "150, 30000", "300, 150000"})
    void backlogWithAConstantWindowIsNotConfirmed(long roundTripMs, int flightBytes) {
        connection.roundTripMs = roundTripMs;
        connection.sendBytes(PIPELINE);

        sendFlights(roundTripMs, flightBytes, 1, 4 << 20);

        assertThat(keyspace.getPendingCount()).isZero();
    }

    /** A half-closed socket accepts the probe, so only the time that the proof takes covers it. */
    @Test
    void firstProofByOutputTakesTwoIntervals() {
        connection.roundTripMs = 100;
        connection.sendBytes(WRITE.repeat(20));
        connection.runLoop(2);
        connection.exchangeBytes(CONTENDED_WRITE);

        sendFlights(100, 2 * INITIAL_WINDOW_BYTES, 2, 800_000);

        assertThat(keyspace.getPendingCount()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"16, 25, 200000", "40, 7, 20000", "80, 7, 20000", "150, 7, 20000", "80, 20, 70000"})
    void eachWriteOfAStreamWithProbesWaitsForAboutTwoIntervals(long roundTripMs, long gapMs, int valueBytes) {
        connection.roundTripMs = roundTripMs;
        long maxWaitMs = 6 * roundTripMs + 100;
        String write = encodeCommand("SET", "contended", "v".repeat(valueBytes));
        StringBuilder output = new StringBuilder(connection.exchangeBytes("PING\n" + write));

        for (int writeCount = 1; writeCount * gapMs < 3 * maxWaitMs; writeCount++) {
            connection.runLoop(gapMs);
            output.append(connection.exchangeBytes(write));

            // The replies whose last bytes are withheld count as late.
            assertThat((writeCount - output.length() / OK.length()) * gapMs).isLessThan(maxWaitMs);
        }
    }

    /** Each further check would be another chance to fall into a gap of a backlog that hides a half-close. */
    @Test
    void streamWithProbesIsProvedOnlyAtTheEndOfAnInterval() {
        connection.roundTripMs = 20;
        long intervalMs = 3 * connection.roundTripMs + CloseDetector.MIN_INTERVAL_MS;
        String contendedWrite = encodeCommand("SET", "contended", "v".repeat(20_000));
        String otherWrite = encodeCommand("SET", "other", "v".repeat(20_000));
        connection.exchangeBytes("PING\n" + contendedWrite);
        List<Long> proofTimesMs = new ArrayList<>();

        for (long timeMs = 0; timeMs < 2_000; timeMs += 5) {
            connection.runLoop(5);
            if (keyspace.getPendingCount() > 0) {
                proofTimesMs.add(timeMs);
            }
            connection.exchangeBytes(timeMs % 200 == 0 ? contendedWrite : otherWrite);
        }

        assertThat(proofTimesMs)
                .hasSizeGreaterThan(5)
                .allMatch(timeMs -> (timeMs - proofTimesMs.get(0)) % intervalMs == 0);
    }

    /** A stream that has no reply to withhold looks like the backlog of a closed socket. */
    @ParameterizedTest
    @CsvSource({"80, 0", "0, 250"})
    void streamIsProvedBeforeItsFirstWriteExpires(long roundTripMs, long stallMs) {
        connection.roundTripMs = roundTripMs;
        connection.stallLoop(stallMs);

        // 1.8 s, the timeout of a write.
        streamWrites(360);

        KnownBugs.expectFailure(
                "marker-2", () -> assertThat(keyspace.getPendingCount()).isPositive());
    }

    /** Its first 1.8 s equal those of a live stream, whose first write must therefore fail. See journal/bugs/marker-2.md. */
    @ParameterizedTest
    @CsvSource({"80, 0", "0, 250"})
    void halfClosedBacklogThatArrivesAsASlowStreamIsNotConfirmed(long roundTripMs, long stallMs) {
        connection.roundTripMs = roundTripMs;
        connection.stallLoop(stallMs);

        // The receive buffer's content, and then 4 MB in 2 s. The close would follow the last write.
        connection.sendBytes(PIPELINE);
        sendFlights(1, 2_000, 1, 4_000_000);

        assertThat(keyspace.getPendingCount()).isZero();
    }

    /** A half-closed socket would accept a probe, so a stream without a conflict must not have one. */
    @ParameterizedTest
    @ValueSource(longs = {20, 80, 150})
    void backlogThatFollowsAStreamAndALagIsNotConfirmed(long roundTripMs) {
        connection.roundTripMs = roundTripMs;
        keyspace.contendedKeys.clear();
        streamWritesAndReadReplies(200);
        keyspace.contendedKeys.add("contended");
        connection.stallLoop(LoopMonitor.MIN_LAG_MS);

        // 4 MB, which a send buffer holds.
        streamWrites(200);

        assertThat(keyspace.getPendingCount()).isZero();
    }

    /** A half-closed socket acknowledges a probe at once, and leaves gaps between the bursts of its backlog. */
    @ParameterizedTest
    @ValueSource(longs = {2, 3, 4})
    void pacedBacklogIsNotConfirmedByAProbe(long gapMs) {
        connection.tcpState = new TcpState(true, 0, false, false, 0, 0, 0, 0);
        connection.exchangeBytes("PING\n" + CONTENDED_WRITE.repeat(20));

        // 4 MB at 400 to 800 Mbit/s.
        for (int burstIndex = 0; burstIndex < 20; burstIndex++) {
            connection.runLoop(gapMs);
            connection.sendBytes(PIPELINE);
        }

        assertThat(keyspace.getPendingCount()).isZero();
    }

    /** The receive window is closed during each stall, so an interval delivers less than the link could have. */
    @ParameterizedTest
    @CsvSource({"4, 6", "3, 9", "5, 5", "6, 13", "2, 30"})
    void pacedBacklogIsNotConfirmedWhenTheRouterStallsBetweenItsBursts(int runningMs, long stallMs) {
        connection.tcpState = new TcpState(true, 0, false, false, 0, 0, 0, 0);
        connection.exchangeBytes("PING\n" + CONTENDED_WRITE.repeat(20));

        // 4 MB at 400 Mbit/s.
        for (int burstIndex = 1; burstIndex <= 80; burstIndex++) {
            connection.sendBytes(CONTENDED_WRITE.repeat(50));
            connection.stallLoop(burstIndex % runningMs == 0 ? stallMs : 1);
        }

        assertThat(keyspace.getPendingCount()).isZero();
    }

    /** Each receive window takes a busy router two full polls and a short one. */
    @ParameterizedTest
    @ValueSource(longs = {2, 3, 4, 5, 6, 7, 8, 10})
    void backlogThatASlowRouterReadsIsNotConfirmed(long pollIntervalMs) {
        ByteBuf backlog = Unpooled.copiedBuffer(PIPELINE.repeat(10), ISO_8859_1);

        for (int pollIndex = 0; backlog.readableBytes() > 48 << 10; pollIndex++) {
            connection.channel.advanceTimeBy(pollIntervalMs, TimeUnit.MILLISECONDS);
            connection.channel.pipeline().fireChannelRead(backlog.readBytes(pollIndex % 3 == 2 ? 10 << 10 : 48 << 10));
            // It runs the pending tasks too. A second run would be an empty poll.
            connection.channel.pipeline().fireChannelReadComplete();
        }

        assertThat(keyspace.getPendingCount()).isZero();
    }

    @Test
    void mergedOperationsReplyAsSeparateOnesDo() {
        String value = "v".repeat(1_000);
        List<String> templates = List.of(
                "SET contended #",
                "SET contended # NX",
                "SET contended # XX",
                "SET contended # GET",
                "SET contended # NX GET",
                "DEL contended",
                "GET contended",
                "GET contended",
                "EXISTS contended");
        TestConnection reference = new TestConnection(1, null);
        Random random = new Random(1);
        for (int round = 0; round < 200; round++) {
            StringBuilder commands = new StringBuilder(WRITE.repeat(20));
            StringBuilder expected = new StringBuilder(OK.repeat(20));
            for (int count = random.nextInt(2, 8); count > 0; count--) {
                String command =
                        templates.get(random.nextInt(templates.size())).replace("#", round + "." + count + value);
                commands.append(command).append("\n");
                expected.append(reference.exchangeBytes(command + "\n"));
            }

            String output = connection.exchangeBytes(commands.toString());
            connection.runLoop(PROOF_MS);

            assertThat(output + connection.readReplies()).isEqualTo(expected.toString());
        }
        assertThat(connection.budget.getUsedBytes()).isZero();
    }

    @Test
    void streamOfConditionalWritesOfOneKeyDoesNotFallBehind() {
        connection.roundTripMs = 40;
        StringBuilder output = new StringBuilder();

        // 50 writes a second, for 4 s.
        for (int index = 0; index < 200; index++) {
            output.append(connection.exchangeBytes(encodeCommand("SET", "contended", "v".repeat(20_000), "XX")));
            connection.runLoop(20);
        }

        long replyCount = output.toString().lines().count();
        assertThat(replyCount).isGreaterThan(100);
    }

    /** A half-closed socket accepts the probe too, so after a stall its writes must not run. See journal/bugs/known-2.md. */
    @Test
    void streamThatNeededAProofBeforeALagLosesNoWrite() {
        String output = streamWritesAndReadReplies(20);
        keyspace.contendedKeys.clear();
        output += streamWritesAndReadReplies(20);
        keyspace.contendedKeys.add("contended");

        connection.stallLoop(LoopMonitor.MIN_PAUSE_MS);

        String allOutput = output + streamWritesAndReadReplies(100);

        assertThat(allOutput.length()).isLessThanOrEqualTo(40 * OK.length());
        KnownBugs.expectFailure("marker-2", () -> assertThat(allOutput).startsWith(OK.repeat(130)));
    }

    @Test
    void slowStreamIsNoProofAfterReadingHasStopped() {
        MemoryBudget.Account other = connection.budget.openAccount(() -> {}, () -> {});
        other.addBytes(connection.budget.getLimitBytes() / 4 * 3);
        connection.sendBytes(PIPELINE.repeat(7));
        connection.runLoop(LoopMonitor.MIN_LAG_MS);
        assertThat(connection.channel.config().isAutoRead()).isFalse();
        other.addBytes(-connection.budget.getLimitBytes() / 4 * 3);

        streamWrites(200);

        assertThat(connection.channel.config().isAutoRead()).isTrue();
        assertThat(keyspace.getPendingCount()).isZero();
    }

    @Test
    void streamThatHasMissedAProofKeepsAProbeUntilItEnds() {
        connection.stallLoop(LoopMonitor.MIN_LAG_MS);
        StringBuilder output = new StringBuilder();
        int writeCount = 0;
        // 14 MB, which is beyond any close that the stall can have delayed.
        for (; output.isEmpty() || writeCount < 700; writeCount++) {
            streamWrites(1);
            output.append(connection.readReplies());
        }
        for (int index = 0; index < 20; index++, writeCount++) {
            connection.sendBytes(encodeCommand("SET", "key", "v".repeat(20_000)));
            connection.runLoop(5);
            output.append(connection.readReplies());
        }
        assertThat(output.length()).isBetween(OK.length() * (writeCount - 1), OK.length() * writeCount - 1);

        connection.runLoop(PROOF_MS);

        assertThat(output + connection.readReplies()).isEqualTo(OK.repeat(writeCount));
    }

    /** The first flight is Linux's initial window, which also follows idling, or one that has grown before the close. */
    static Stream<Arguments> getSlowStartCases() {
        return LongStream.of(5, 20, 40, 70, 100, 300)
                .boxed()
                .flatMap(roundTripMs -> Stream.of(
                        Arguments.of(roundTripMs, INITIAL_WINDOW_BYTES, 2),
                        Arguments.of(roundTripMs, INITIAL_WINDOW_BYTES, 1.5),
                        Arguments.of(roundTripMs, 8 * INITIAL_WINDOW_BYTES, 2)));
    }

    /** Returns when the last flight has arrived, which would carry the close. */
    private void sendFlights(long roundTripMs, int firstFlightBytes, double growthFactor, int totalBytes) {
        String write = encodeCommand("SET", "contended", "v".repeat(20_000));
        String input = write.repeat(totalBytes / write.length());
        int flightBytes = firstFlightBytes;
        for (int offset = 0; offset < input.length(); flightBytes = (int) (flightBytes * growthFactor)) {
            connection.runLoop(roundTripMs);
            int endOffset = Math.min(input.length(), offset + flightBytes);
            connection.sendBytes(input.substring(offset, endOffset));
            offset = endOffset;
        }
    }

    /** Sends 4 MB/s. */
    private void streamWrites(int count) {
        for (int index = 0; index < count; index++) {
            connection.sendBytes(encodeCommand("SET", "contended", "v".repeat(20_000)));
            connection.runLoop(5);
        }
    }

    private String streamWritesAndReadReplies(int count) {
        StringBuilder output = new StringBuilder();
        for (int index = 0; index < count; index++) {
            streamWrites(1);
            output.append(connection.readReplies());
        }
        return output.toString();
    }

    private void preventReadingAhead() {
        connection.budget.openAccount(() -> {}, () -> {}).addBytes(connection.budget.getLimitBytes() / 4);
    }
}
