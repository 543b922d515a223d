package io.shardfence.shard.state;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.Steps;
import io.shardfence.protocol.Transactions;
import io.shardfence.protocol.wire.Operation;
import io.shardfence.protocol.wire.ShardEntry;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads the rows that an entry tests or returns. A plain SET needs nothing. */
public final class EntryReads {
    private final ShardState state;

    public EntryReads(ShardState state) {
        this.state = state;
    }

    /**
     * Runs {@code onReady}, possibly within the call, when {@code entry} can be applied. No other may be applied first. It never
     * runs if a value is damaged, because this replica could then compute other rows than its peers.
     */
    public void prefetchEntry(ShardEntry entry, Runnable onReady) {
        state.prefetched.clear();
        Set<ByteString> testedKeys = new LinkedHashSet<>();
        Set<ByteString> valueKeys = new LinkedHashSet<>();
        for (Operation write : entry.getWrites().getOperationsList()) {
            collectKeys(write, testedKeys, valueKeys);
        }
        testedKeys.removeAll(valueKeys);
        prefetchRows(testedKeys, 0, () -> prefetchRows(valueKeys, Long.MAX_VALUE, onReady));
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

    private void prefetchRows(Set<ByteString> keys, long maxBytes, Runnable onReady) {
        List<byte[]> rowKeys = new ArrayList<>();
        for (ByteString key : keys) {
            RowAddress row = RowAddress.locate(key, state.getSpace());
            Extent extent = state.ownership.findOwnedExtent(row.chunk());
            if (extent != null) {
                rowKeys.add(StoreKeys.encodeRow(extent.storageId(), row));
            }
        }
        if (rowKeys.isEmpty()) {
            onReady.run();
            return;
        }
        state.env.tracer().hitProbe(ShardProbe.ENTRY_READS_STORE);
        state.store.read(rowKeys, maxBytes, values -> {
            if (maxBytes > 0 && hasDamagedRow(rowKeys, values)) {
                // The replica may be within its loop over the committed entries.
                state.env.scheduler().defer(() -> state.reportDamagedRow("a transaction"));
            } else {
                state.prefetched.addAll(rowKeys, values);
                onReady.run();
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
