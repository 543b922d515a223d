package io.shardfence.backup.job;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MergeSlotsTest {
    @Test
    void longMergeWithTheItemsOfFailedServersLeavesASlotToAShortOne() throws InterruptedException {
        MergeSlots slots = new MergeSlots();
        slots.acquireSlot("long");
        slots.acquireSlot("long");
        assertThat(slots.hasFreeSlot("long")).isFalse();
        assertThat(slots.hasFreeSlot("short")).isTrue();

        slots.acquireSlot("short");
        assertThat(slots.hasFreeSlot("other")).isFalse();

        slots.releaseSlot("long");
        assertThat(slots.hasFreeSlot("long")).isTrue();
    }
}
