package io.shardfence.checker;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Expresses the history of a counter as that of a register, in which the increment that returned n is a SET of n. */
final class Increments {
    private Increments() {}

    /**
     * The increments with an unknown outcome get the values that no increment returned, the earliest the lowest, which is the
     * assignment that constrains them least. If a value is left over, the next increment reads a value that nobody wrote.
     */
    static List<Operation> convertToSets(List<Operation> operations) {
        List<Operation> converted = new ArrayList<>();
        List<Operation> unknownIncrements = new ArrayList<>();
        Set<Long> returnedValues = new HashSet<>();
        for (Operation operation : operations) {
            if (!operation.type().isWrite() || operation.result() == OperationResult.FAILED) {
                converted.add(operation);
            } else if (operation.result() == OperationResult.UNKNOWN) {
                unknownIncrements.add(operation);
            } else {
                // Value ids must be unique, so a repeated result becomes a read that no write explains.
                boolean isNew = returnedValues.add(operation.value());
                converted.add(createRead(operation, isNew ? operation.value() - 1 : OperationLog.CORRUPT_VALUE));
                if (isNew) {
                    converted.add(createSet(operation, operation.value(), operation.value() - 1));
                }
            }
        }
        unknownIncrements.sort(Comparator.comparingLong(Operation::invokeNs));
        long value = 0;
        for (Operation increment : unknownIncrements) {
            do {
                value++;
            } while (returnedValues.contains(value));
            converted.add(createSet(increment, value, Operation.ANY_PREVIOUS_VALUE));
        }
        return converted;
    }

    private static Operation createRead(Operation increment, long value) {
        OperationResult result = value == OperationLog.NO_ROW ? OperationResult.NO_MATCH : OperationResult.OK;
        return new Operation(OperationType.GET, result, value, increment.invokeNs(), increment.completeNs());
    }

    private static Operation createSet(Operation increment, long value, long previousValue) {
        return new Operation(
                OperationType.SET,
                increment.result(),
                value,
                increment.invokeNs(),
                increment.completeNs(),
                previousValue);
    }
}
