package io.shardfence.storage.table;

import java.util.concurrent.Semaphore;

/** Limits the operations in flight. It is fair, so that a file's consecutive reads cannot starve the writes. */
final class IoSlots extends Semaphore {
    private static final long serialVersionUID = 1;

    private int slotCount = 1;

    IoSlots() {
        super(1, true);
    }

    synchronized void setSlotCount(int newSlotCount) {
        reducePermits(Math.max(0, slotCount - newSlotCount));
        release(Math.max(0, newSlotCount - slotCount));
        slotCount = newSlotCount;
    }
}
