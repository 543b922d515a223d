package io.shardfence.server.resp;

import io.shardfence.transport.MemoryBudget;

/** One connection's accounts. It queues for bytes only if none of its own work will end and give it another turn. */
final class ConnectionMemory {
    /** Input, reservations for values, and replies. */
    final MemoryBudget.Account bytes;
    /** The large values on their way to or from shards. */
    final MemoryBudget.Account transfers;

    final Admission.Share admission;

    int runningOperationCount;
    boolean hasUnsentOutput;

    ConnectionMemory(RouterContext router, Runnable onAvailable, Runnable onEviction) {
        admission = router.admission().openShare();
        bytes = router.memoryBudget().openAccount(onAvailable, onEviction);
        transfers = router.transferBudget().openAccount(onAvailable, onEviction);
    }

    boolean reserveBytes(int byteCount) {
        return (runningOperationCount > 0 || hasUnsentOutput)
                ? bytes.tryReserveBytes(byteCount)
                : bytes.reserveBytes(byteCount);
    }

    boolean reserveTransfer(int byteCount) {
        return runningOperationCount > 0 ? transfers.tryReserveBytes(byteCount) : transfers.reserveBytes(byteCount);
    }

    void finishTurn() {
        bytes.finishTurn();
        transfers.finishTurn();
    }

    void close() {
        bytes.close();
        transfers.close();
    }
}
