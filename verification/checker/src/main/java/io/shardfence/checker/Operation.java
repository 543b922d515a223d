package io.shardfence.checker;

/**
 * One read or write of a key.
 *
 * @param value the id of the value that a SET sent or a GET returned
 * @param previousValue see {@link OperationLog#recordPreviousValue}
 */
record Operation(
        OperationType type, OperationResult result, long value, long invokeNs, long completeNs, long previousValue) {
    static final long ANY_PREVIOUS_VALUE = Long.MIN_VALUE;

    Operation(OperationType type, OperationResult result, long value, long invokeNs, long completeNs) {
        this(type, result, value, invokeNs, completeNs, ANY_PREVIOUS_VALUE);
    }

    boolean hasPreviousValue() {
        return previousValue != ANY_PREVIOUS_VALUE;
    }

    /** Returns whether the operation constrains or may have changed the key's state. */
    boolean isRelevant() {
        return result == OperationResult.OK
                || result == OperationResult.NO_MATCH
                || (result == OperationResult.UNKNOWN && type.isWrite());
    }

    boolean isValueRead() {
        return type.isGet() && result == OperationResult.OK;
    }

    boolean mayStoreValue() {
        return type.isSet() && (result == OperationResult.OK || result == OperationResult.UNKNOWN);
    }

    /** Returns the latest time at which the operation can have taken effect. */
    long getDeadlineNs() {
        return result == OperationResult.UNKNOWN ? Long.MAX_VALUE : completeNs;
    }

    @Override
    public String toString() {
        return type + (type.isSet() || isValueRead() ? " " + value : "")
                + (hasPreviousValue() ? " replacing " + previousValue : "") + " " + result + " [" + invokeNs + ".."
                + (completeNs == Long.MAX_VALUE ? "" : completeNs) + "]";
    }
}
