package io.shardfence.checker;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * The reads and writes of a history, at 32 bytes each in primitive arrays, which a garbage collector need not trace.
 *
 * <p>Keys are small non-negative integers, and every key begins absent. A value is represented by an id that is unique
 * among the SETs of its key. Thread-safe.
 */
@SuppressWarnings("EnumOrdinal") // The ordinals are packed into memory only, never stored or sent.
public final class OperationLog {
    /** The id to record for bytes that no SET sent. */
    public static final long CORRUPT_VALUE = -1;

    /** The previous value of a key without a row. */
    public static final long NO_ROW = Transition.ABSENT;

    private static final int BLOCK_OPERATIONS = 512;
    // The fields of an operation. The header packs the key, the type and the result.
    private static final int HEADER = 0;
    private static final int VALUE = 1;
    private static final int INVOKE_NS = 2;
    private static final int COMPLETE_NS = 3;
    private static final int FIELD_COUNT = 4;
    private static final OperationType[] TYPES = OperationType.values();
    private static final OperationResult[] RESULTS = OperationResult.values();

    private final List<long[]> blocks = new ArrayList<>();
    private final Int2LongMap previousValues = new Int2LongOpenHashMap();
    private final BitSet counterKeys = new BitSet();
    private int operationCount;
    private int keyBound;

    /**
     * Records an invocation and returns its index. Its result is UNKNOWN until {@link #recordCompletion} is called.
     *
     * @param value the positive id of the value of a SET; ignored for other types
     */
    public synchronized int recordInvocation(OperationType type, int key, long value, long invokeNs) {
        if (key < 0 || (type.isSet() && value <= 0)) {
            throw new IllegalArgumentException(
                    "key must be at least 0 and a SET's value at least 1, but key=" + key + " and value=" + value);
        }
        if (operationCount % BLOCK_OPERATIONS == 0) {
            blocks.add(new long[BLOCK_OPERATIONS * FIELD_COUNT]);
        }
        int index = operationCount++;
        keyBound = Math.max(keyBound, key + 1);
        setField(index, HEADER, (long) key << 16 | (long) type.ordinal() << 8 | OperationResult.UNKNOWN.ordinal());
        setField(index, VALUE, value);
        setField(index, INVOKE_NS, invokeNs);
        setField(index, COMPLETE_NS, Long.MAX_VALUE);
        return index;
    }

    /** As {@link #recordInvocation}, for an increment by 1 of a key that has no other writes. A counter's value is its own id. */
    public synchronized int recordIncrement(int key, long invokeNs) {
        counterKeys.set(key);
        return recordInvocation(OperationType.SET, key, Long.MAX_VALUE, invokeNs);
    }

    /**
     * Records the reply to the invocation at {@code index}.
     *
     * @param readValue the id of the value that a GET or an increment returned; ignored for other types and results
     */
    public synchronized void recordCompletion(int index, OperationResult result, long readValue, long completeNs) {
        long header = getField(index, HEADER);
        setField(index, HEADER, (header & ~0xffL) | result.ordinal());
        if (decodeType(header).isGet() || counterKeys.get(getKey(index))) {
            setField(index, VALUE, readValue);
        }
        setField(index, COMPLETE_NS, completeNs);
    }

    /**
     * Records that the SET at {@code index} takes effect, if at all, directly after {@code previousValue}, as SET GET and a
     * watched write do. The log must also have a GET that returned this value, unless it is {@link #NO_ROW}.
     */
    public synchronized void recordPreviousValue(int index, long previousValue) {
        previousValues.put(index, previousValue);
    }

    public synchronized int getOperationCount() {
        return operationCount;
    }

    /** Returns the keys that have at least one operation. */
    public synchronized BitSet getKeys() {
        BitSet keys = new BitSet(keyBound);
        for (int index = 0; index < operationCount; index++) {
            keys.set(getKey(index));
        }
        return keys;
    }

    /** Passes each key that has operations to {@code visitor}, with its operations. */
    synchronized void forEachKey(BiConsumer<Integer, List<Operation>> visitor) {
        // A counting sort of the indexes by key. Afterwards, offsets[key] is the end of the key's indexes.
        int[] offsets = new int[keyBound + 1];
        for (int index = 0; index < operationCount; index++) {
            offsets[getKey(index) + 1]++;
        }
        for (int key = 0; key < keyBound; key++) {
            offsets[key + 1] += offsets[key];
        }
        int[] sortedIndexes = new int[operationCount];
        for (int index = 0; index < operationCount; index++) {
            sortedIndexes[offsets[getKey(index)]++] = index;
        }
        int next = 0;
        for (int key = 0; key < keyBound; key++) {
            if (next < offsets[key]) {
                List<Operation> operations = new ArrayList<>(offsets[key] - next);
                while (next < offsets[key]) {
                    operations.add(getOperation(sortedIndexes[next++]));
                }
                visitor.accept(key, counterKeys.get(key) ? Increments.convertToSets(operations) : operations);
            }
        }
    }

    private Operation getOperation(int index) {
        long header = getField(index, HEADER);
        return new Operation(
                decodeType(header),
                RESULTS[(int) (header & 0xff)],
                getField(index, VALUE),
                getField(index, INVOKE_NS),
                getField(index, COMPLETE_NS),
                previousValues.getOrDefault(index, Operation.ANY_PREVIOUS_VALUE));
    }

    private static OperationType decodeType(long header) {
        return TYPES[(int) (header >>> 8 & 0xff)];
    }

    private int getKey(int index) {
        return (int) (getField(index, HEADER) >>> 16);
    }

    private long getField(int index, int field) {
        return blocks.get(index / BLOCK_OPERATIONS)[index % BLOCK_OPERATIONS * FIELD_COUNT + field];
    }

    private void setField(int index, int field, long value) {
        blocks.get(index / BLOCK_OPERATIONS)[index % BLOCK_OPERATIONS * FIELD_COUNT + field] = value;
    }
}
