package io.shardfence.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.FakeProcess;
import io.shardfence.fakes.FakeScheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;

class PacerTest {
    private static final long MIB = 1 << 20;

    private final FakeScheduler scheduler = new FakeScheduler(1);
    private final FakeProcess process = scheduler.createProcess();
    private final Pacer pacer = new Pacer(process);
    private long storeRate;

    PacerTest() {
        pacer.setRateListener(rate -> storeRate = rate);
        pacer.start();
    }

    @Test
    void grantsAreInOrderAndWaitForEarlierBytes() {
        List<String> grants = new ArrayList<>();
        pacer.setRateLimit(MIB);
        pacer.charge(Direction.OUTBOUND, MIB);
        pacer.acquire(Direction.OUTBOUND, 2 * MIB, () -> grants.add("first at " + scheduler.getNowMs() / 100));
        pacer.acquire(Direction.OUTBOUND, MIB, () -> grants.add("cancelled")).cancel();
        pacer.acquire(Direction.OUTBOUND, 1, () -> grants.add("second at " + scheduler.getNowMs() / 100));
        assertThat(pacer.getLimit(Direction.OUTBOUND)).isEqualTo(Pacer.Limit.OPERATOR_RATE);
        scheduler.runFor(5_000);

        assertThat(grants).containsExactly("first at 10", "second at 30");
    }

    @Test
    void operatorsLimitSparesLocalWorkAndItsRemovalActsAtOnce() {
        pacer.setRateLimit(1);
        for (Direction direction : Direction.values()) {
            pacer.charge(direction, MIB);
            pacer.acquire(direction, MIB, () -> {});
        }
        scheduler.runFor(1_000);
        assertThat(pacer.getByteCount(Direction.LOCAL)).isEqualTo(2 * MIB);
        assertThat(pacer.getByteCount(Direction.INBOUND)).isEqualTo(MIB);

        pacer.setRateLimit(0);
        scheduler.runFor(1);
        assertThat(pacer.getByteCount(Direction.INBOUND)).isEqualTo(2 * MIB);
    }

    @Test
    void workGoesOnWhileLatencyRisesWithoutEnd() {
        recordWrites(() -> 10 + Math.max(0, scheduler.getNowMs() - 5_000) / 20);
        scheduler.runFor(5_000);
        acquireForever();
        scheduler.runFor(10_000);
        long byteCount = pacer.getByteCount(Direction.LOCAL);
        scheduler.runFor(10_000);

        assertThat(pacer.getDecreaseCount()).isPositive();
        assertThat(pacer.getByteCount(Direction.LOCAL) - byteCount).isGreaterThan(2 * MIB);
    }

    @Test
    void stallBeforeAnyThroughputDoesNotSlowTheWorkThatFollows() {
        recordWrites(() -> scheduler.getNowMs() >= 4_500 && scheduler.getNowMs() < 5_200 ? 30 : 10);
        scheduler.runFor(4_300);
        pacer.charge(Direction.LOCAL, 1_000);
        scheduler.runFor(900);
        assertThat(pacer.getDecreaseCount()).isGreaterThan(3);

        acquireForever();
        scheduler.runFor(2_000);
        assertThat(pacer.getRate(Direction.LOCAL)).isGreaterThan(8 * MIB);
    }

    @Test
    void followerAdoptsItsLeadersBudgetUntilTheReportsEnd() {
        pacer.budget.onLeaderBudget(9, process.getNowMs());
        pacer.budget.onLeaderBudget(4, process.getNowMs());
        scheduler.runFor(1_000);
        assertThat(pacer.getDelayBudgetMs()).isEqualTo(4);
        assertThat(pacer.getRate(Direction.INBOUND)).isLessThan(Long.MAX_VALUE);

        scheduler.runFor(5_000);
        assertThat(pacer.getRate(Direction.INBOUND)).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void storeIsUnpacedOnlyWithoutUsers() {
        assertThat(storeRate).isEqualTo(Long.MAX_VALUE);
        recordWrites(() -> 10);
        scheduler.runFor(3_000);

        assertThat(storeRate).isZero();
    }

    @Test
    void routedWritesSetTheBudgetAndCutTheRate() {
        recordWrites(() -> 10);
        scheduler.repeat(
                1, () -> pacer.recordLatency(LatencyKind.ROUTED_WRITE, scheduler.getNowMs() < 5_000 ? 20 : 90));
        scheduler.runFor(4_500);
        acquireForever();
        scheduler.runFor(400);
        assertThat(pacer.getDelayBudgetMs()).isEqualTo(9);
        assertThat(pacer.getDecreaseCount()).isZero();

        scheduler.runFor(400);
        assertThat(pacer.getDecreaseCount()).isPositive();
    }

    @Test
    void wallClockThatKeepsSteppingBackCannotProlongThePauses() {
        recordWrites(() -> 10);
        scheduler.repeat(100, () -> process.setWallClockOffsetUs(-scheduler.getNowUs()));
        scheduler.runFor(3_000);
        int[] grantCount = {0};
        scheduler.repeat(10, () -> pacer.acquire(Direction.LOCAL, 0, () -> grantCount[0]++));

        for (int step = 0; step < 20; step++) {
            grantCount[0] = 0;
            scheduler.runFor(2 * Pacer.PAUSE_MS);
            assertThat(grantCount[0]).isPositive();
        }
    }

    private void recordWrites(LongSupplier latencyMs) {
        scheduler.repeat(1, () -> pacer.recordLatency(LatencyKind.WRITE, latencyMs.getAsLong()));
    }

    /** As hardware that takes a millisecond for each request. */
    private void acquireForever() {
        pacer.acquire(Direction.LOCAL, 64 << 10, () -> scheduler.schedule(1, this::acquireForever));
    }
}
