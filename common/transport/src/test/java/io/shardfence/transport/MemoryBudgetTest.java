package io.shardfence.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.concurrent.DefaultEventExecutor;
import io.shardfence.transport.MemoryBudget.Account;
import io.shardfence.transport.MemoryBudget.ClientWait;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MemoryBudgetTest {
    private static final int MIB = 1 << 20;
    private static final int RESERVABLE_BYTES = 30 * MIB;

    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final MemoryBudget budget = new MemoryBudget(channel.eventLoop(), 40 * MIB, warning -> {});
    private final List<String> wokenNames = new ArrayList<>();
    private final List<String> evictedNames = new ArrayList<>();

    MemoryBudgetTest() {
        channel.freezeTime();
    }

    @Test
    void workingAheadTakesOnlyAShareOfTheFreeBytes() {
        Account account = openAccount("greedy");

        assertThat(account.tryReserveBytes(RESERVABLE_BYTES / 5 + 1)).isFalse();
        assertThat(account.tryReserveBytes(RESERVABLE_BYTES / 5)).isTrue();
    }

    @Test
    void waitersAreServedInOrderWhileSmallRequestsPass() {
        Account holder = exhaustBudget();
        Account first = openAccount("first");
        Account second = openAccount("second");
        assertThat(first.reserveBytes(2 * MIB)).isFalse();
        assertThat(second.reserveBytes(MIB)).isFalse();
        assertThat(openAccount("small").reserveBytes(MemoryBudget.GUARANTEED_BYTES))
                .isTrue();

        holder.addBytes(-10 * MIB);

        assertThat(wokenNames).containsExactly("first");
        assertThat(second.reserveBytes(MIB)).isFalse();
        assertThat(first.reserveBytes(2 * MIB)).isTrue();
        assertThat(wokenNames).containsExactly("first", "second");
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 40, 100})
    void accountThatHoldsLittlePassesThoseWhosePartialRepliesFillTheBudget(int holderCount) {
        List<Account> holders = IntStream.range(0, holderCount)
                .mapToObj(index -> openAccount("holder"))
                .toList();
        for (int round = 0; round < 1_000; round++) {
            holders.forEach(holder -> holder.reserveBytes(10 << 10));
        }
        assertThat(openAccount("large").reserveBytes(10 * MIB)).isFalse();

        assertThat(openAccount("medium").reserveBytes(2 * MemoryBudget.GUARANTEED_BYTES))
                .isTrue();
    }

    @Test
    void sharesHaveOneLimitAndOneQueue() {
        Account holder = exhaustBudget();
        MemoryBudget share = budget.createShare(channel.eventLoop());
        Account first = share.openAccount(() -> wokenNames.add("first"), () -> {});
        Account second = openAccount("second");

        assertThat(share.getUsedBytes()).isEqualTo(budget.getUsedBytes());
        assertThat(first.reserveBytes(2 * MIB)).isFalse();
        assertThat(second.reserveBytes(MIB)).isFalse();
        holder.addBytes(-10 * MIB);

        assertThat(wokenNames).containsExactly("first");
        assertThat(second.reserveBytes(MIB)).isFalse();
        assertThat(first.reserveBytes(2 * MIB)).isTrue();
        assertThat(wokenNames).containsExactly("first", "second");
    }

    @Test
    void waiterOfOneShareEvictsAStalledAccountOfAnother() {
        exhaustBudget().setClientWait(MemoryBudget.ClientWait.OUTPUT);
        Account waiter = budget.createShare(channel.eventLoop()).openAccount(() -> {}, () -> {});
        assertThat(waiter.reserveBytes(2 * MIB)).isFalse();

        for (int tick = 0; tick <= MemoryBudget.MAX_STALL_TICK_COUNT; tick++) {
            assertThat(evictedNames).isEmpty();
            channel.advanceTimeBy(MemoryBudget.TICK_INTERVAL_MS, TimeUnit.MILLISECONDS);
            channel.runPendingTasks();
        }

        assertThat(evictedNames).hasSize(1);
    }

    /** Each thread needs more than the budget has left for both, so they must wake each other. */
    @Test
    void threadsThatTakeTurnsAllFinishAndReleaseEverything() throws InterruptedException {
        List<DefaultEventExecutor> threads =
                Stream.generate(DefaultEventExecutor::new).limit(4).toList();
        MemoryBudget root = new MemoryBudget(threads.get(0), 40 * MIB, warning -> {});
        CountDownLatch remainingGrants = new CountDownLatch(threads.size() * 500);
        for (DefaultEventExecutor thread : threads) {
            thread.execute(new GrantLoop(thread, root.createShare(thread), 500, remainingGrants)::runTurn);
        }

        assertThat(remainingGrants.await(1, TimeUnit.MINUTES)).isTrue();
        assertThat(root.getUsedBytes()).isZero();
        for (DefaultEventExecutor thread : threads) {
            thread.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
        }
    }

    private static final class GrantLoop {
        private static final int GRANT_BYTES = 20 * MIB;

        private final DefaultEventExecutor thread;
        private final Account account;
        private final CountDownLatch remainingGrants;
        private int remainingCount;

        GrantLoop(DefaultEventExecutor thread, MemoryBudget share, int grantCount, CountDownLatch remainingGrants) {
            this.thread = thread;
            this.account = share.openAccount(() -> thread.execute(this::runTurn), () -> {});
            this.remainingCount = grantCount;
            this.remainingGrants = remainingGrants;
        }

        void runTurn() {
            if (account.getHeldBytes() == 0 && remainingCount > 0 && account.reserveBytes(GRANT_BYTES)) {
                remainingCount--;
                thread.execute(() -> {
                    account.addBytes(-GRANT_BYTES);
                    remainingGrants.countDown();
                    runTurn();
                });
            }
            account.finishTurn();
        }
    }

    @Test
    void waiterIsWokenOnceItsRequestFitsItsShareOfTheReserve() {
        exhaustBudget();
        Account unreserved = openAccount("unreserved");
        unreserved.addBytes(RESERVABLE_BYTES + 5 * MIB);
        assertThat(openAccount("large").reserveBytes(10 * MIB)).isFalse();
        Account medium = openAccount("medium");
        assertThat(medium.reserveBytes(100_000)).isFalse();

        unreserved.addBytes(-5 * MIB);
        runTicks(1);

        assertThat(wokenNames).containsExactly("medium");
        assertThat(medium.reserveBytes(100_000)).isTrue();
    }

    @Test
    void oneAccountAtATimeExceedsTheLimitSoThatPartialRequestsFinish() {
        Account first = openAccount("first");
        Account second = openAccount("second");
        first.reserveBytes(RESERVABLE_BYTES / 2);
        second.reserveBytes(RESERVABLE_BYTES / 2);

        assertThat(first.reserveBytes(MIB)).isTrue();
        assertThat(second.reserveBytes(MIB)).isFalse();
        assertThat(first.reserveBytes(MIB)).isTrue();

        first.addBytes(-RESERVABLE_BYTES / 2 - 2 * MIB);
        assertThat(second.reserveBytes(RESERVABLE_BYTES)).isTrue();
    }

    @Test
    void waiterThatNeedsNothingAnyMoreMakesWayForTheNext() {
        Account holder = exhaustBudget();
        Account first = openAccount("first");
        first.reserveBytes(MIB);
        first.finishTurn();
        openAccount("second").reserveBytes(MIB);
        holder.addBytes(-10 * MIB);

        first.finishTurn();

        assertThat(wokenNames).containsExactly("first", "second");
    }

    @Test
    void stalledClientsAreClosedOnlyWhileAnotherWaits() {
        Account silent = openAccount("silent");
        Account reading = openAccount("reading");
        Account unread = openAccount("unread");
        List.of(silent, reading, unread).forEach(account -> account.reserveBytes(MIB));
        silent.setClientWait(ClientWait.INPUT);
        reading.setClientWait(ClientWait.OUTPUT);
        unread.setClientWait(ClientWait.OUTPUT);
        exhaustBudget();
        runTicks(2 * MemoryBudget.MAX_STALL_TICK_COUNT);
        assertThat(evictedNames).isEmpty();

        openAccount("waiter").reserveBytes(10 * MIB);
        runTicks(MemoryBudget.MAX_SILENT_TICK_COUNT + 1);
        assertThat(evictedNames).containsExactly("silent");

        for (int tick = 0; tick < MemoryBudget.MAX_STALL_TICK_COUNT; tick++) {
            reading.recordProgress(ClientWait.OUTPUT);
            unread.recordProgress(ClientWait.INPUT);
            runTicks(1);
        }
        assertThat(evictedNames).contains("unread").doesNotContain("reading");
    }

    private Account exhaustBudget() {
        Account holder = openAccount("holder");
        assertThat(holder.reserveBytes(RESERVABLE_BYTES + 1)).isTrue();
        return holder;
    }

    private Account openAccount(String name) {
        return budget.openAccount(() -> wokenNames.add(name), () -> evictedNames.add(name));
    }

    private void runTicks(int tickCount) {
        for (int tick = 0; tick < tickCount; tick++) {
            channel.advanceTimeBy(MemoryBudget.TICK_INTERVAL_MS, TimeUnit.MILLISECONDS);
            channel.runPendingTasks();
        }
    }
}
