package io.shardfence.shard.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.env.StoreReader;
import io.shardfence.protocol.wire.Row;
import io.shardfence.protocol.wire.RowCursor;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Consecutive rows. {@code next} is the first row that did not fit, or null if none remains. */
public record RowPage(List<Row> rows, @Nullable RowCursor next) {
    /** Reads from {@code from} through {@code extents}, which are ascending, until either limit is reached. */
    public static RowPage read(
            StoreReader store, ChunkSpace space, List<Extent> extents, RowCursor from, int maxRowCount, int maxBytes) {
        Collector collector = new Collector(maxRowCount, maxBytes);
        int firstChunk = space.getChunk(from.getPosition());
        for (Extent extent : extents) {
            if (extent.end() <= firstChunk) {
                continue;
            }
            byte[] start = extent.start() <= firstChunk
                    ? StoreKeys.encodeRow(extent.storageId(), from.getPosition(), from.getKey())
                    : StoreKeys.encodeRow(extent.storageId(), space.getFirstPosition(extent.start()), ByteString.EMPTY);
            store.scan(
                    start,
                    StoreKeys.encodeRowLimit(extent.storageId(), space.getLastPosition(extent.end() - 1)),
                    collector);
            if (collector.next != null) {
                break;
            }
        }
        return new RowPage(collector.rows, collector.next);
    }

    static Row createRow(ByteString key, byte[] value) {
        return Row.newBuilder()
                .setKey(key)
                .setValue(UnsafeByteOperations.unsafeWrap(value))
                .build();
    }

    private static final class Collector implements StoreReader.Visitor {
        private final List<Row> rows = new ArrayList<>();
        private final int maxRowCount;
        private int remainingBytes;
        private @Nullable RowCursor next;

        Collector(int maxRowCount, int maxBytes) {
            this.maxRowCount = maxRowCount;
            this.remainingBytes = maxBytes;
        }

        @Override
        public boolean visit(byte[] rowKey, byte[] value) {
            if (remainingBytes <= 0 || rows.size() == maxRowCount) {
                next = RowCursor.newBuilder()
                        .setPosition(StoreKeys.decodePosition(rowKey))
                        .setKey(StoreKeys.decodeKey(rowKey))
                        .build();
                return false;
            }
            rows.add(createRow(StoreKeys.decodeKey(rowKey), value));
            remainingBytes -= rowKey.length + value.length;
            return true;
        }
    }
}
