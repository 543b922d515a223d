package io.shardfence.server.resp;

import static io.shardfence.server.resp.TestConnection.encodeCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.concurrent.MockTicker;
import io.netty.util.concurrent.Ticker;
import io.shardfence.server.resp.CloseSearch.State;
import io.shardfence.transport.MemoryBudget;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The budget is that of a heap of 384 MiB. A write of a contended key becomes pending only once it is confirmed. */
class CloseSearchTest {
    private static final int QUARTER_BYTES = 24 << 20;
    private static final String CONTENDED_WRITE = encodeCommand("SET", "contended", "v".repeat(1_000));

    private final TestConnection connection = new TestConnection(1, null, 4L * QUARTER_BYTES);
    private final FakeKeyspace keyspace = connection.keyspace;
    private final MemoryBudget.Account otherAccount = connection.budget.openAccount(() -> {}, () -> {});
    private final MockTicker ticker = Ticker.newMockTicker();
    private final CloseSearch.Schedule schedule = new CloseSearch.Schedule();

    CloseSearchTest() {
        keyspace.contendedKeys.add("contended");
        connection.runLoop(1);
    }

    @AfterEach
    void releaseBuffers() {
        connection.channel.finishAndReleaseAll();
    }

    @Test
    void searchBeginsOnlyWhenTheOthersHaveNoInput() {
        CloseSearch first = createSearch();
        CloseSearch second = createSearch();
        first.updateState(true, 0);
        for (int step = 0; step < 10; step++) {
            ticker.advanceMillis(CloseSearch.QUIET_MS - 1);
            first.recordInput(1);
            second.updateState(true, 0);
            assertThat(second.getState()).isEqualTo(State.WAITING);
        }

        ticker.advanceMillis(CloseSearch.QUIET_MS);
        first.updateState(true, 0);
        second.updateState(true, 0);

        assertThat(first.getState()).isEqualTo(State.READING);
        assertThat(second.getState()).isEqualTo(State.READING);
    }

    @Test
    void lastQuarterOfTheReservableBytesIsForSearchesThatHaveBegun() {
        CloseSearch first = createSearch();
        CloseSearch second = createSearch();
        first.updateState(true, 0);
        ticker.advanceMillis(CloseSearch.QUIET_MS);
        otherAccount.addBytes(2L * QUARTER_BYTES);

        first.updateState(true, 0);
        second.updateState(true, 0);
        assertThat(first.getState()).isEqualTo(State.READING);
        assertThat(second.getState()).isEqualTo(State.WAITING);

        otherAccount.addBytes(QUARTER_BYTES);
        first.updateState(true, 0);
        assertThat(first.getState()).isEqualTo(State.WAITING);
    }

    @Test
    void waitTimesOutOnlyOnceNoOtherSearchGetsMemory() {
        CloseSearch waiting = createSearch();
        for (int step = 0; step < 10; step++) {
            createSearch().updateState(true, 0);
            waiting.updateState(true, 0);
            assertThat(waiting.getState()).isEqualTo(State.WAITING);
            ticker.advanceMillis(CloseSearch.MAX_WAIT_MS);
        }
        otherAccount.addBytes(2L * QUARTER_BYTES);
        ticker.advanceMillis(CloseSearch.QUIET_MS);

        waiting.updateState(true, 0);

        assertThat(waiting.getState()).isEqualTo(State.TIMED_OUT);
    }

    @Test
    void waitDoesNotTimeOutWhileAnEarlierSearchRunsItsInput() {
        CloseSearch proved = createSearch();
        proved.updateState(true, 1 << 20);
        otherAccount.addBytes(2L * QUARTER_BYTES);
        CloseSearch waiting = createSearch();

        for (int step = 0; step < 10; step++) {
            proved.updateState(false, 1 << 20);
            ticker.advanceMillis(CloseSearch.MAX_WAIT_MS / 2);
            waiting.updateState(true, 0);
        }

        assertThat(waiting.getState()).isEqualTo(State.WAITING);
    }

