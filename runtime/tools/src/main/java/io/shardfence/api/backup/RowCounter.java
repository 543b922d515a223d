package io.shardfence.api.backup;

import com.google.protobuf.ByteString;
import io.shardfence.api.backup.SnapshotReader.RowConsumer;
import java.util.concurrent.atomic.LongAdder;

/** Counts rows, and the bytes of their keys and values. Thread-safe. */
public final class RowCounter implements RowConsumer {
    private final LongAdder rowCount = new LongAdder();
    private final LongAdder byteCount = new LongAdder();

    @Override
    public void acceptRow(ByteString key, ByteString value) {
        addRows(1, (long) key.size() + value.size());
    }

    public void addRows(long addedRowCount, long addedByteCount) {
        rowCount.add(addedRowCount);
        byteCount.add(addedByteCount);
    }

    /** Returns a consumer that counts each row and passes it to {@code next}. */
    public RowConsumer countBefore(RowConsumer next) {
        return (key, value) -> {
            acceptRow(key, value);
            next.acceptRow(key, value);
        };
    }

    public long getRowCount() {
        return rowCount.sum();
    }

    public long getByteCount() {
        return byteCount.sum();
    }
}
