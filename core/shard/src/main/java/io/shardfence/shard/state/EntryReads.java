package io.shardfence.shard.state;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.Transactions;
import io.shardfence.protocol.wire.Operation;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.ShardEntry;
import java.util.ArrayList;
import java.util.List;

/** Reads the rows that an entry tests or returns. A plain SET needs nothing. */
public final class EntryReads {
    private final ShardState state;

    public EntryReads(ShardState state) {
        this.state = state;
    }

    /** Runs {@code onReady}, possibly within the call, when {@code entry} can be applied. No other may be applied first. */
    public void prefetchEntry(ShardEntry entry, Runnable onReady) {
        state.prefetched.clear();
        List<byte[]> testedKeys = new ArrayList<>();
        List<byte[]> returnedKeys = new ArrayList<>();
        for (Operation write : entry.getWrites().getOperationsList()) {
            collectWriteReads(
                    write, Transactions.decodeTransaction(write).getReturnsValue() ? returnedKeys : testedKeys);
        }
        // The values come last, because a key can be in both lists.
        prefetchKeys(testedKeys, 0, () -> prefetchKeys(returnedKeys, Long.MAX_VALUE, onReady));
    }

    private void prefetchKeys(List<byte[]> keys, long maxBytes, Runnable onReady) {
        if (keys.isEmpty()) {
            onReady.run();
            return;
        }
        state.env.tracer().hitProbe(ShardProbe.ENTRY_READS_STORE);
        state.store.read(keys, maxBytes, values -> {
            state.prefetched.addAll(keys, values);
            onReady.run();
        });
    }

    private void collectWriteReads(Operation write, List<byte[]> keys) {
        if (write.getKind() == OperationKind.OPERATION_KIND_LOAD) {
            BulkLoad.decodeRows(write.getValue()).forEach(row -> collectRowRead(row.getKey(), keys));
        } else if (write.getKind() != OperationKind.OPERATION_KIND_SET
                && write.getKind() != OperationKind.OPERATION_KIND_REPLACE) {
            collectRowRead(write.getKey(), keys);
        }
    }

    private void collectRowRead(ByteString key, List<byte[]> keys) {
        RowAddress row = RowAddress.locate(key, state.getSpace());
        Extent extent = state.ownership.findOwnedExtent(row.chunk());
        if (extent != null) {
            keys.add(StoreKeys.encodeRow(extent.storageId(), row));
        }
    }
}
