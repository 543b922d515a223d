package io.shardfence.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.FakeScheduler;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PacerTest {
    private static final long MIB = 1 << 20;

    private final FakeScheduler scheduler = new FakeScheduler(1);
    private final Pacer pacer = new Pacer(scheduler);
    private long storeRate;

    PacerTest() {
        pacer.start(rate -> storeRate = rate);
    }

    @Test
    void grantsAreInOrderAndWaitForEarlierBytes() {
        List<String> grants = new ArrayList<>();
        pacer.setRateLimit(MIB);
        pacer.charge(Direction.OUTBOUND, MIB);
        pacer.acquire(Direction.OUTBOUND, 2 * MIB, () -> grants.add("first at " + scheduler.getNowMs() / 100));
        pacer.acquire(Direction.OUTBOUND, 0, () -> grants.add("cancelled")).cancel();
        pacer.acquire(Direction.OUTBOUND, 1, () -> grants.add("second at " + scheduler.getNowMs() / 100));
        scheduler.runFor(5_000);

        assertThat(grants).containsExactly("first at 10", "second at 30");
    }

    @Test
    void operatorsLimitSparesLocalWorkAndItsRemovalReleasesWaitingWork() {
        List<Direction> grants = new ArrayList<>();
        pacer.setRateLimit(1);
        for (Direction direction : Direction.values()) {
            pacer.charge(direction, MIB);
            pacer.acquire(direction, MIB, () -> grants.add(direction));
        }
        scheduler.runFor(1_000);
        assertThat(grants).containsExactly(Direction.LOCAL);

        pacer.setRateLimit(0);
        scheduler.runFor(51);
        assertThat(grants).containsExactlyInAnyOrder(Direction.values());
    }

    @Test
    void workGoesOnWhileLatencyRisesWithoutEnd() {
        scheduler.repeat(
                1, () -> pacer.disk.reads.recordDuration(10_000 + 50 * Math.max(0, scheduler.getNowMs() - 5_000)));
        scheduler.runFor(5_000);
        acquireForever();
        scheduler.runFor(10_000);
        long byteCount = pacer.getBucket(Direction.LOCAL).getChargedByteCount();
        scheduler.runFor(10_000);

        assertThat(pacer.getDiskCutCount()).isPositive();
        assertThat(pacer.getBucket(Direction.LOCAL).getChargedByteCount() - byteCount)
                .isGreaterThan(150 * MIB);
    }

    @Test
    void storeIsUnpacedOnlyWithoutUsers() {
        scheduler.runFor(200);
        assertThat(storeRate).isEqualTo(Long.MAX_VALUE);
        scheduler.repeat(1, () -> pacer.recordLogSync(500));
        scheduler.runFor(3_000);

        assertThat(storeRate).isZero();
    }

    /** Models a disk that takes 1 ms for each request. */
    private void acquireForever() {
        pacer.acquire(Direction.LOCAL, 64 << 10, () -> scheduler.schedule(1, this::acquireForever));
    }
}
