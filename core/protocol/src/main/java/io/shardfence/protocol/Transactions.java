package io.shardfence.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import io.shardfence.protocol.env.VersionRange;
import io.shardfence.protocol.wire.KeyWatch;
import io.shardfence.protocol.wire.Operation;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.ResultCode;
import io.shardfence.protocol.wire.Step;
import io.shardfence.protocol.wire.Transaction;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The rules of a {@link Transaction} that routers and shards share. See journal/decisions/tag-transactions.md. */
public final class Transactions {
    /** One value of the largest size, and the framing of the most steps. */
    private static final int MAX_WRITE_RESULT_BYTES = Limits.MAX_VALUE_BYTES + (64 << 10);

    private Transactions() {}

    public static boolean isTransaction(OperationKind kind) {
        return kind == OperationKind.OPERATION_KIND_TRANSACTION
                || kind == OperationKind.OPERATION_KIND_READ_TRANSACTION;
    }

    /** Returns the transaction of a valid {@code operation}, or an empty one if the operation has another kind. */
    public static Transaction decodeTransaction(Operation operation) {
        return isTransaction(operation.getKind())
                ? Protos.parseAliased(Transaction.parser(), operation.getValue())
                : Transaction.getDefaultInstance();
    }

    /** Returns the limit of {@code Operation.value}. */
    public static int getMaxValueBytes(OperationKind kind) {
        return isTransaction(kind) ? Limits.MAX_TRANSACTION_BYTES : Limits.MAX_VALUE_BYTES;
    }

    /** Returns the limit of {@code Result.value}. That of a read transaction excludes the framing, which grows with its request. */
    public static int getMaxResultBytes(OperationKind kind) {
        return switch (kind) {
            case OPERATION_KIND_TRANSACTION -> MAX_WRITE_RESULT_BYTES;
            case OPERATION_KIND_READ_TRANSACTION -> Limits.MAX_PAYLOAD_BYTES;
            default -> Limits.MAX_VALUE_BYTES;
        };
    }

    /** Returns the code with which {@code operation} is refused if its result has {@code resultBytes}, or null if that fits. */
    public static @Nullable ResultCode checkResultSize(Operation operation, long resultBytes) {
        return checkResultSize(operation, resultBytes, resultBytes);
    }

    /** As {@link #checkResultSize}, for a read transaction. */
    public static @Nullable ResultCode checkReadResultSize(Operation read, TransactionRun run) {
        return checkResultSize(read, run.getReturnedBytes(), run.getResultBytes());
    }

    private static @Nullable ResultCode checkResultSize(Operation operation, long limitedBytes, long resultBytes) {
        if (limitedBytes > getMaxResultBytes(operation.getKind())) {
            return ResultCode.RESULT_CODE_RESULT_TOO_LARGE;
        }
        return operation.getMaxValueBytes() > 0 && resultBytes > operation.getMaxValueBytes()
                ? ResultCode.RESULT_CODE_NO_REPLY_SPACE
                : null;
    }

    /** Returns whether every replica of a shard with {@code clusterVersion} would accept the transaction in {@code operation}. */
    public static boolean isValid(Operation operation, int clusterVersion) {
        Transaction transaction = parseTransaction(operation.getValue());
        return transaction != null
                // A leader of version 8 counts both steps of an unconditional delete.
                && (clusterVersion >= VersionRange.VERSION_9
                        || isRead(operation.getKind())
                        || transaction.getStepsCount() <= Limits.MAX_STEP_COUNT)
                && findViolation(operation.getKind(), operation.getKey(), transaction) == null;
    }

    /**
     * Returns null if {@code value} is malformed, has an unknown field, or exceeds {@link Limits#MAX_DECODED_STEP_COUNT}. It scans
     * the bytes first, because the parser turns 2 bytes of a step or of an unknown group into 70 to 200 bytes of heap.
     */
    public static @Nullable Transaction parseTransaction(ByteString value) {
        try {
            if (UnknownFields.findField(Transaction.getDescriptor(), value.newCodedInput()) != null
                    || countFields(value.newCodedInput()) > Limits.MAX_DECODED_STEP_COUNT) {
                return null;
            }
            CodedInputStream input = value.newCodedInput();
            input.enableAliasing(true);
            return Transaction.parseFrom(input);
        } catch (IOException e) {
            return null;
        }
    }

    private static int countFields(CodedInputStream input) throws IOException {
        int fieldCount = 0;
        for (int tag; (tag = input.readTag()) != 0; fieldCount++) {
            input.skipField(tag);
        }
        return fieldCount;
    }

