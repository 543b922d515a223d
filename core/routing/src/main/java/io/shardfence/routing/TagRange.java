package io.shardfence.routing;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.wire.ResultCode;
import io.shardfence.protocol.wire.Row;
import io.shardfence.protocol.wire.RowCursor;
import io.shardfence.protocol.wire.ScanKeys;
import io.shardfence.protocol.wire.ShardQueryReply;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/** The keys of one {@code {tag}} from {@code from}, inclusive, to {@code to}, exclusive, in the order of their unsigned bytes. */
public record TagRange(ByteString from, ByteString to, boolean reverse) {
    private static final Comparator<ByteString> KEY_ORDER = ByteString.unsignedLexicographicalComparator();
    private static final ByteString ZERO_BYTE = ByteString.copyFrom(new byte[1]);

    /** Returns whether {@code from} has a tag, and {@code key} the same. The other methods require that of {@code to}. */
    public boolean hasSameTag(ByteString key) {
        ByteString tag = Positions.findTag(from);
        return !tag.isEmpty() && tag.equals(Positions.findTag(key));
    }

    /** Returns a reader of up to {@code maxRowCount} rows, which follow {@code after} in the range's direction unless that is null. */
    public Pager createPager(@Nullable ByteString after, long maxRowCount, boolean returnsValues) {
        Pager pager = new Pager(this, maxRowCount, returnsValues);
        if (after != null && reverse) {
            pager.endKey = Collections.min(List.of(to, after), KEY_ORDER);
        } else if (after != null) {
            pager.startKey = Collections.max(List.of(from, after.concat(ZERO_BYTE)), KEY_ORDER);
        }
        return pager;
    }

    /**
     * Turns a range into the pages that its shard returns. Each page is one instant, which the next page shares if the shard
     * has ended this one before it was full.
     */
    public static final class Pager {
        /** Of one instant. Each takes a failover or a move. */
        private static final int MAX_RESTART_COUNT = 8;

        private final TagRange range;
        private final boolean returnsValues;
        private ByteString startKey;
        private ByteString endKey;
        private long remainingCount;
        /** Null unless the next page continues a snapshot. */
        private @Nullable Instant instant;

        private int restartCount;

        /** A snapshot, and the pager's state before its first page. */
        private record Instant(long snapshotId, ByteString startKey, ByteString endKey, long remainingCount) {}

        private Pager(TagRange range, long maxRowCount, boolean returnsValues) {
            this.range = range;
            this.returnsValues = returnsValues;
            startKey = range.from;
            endKey = range.to;
            remainingCount = maxRowCount;
        }

        public boolean isFinished() {
            return remainingCount == 0 || KEY_ORDER.compare(startKey, endKey) >= 0;
        }

        public ScanKeys createRequest(int maxKeyCount) {
            return ScanKeys.newBuilder()
                    .setFrom(RowCursor.newBuilder()
                            .setPosition(Positions.hashKey(range.from))
                            .setKey(startKey))
                    .setEndKey(endKey)
                    .setMaxKeyCount((int) Math.min(maxKeyCount, remainingCount))
                    .setReturnsValues(returnsValues)
                    .setReverse(range.reverse)
                    .setRetainsSnapshot(true)
                    .setSnapshotId(instant == null ? 0 : instant.snapshotId)
                    .build();
        }

        /**
         * Goes back to the start of the current instant, if {@code failure} says that its snapshot is lost. Returns how many of the latest
         * rows the caller must discard, or nothing if the failure is final.
         */
        public OptionalInt restartInstant(QueryResult failure) {
            if (instant == null
                    || failure.reply().getCode() != ResultCode.RESULT_CODE_SNAPSHOT_EXPIRED
                    || ++restartCount > MAX_RESTART_COUNT) {
                return OptionalInt.empty();
            }
            int rowCount = Math.toIntExact(instant.remainingCount - remainingCount);
            startKey = instant.startKey;
            endKey = instant.endKey;
            remainingCount = instant.remainingCount;
            instant = null;
            return OptionalInt.of(rowCount);
        }

        /** Returns the rows of the range in {@code page}, which answers the latest request. */
        public List<Row> acceptPage(ShardQueryReply page) {
            // The key "a" has the position of the tag {a}, and any two tags can have one hash.
            ByteString tag = Positions.findTag(range.from);
            List<Row> rows = page.getRowsList().stream()
                    .filter(row -> Positions.findTag(row.getKey()).equals(tag))
                    .toList();
            if (page.getSnapshotId() == 0) {
                instant = null;
                restartCount = 0;
            } else if (instant == null) {
                instant = new Instant(page.getSnapshotId(), startKey, endKey, remainingCount);
            }
            remainingCount = page.hasNext() ? remainingCount - rows.size() : 0;
            if (page.hasNext()) {
                // The last row has a checksum, which the cursor lacks.
                ByteString lastKey = page.getRows(page.getRowsCount() - 1).getKey();
                startKey = range.reverse ? startKey : lastKey.concat(ZERO_BYTE);
                endKey = range.reverse ? lastKey : endKey;
            }
            return rows;
        }
    }
}
