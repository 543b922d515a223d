package io.shardfence.protocol;

import com.google.protobuf.InvalidProtocolBufferException;
import io.shardfence.protocol.wire.Operation;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.Transaction;

/** The rules of {@code OPERATION_KIND_TRANSACTION} that routers and shards share. */
public final class Transactions {
    private Transactions() {}

    public static boolean isTransaction(Operation operation) {
        return operation.getKind() == OperationKind.OPERATION_KIND_TRANSACTION;
    }

    /** Returns the transaction of a valid {@code operation}, or an empty one if the operation has another kind. */
    public static Transaction decodeTransaction(Operation operation) {
        return isTransaction(operation)
                ? Protos.parseAliased(Transaction.parser(), operation.getValue())
                : Transaction.getDefaultInstance();
    }

    /** Returns the limit of {@code Operation.value}. */
    public static int getMaxValueBytes(OperationKind kind) {
        return kind == OperationKind.OPERATION_KIND_TRANSACTION ? Limits.MAX_TRANSACTION_BYTES : Limits.MAX_VALUE_BYTES;
    }

    /** Returns whether a replica can apply the transaction in {@code operation}. */
    public static boolean isValid(Operation operation) {
        try {
            Transaction transaction = Transaction.parseFrom(operation.getValue());
            return UnknownFields.findField(transaction) == null
                    && transaction.getStepsList().stream()
                            .allMatch(step -> isRowWrite(step.getKind())
                                    && step.getKey().equals(operation.getKey())
                                    && step.getValue().size() <= Limits.MAX_VALUE_BYTES);
        } catch (InvalidProtocolBufferException e) {
            return false;
        }
    }

    /** Returns whether {@code kind} may change one row, so that it can be a step. */
    public static boolean isRowWrite(OperationKind kind) {
        return switch (kind) {
            case OPERATION_KIND_SET,
                    OPERATION_KIND_SET_IF_ABSENT,
                    OPERATION_KIND_SET_IF_PRESENT,
                    OPERATION_KIND_DELETE -> true;
            default -> false;
        };
    }

    /** Returns whether {@code kind} is answered without the log. */
    public static boolean isRead(OperationKind kind) {
        return kind == OperationKind.OPERATION_KIND_GET
                || kind == OperationKind.OPERATION_KIND_EXISTS
                || kind == OperationKind.OPERATION_KIND_WATCH;
    }
}
