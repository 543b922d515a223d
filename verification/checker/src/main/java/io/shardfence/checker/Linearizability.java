package io.shardfence.checker;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the operations of one key are linearizable.
 *
 * <p>With only SETs and GETs, unique values reduce the question to the zone test of Gibbons and Korach, which takes
 * O(n log n) at any concurrency. Deletes, conditions and EXISTS need {@link LinearizationSearch}.
 */
final class Linearizability {
    private Linearizability() {}

    /** Returns a description of a violation, or null if there is none. */
    static @Nullable String findError(List<Operation> operations) {
        Long2ObjectMap<ValueZone> zones = new Long2ObjectLinkedOpenHashMap<>(operations.size());
        boolean needsSearch = false;
        for (Operation operation : operations) {
            if (operation.mayStoreValue() && zones.put(operation.value(), new ValueZone(operation)) != null) {
                throw new IllegalArgumentException(
                        "value ids of one key must be unique, but " + operation + " repeats one");
            }
            if (operation.type() == OperationType.SET && operation.result() == OperationResult.NO_MATCH) {
                return operation + " has no condition that could fail";
            }
            needsSearch |= operation.isRelevant()
                    && (operation.type() != OperationType.SET || operation.hasPreviousValue())
                    && !operation.type().isGet();
        }
        ValueZone initialZone = new ValueZone(null);
        for (Operation operation : operations) {
            if (operation.isValueRead()) {
                ValueZone zone = zones.get(operation.value());
                if (zone == null || Objects.requireNonNull(zone.write).invokeNs() > operation.completeNs()) {
                    return describeImpossibleRead(operation, operations);
                }
                zone.addRead(operation);
            } else if (!needsSearch && operation.type().isGet() && operation.result() == OperationResult.NO_MATCH) {
                initialZone.addRead(operation);
            }
        }
        // A zone conflict is a violation in any history, and has a more exact description than a failed search.
        String error = findZoneConflict(initialZone, zones.values());
        return error == null && needsSearch ? new LinearizationSearch(operations, zones).findError() : error;
    }

    private static String describeImpossibleRead(Operation read, List<Operation> operations) {
        return operations.stream()
                .filter(operation -> operation.type().isSet() && operation.value() == read.value())
                .findFirst()
                .map(write -> read + " returned the value of " + write)
                .orElse(read + " returned a value that no client wrote to this key");
    }

    private static @Nullable String findZoneConflict(ValueZone initialZone, Collection<ValueZone> zones) {
        TreeMap<Long, ValueZone> forwardZones = new TreeMap<>();
        forwardZones.put(initialZone.firstDeadlineNs, initialZone);
        // The forward zones in the map are disjoint, so only the last that begins before a zone's end can conflict.
        for (boolean isForwardPass : new boolean[] {true, false}) {
            for (ValueZone zone : zones) {
                if (zone.isForward() != isForwardPass) {
                    continue;
                }
                Map.Entry<Long, ValueZone> entry = forwardZones.lowerEntry(zone.lastInvokeNs);
                if (entry != null && entry.getValue().conflictsWith(zone)) {
                    return entry.getValue() + " can be ordered neither before nor after " + zone;
                }
                if (isForwardPass) {
                    forwardZones.put(zone.firstDeadlineNs, zone);
                }
            }
        }
        return null;
    }
}
