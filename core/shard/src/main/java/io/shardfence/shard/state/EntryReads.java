package io.shardfence.shard.state;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.Steps;
import io.shardfence.protocol.Transactions;
import io.shardfence.protocol.env.KeyValueStore;
import io.shardfence.protocol.wire.Operation;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.ShardEntry;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads the rows that one entry tests or returns, within the server's {@link PrefetchBudget}. A plain SET needs nothing. */
public final class EntryReads {
    /** The sizes of values are unknown until they are read. Most are small, so an entry first reserves and reads only this much. */
    private static final long FIRST_READ_BYTES = 512 << 10;

    private final ShardState state;
    private final PrefetchBudget.Reservation reservation;
    private boolean released;

    public EntryReads(ShardState state, PrefetchBudget budget) {
        this.state = state;
        this.reservation = budget.createReservation();
    }

    /**
     * Runs {@code onReady}, possibly within the call, when {@code entry} can be applied. No other may be applied first. It never
     * runs if a value is damaged, because this replica could then compute other rows than its peers.
     */
    public void prefetchEntry(ShardEntry entry, Runnable onReady) {
        if (hasOnlySets(entry)) {
            onReady.run();
            return;
        }
        Set<ByteString> testedKeys = new LinkedHashSet<>();
        Set<ByteString> valueKeys = new LinkedHashSet<>();
        for (Operation write : entry.getWrites().getOperationsList()) {
            collectKeys(write, testedKeys, valueKeys);
        }
        testedKeys.removeAll(valueKeys);
        List<byte[]> testedRowKeys = encodeOwnedRows(testedKeys);
        List<byte[]> valueRowKeys = encodeOwnedRows(valueKeys);
        Runnable onTested =
                valueRowKeys.isEmpty() ? onReady : () -> prefetchValues(valueRowKeys, FIRST_READ_BYTES, onReady);
        if (testedRowKeys.isEmpty()) {
            onTested.run();
        } else {
            readRows(testedRowKeys, 0, values -> {
                state.prefetched.addAll(testedRowKeys, values);
                onTested.run();
            });
        }
    }

    /** Frees the rows and their share of the budget, and cancels the reads. Call it once the entry is applied, or will not be. */
    public void releaseRows() {
        released = true;
        state.prefetched.clear();
        reservation.release();
    }

    private static boolean hasOnlySets(ShardEntry entry) {
        for (int index = 0; index < entry.getWrites().getOperationsCount(); index++) {
            if (entry.getWrites().getOperations(index).getKind() != OperationKind.OPERATION_KIND_SET) {
                return false;
            }
        }
        return true;
    }

    private static void collectKeys(Operation write, Set<ByteString> testedKeys, Set<ByteString> valueKeys) {
        switch (write.getKind()) {
            case OPERATION_KIND_SET, OPERATION_KIND_REPLACE -> {}
            case OPERATION_KIND_LOAD ->
                BulkLoad.decodeRows(write.getValue()).forEach(row -> testedKeys.add(row.getKey()));
            case OPERATION_KIND_TRANSACTION ->
                Transactions.decodeTransaction(write).getStepsList().stream()
                        .filter(Steps::needsRow)
                        .forEach(step -> (Steps.needsValue(step) ? valueKeys : testedKeys).add(step.getKey()));
            default -> testedKeys.add(write.getKey());
        }
    }

    private List<byte[]> encodeOwnedRows(Set<ByteString> keys) {
        List<byte[]> rowKeys = new ArrayList<>();
        for (ByteString key : keys) {
            RowAddress row = RowAddress.locate(key, state.getSpace());
            Extent extent = state.ownership.findOwnedExtent(row.chunk());
            if (extent != null) {
                rowKeys.add(StoreKeys.encodeRow(extent.storageId(), row));
            }
        }
        return rowKeys;
    }

    private void prefetchValues(List<byte[]> rowKeys, long maxBytes, Runnable onReady) {
        // The value that reaches maxBytes is returned whole.
        long reservedBytes =
                Limits.MAX_VALUE_BYTES + Math.min(maxBytes, (rowKeys.size() - 1L) * Limits.MAX_VALUE_BYTES);
        Consumer<List<byte @Nullable []>> onValues = values -> {
            if (values.stream().anyMatch(KeyValueStore::isOmitted)) {
                prefetchValues(rowKeys, Long.MAX_VALUE, onReady);
            } else if (hasDamagedRow(rowKeys, values)) {
                // The replica may be within its loop over the committed entries.
                state.env.scheduler().defer(() -> state.reportDamagedRow("a transaction"));
            } else {
                state.prefetched.addAll(rowKeys, values);
                reservation.setHeldBytes(values.stream()
                        .mapToLong(value -> value == null ? 0 : value.length)
                        .sum());
                onReady.run();
            }
        };
        reservation.requestBytes(reservedBytes, () -> readRows(rowKeys, maxBytes, onValues));
    }

    private void readRows(List<byte[]> rowKeys, long maxBytes, Consumer<List<byte @Nullable []>> onValues) {
        state.env.tracer().hitProbe(ShardProbe.ENTRY_READS_STORE);
        state.store.read(rowKeys, maxBytes, values -> {
            if (!released) {
                onValues.accept(values);
            }
        });
    }

    private boolean hasDamagedRow(List<byte[]> rowKeys, List<byte @Nullable []> values) {
        return IntStream.range(0, rowKeys.size()).anyMatch(index -> {
            byte[] stored = values.get(index);
            return stored != null && !state.getRowFormat().isIntact(rowKeys.get(index), stored);
        });
    }
}