    /** Returns why an operation of {@code kind} and {@code key} cannot carry {@code transaction}, or null if it can. */
    public static @Nullable String findViolation(OperationKind kind, ByteString key, Transaction transaction) {
        long position = Positions.hashKey(key);
        for (Step step : transaction.getStepsList()) {
            String violation = findKeyViolation(step.getKey(), position);
            int valueBytes =
                    Math.max(step.getValue().size(), step.getExpectedValue().size());
            if (violation != null) {
                return violation;
            } else if (valueBytes > Limits.MAX_VALUE_BYTES) {
                return "value of " + valueBytes + " bytes exceeds the limit of " + Limits.MAX_VALUE_BYTES;
            } else if (isRead(kind) ? step.getKind() != OperationKind.OPERATION_KIND_GET : !Steps.isValid(step)) {
                return "a step of kind " + step.getKind() + " is not allowed in " + kind;
            }
        }
        for (KeyWatch watch : transaction.getWatchesList()) {
            String violation = isRead(kind) ? "a read has no watches" : findKeyViolation(watch.getKey(), position);
            if (violation != null) {
                return violation;
            }
        }
        return isRead(kind) ? null : findSizeViolation(transaction);
    }

    /** The limits apply to what the caller has asked for, so an unconditional delete counts once. */
    private static @Nullable String findSizeViolation(Transaction transaction) {
        List<Step> steps = transaction.getStepsList();
        int stepCount = 0;
        long payloadBytes = 0;
        for (int index = 0; index < steps.size(); index++) {
            if (!Steps.beginsUnconditionalDelete(steps, index)) {
                Step step = steps.get(index);
                stepCount++;
                payloadBytes += step.getKey().size()
                        + step.getValue().size()
                        + step.getExpectedValue().size();
            }
        }
        if (Math.max(stepCount, transaction.getWatchesCount()) > Limits.MAX_STEP_COUNT) {
            return "a transaction has at most " + Limits.MAX_STEP_COUNT + " key arguments";
        } else if (payloadBytes > Limits.MAX_PAYLOAD_BYTES) {
            return "keys and values of " + payloadBytes + " bytes exceed a transaction's limit of "
                    + Limits.MAX_PAYLOAD_BYTES;
        }
        return countReadValues(transaction) > Limits.MAX_READ_VALUE_COUNT
                ? "a transaction reads, compares or increments the values of at most " + Limits.MAX_READ_VALUE_COUNT
                        + " keys"
                : null;
    }

    /**
     * Describes the first step that would store a row with a wrong checksum, or returns null. Every replica that read such a row
     * would count as damaged.
     */
    public static @Nullable String findChecksumViolation(Transaction transaction) {
        for (int index = 0; index < transaction.getStepsCount(); index++) {
            Step step = transaction.getSteps(index);
            if (Steps.isWrite(step)
                    && step.getKind() != OperationKind.OPERATION_KIND_DELETE
                    && !step.hasIncrement()
                    && step.getChecksum() != RowChecksums.computeChecksum(step.getKey(), step.getValue())) {
                return "the checksum of step " + index + " is not RowChecksums.computeChecksum(key, value)";
            }
        }
        return null;
    }

    public static int countReadValues(Transaction transaction) {
        return transaction.getStepsCount() == 0
                ? 0
                : (int) transaction.getStepsList().stream()
                        .filter(Steps::needsValue)
                        .map(Step::getKey)
                        .distinct()
                        .count();
    }

    /** Returns whether a step may store a row that no later step deletes. */
    public static boolean mayLeaveNewRow(Transaction transaction) {
        Set<ByteString> storedKeys = new LinkedHashSet<>();
        for (Step step : transaction.getStepsList()) {
            if (step.getKind() != OperationKind.OPERATION_KIND_DELETE && Steps.isWrite(step)) {
                storedKeys.add(step.getKey());
            } else if (step.getKind() == OperationKind.OPERATION_KIND_DELETE && !step.hasExpectedValue()) {
                storedKeys.remove(step.getKey());
            }
        }
        return !storedKeys.isEmpty();
    }

    /** Returns the distinct keys that a step may change. */
    public static List<ByteString> listWrittenKeys(Transaction transaction) {
        return transaction.getStepsList().stream()
                .filter(Steps::isWrite)
                .map(Step::getKey)
                .distinct()
                .toList();
    }

    /**
     * Returns whether {@code transaction} has a watch, and writes only watched keys. It then needs no confirmation, because its
     * caller still waited at the time of each watch.
     */
    public static boolean isFullyWatched(Transaction transaction) {
        return transaction.getWatchesCount() > 0
                && transaction.getWatchesList().stream()
                        .map(KeyWatch::getKey)
                        .collect(Collectors.toCollection(LinkedHashSet::new))
                        .containsAll(listWrittenKeys(transaction));
    }

    /** Returns whether {@code kind} is answered without the log. */
    public static boolean isRead(OperationKind kind) {
        return kind == OperationKind.OPERATION_KIND_GET
                || kind == OperationKind.OPERATION_KIND_EXISTS
                || kind == OperationKind.OPERATION_KIND_WATCH
                || kind == OperationKind.OPERATION_KIND_READ_TRANSACTION;
    }

    private static @Nullable String findKeyViolation(ByteString key, long position) {
        if (key.size() > Limits.MAX_KEY_BYTES) {
            return "key of " + key.size() + " bytes exceeds the limit of " + Limits.MAX_KEY_BYTES;
        }
        return Positions.hashKey(key) == position ? null : "the keys do not share a {tag}";
    }
}
