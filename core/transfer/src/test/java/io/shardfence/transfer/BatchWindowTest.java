package io.shardfence.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BatchWindowTest {
    private static final int LINK_BYTES_PER_MS = 10_000;

    private final BatchWindow window = new BatchWindow();

    @Test
    void queueOfASlowLinkFollowsTheBudget() {
        assertThat(measureQueueMs(5_000)).isBetween(5, 20);
        assertThat(measureQueueMs(Pacer.UNLIMITED_BUDGET_US)).isGreaterThan(100);
    }

    @Test
    void unusedWindowDoesNotGrow() {
        int initialByteCount = window.getByteCount();
        window.recordBatch(1_000, 2, 5_000, false, 0);
        assertThat(window.getByteCount()).isEqualTo(initialByteCount);
    }

    private int measureQueueMs(long budgetUs) {
        window.recordBatch(100, 2, budgetUs, false, 0);
        for (int index = 0; index < 100; index++) {
            int byteCount = window.getByteCount();
            window.recordBatch(byteCount / 2, 2 + byteCount / LINK_BYTES_PER_MS, budgetUs, true, index);
        }
        return window.getByteCount() / LINK_BYTES_PER_MS;
    }
}
