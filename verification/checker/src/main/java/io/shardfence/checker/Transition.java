package io.shardfence.checker;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;

/**
 * An operation as a guarded change of a key's state. A state is ABSENT, UNREAD or the id of a value that was read.
 *
 * @param guard a state, ANY or PRESENT
 * @param effect a state or UNCHANGED
 * @param deadlineNs {@link Long#MAX_VALUE} if the transition need not happen at all
 */
record Transition(Operation operation, long guard, long effect, long deadlineNs) {
    static final long ABSENT = 0;
    /** Any value that no GET returned. Such values are indistinguishable. */
    static final long UNREAD = -1;

    private static final long ANY = -2;
    private static final long PRESENT = -3;
    private static final long UNCHANGED = -4;

    static Transition create(Operation operation, Long2ObjectMap<ValueZone> zones) {
        OperationType type = operation.type();
        if (operation.result() == OperationResult.NO_MATCH) {
            long guard = type == OperationType.SET_IF_ABSENT ? PRESENT : ABSENT;
            return new Transition(operation, guard, UNCHANGED, operation.completeNs());
        }
        if (!type.isSet()) {
            long guard = type.isGet() ? operation.value() : PRESENT;
            return new Transition(operation, guard, type.isWrite() ? ABSENT : UNCHANGED, operation.getDeadlineNs());
        }
        ValueZone zone = zones.get(operation.value());
        long guard = type == OperationType.SET ? ANY : type == OperationType.SET_IF_ABSENT ? ABSENT : PRESENT;
        if (operation.hasPreviousValue()) {
            guard = operation.previousValue();
        }
        return new Transition(operation, guard, zone.readCount > 0 ? operation.value() : UNREAD, zone.firstDeadlineNs);
    }

    boolean isEnabled(long state) {
        return guard == ANY || guard == state || (guard == PRESENT && state != ABSENT);
    }

    boolean isReadOnly() {
        return effect == UNCHANGED;
    }

    boolean isOptional() {
        return deadlineNs == Long.MAX_VALUE;
    }

    boolean isEquivalent(Transition other) {
        return guard == other.guard && effect == other.effect;
    }
}