    @Test
    void longWaitLimitsOnlyTheConnectionsThatMayHaveToWaitToo() {
        CloseSearch proved = createSearch();
        proved.updateState(true, 1 << 20);
        proved.updateState(false, 1 << 20);
        otherAccount.addBytes(2L * QUARTER_BYTES);
        CloseSearch waiting = createSearch();
        waiting.updateState(true, 0);
        assertThat(createSearch().getOperationLimit(true)).isEqualTo(Integer.MAX_VALUE);

        ticker.advanceMillis(Keyspace.TIMEOUT_MS);
        waiting.updateState(true, 0);

        assertThat(createSearch().getOperationLimit(true)).isEqualTo(CloseSearch.CONGESTED_OPERATION_COUNT);
        assertThat(createSearch().getOperationLimit(false)).isEqualTo(Integer.MAX_VALUE);
        assertThat(proved.getOperationLimit(true)).isEqualTo(Integer.MAX_VALUE);
    }

    @Test
    void pipelineThatWasReadToItsEndRunsAFullWindow() {
        otherAccount.addBytes(2L * QUARTER_BYTES - (2 << 20));
        keyspace.operationLimit = 100;
        beginUnreadPipeline();

        sendWhileReading(5_000);
        keyspace.operationLimit = Integer.MAX_VALUE;
        keyspace.completeOneOperation();
        connection.runLoop(10);

        assertThat(keyspace.executedCount).isEqualTo(1 + OperationWindow.MAX_OPERATION_COUNT);
    }

    /** The client may have half-closed behind the unread input. */
    @Test
    void connectionWithoutMemoryFirstStartsNoMoreWritesAndThenFailsThemAtOnce() {
        otherAccount.addBytes(2L * QUARTER_BYTES);
        keyspace.operationLimit = 100;
        beginUnreadPipeline();
        connection.sendBytes(CONTENDED_WRITE.repeat(48));
        keyspace.operationLimit = 200;

        connection.runLoop(CloseSearch.MAX_WAIT_MS / 2);
        assertThat(keyspace.executedCount).isEqualTo(100);
        assertThat(keyspace.lastCaller.isProofUnavailable()).isFalse();

        connection.runLoop(CloseSearch.MAX_WAIT_MS);
        assertThat(keyspace.executedCount).isEqualTo(200);
        assertThat(keyspace.lastCaller.isProofUnavailable()).isTrue();
        assertThat(keyspace.getPendingCount()).isZero();
    }

    @Test
    void emptySocketIsAProofWithoutMemoryForASearch() {
        otherAccount.addBytes(2L * QUARTER_BYTES);
        keyspace.operationLimit = 100;
        beginUnreadPipeline();

        connection.runLoop(100);

        assertThat(keyspace.getPendingCount()).isEqualTo(100);
    }

    /** The client may have half-closed behind it. */
    @Test
    void backlogThatIsStillArrivingIsNotConfirmed() {
        otherAccount.addBytes(QUARTER_BYTES);
        keyspace.operationLimit = 100;
        beginUnreadPipeline();

        for (int burst = 0; burst < 60; burst++) {
            assertThat(connection.channel.config().isAutoRead()).isTrue();
            connection.sendBytes(CONTENDED_WRITE.repeat(64));
            connection.runLoop(5);
        }

        assertThat(keyspace.getPendingCount()).isZero();
    }

    private CloseSearch createSearch() {
        CloseSearch search = new CloseSearch(connection.budget, ticker, schedule);
        search.recordInput(CloseDetector.MIN_BACKLOG_BYTES);
        return search;
    }

    /** Ends with the first millisecond in which the connection reads again, if it does. */
    private void beginUnreadPipeline() {
        connection.sendBytes(CONTENDED_WRITE.repeat(300));
        connection.runLoop(2);
        for (int elapsedMs = 0;
                elapsedMs < 2 * LoopMonitor.MIN_LAG_MS
                        && !connection.channel.config().isAutoRead();
                elapsedMs++) {
            connection.runLoop(1);
        }
    }

    /** Returns once the writes are confirmed. */
    private void sendWhileReading(int writeCount) {
        for (int sentCount = 0; sentCount < writeCount; sentCount += 50) {
            assertThat(connection.channel.config().isAutoRead()).isTrue();
            connection.sendBytes(CONTENDED_WRITE.repeat(50));
            connection.runLoop(1);
        }
        connection.runLoop(100);
        assertThat(keyspace.getPendingCount()).isPositive();
    }
}
