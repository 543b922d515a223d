package io.shardfence.api.backup;

import com.google.protobuf.ByteString;

/** Counts rows and deletes. For one thread. */
public final class ChangeCounter implements ChangeConsumer {
    private final RowCounter rows = new RowCounter();
    private long deleteCount;

    @Override
    public void acceptRow(ByteString key, ByteString value) {
        rows.acceptRow(key, value);
    }

    @Override
    public void acceptDelete(ByteString key) {
        deleteCount++;
    }

    public RowCounter getRows() {
        return rows;
    }

    public long getDeleteCount() {
        return deleteCount;
    }
}
