package io.shardfence.shard;

import io.shardfence.protocol.wire.Operation;
import io.shardfence.protocol.wire.OperationKind;

/** A read or write that has arrived from {@code peer} and has not been answered. */
record PendingOperation(int peer, Operation operation, long arrivalMs) {
    boolean isRead() {
        return operation.getKind() == OperationKind.OPERATION_KIND_GET
                || operation.getKind() == OperationKind.OPERATION_KIND_EXISTS;
    }

    int getByteCount() {
        return operation.getKey().size() + operation.getValue().size();
    }
}
