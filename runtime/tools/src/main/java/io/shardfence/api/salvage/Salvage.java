package io.shardfence.api.salvage;

import com.google.protobuf.ByteString;
import io.shardfence.httpapi.RowLineWriter;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.PositionSet;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.wire.PositionRange;
import io.shardfence.protocol.wire.Row;
import io.shardfence.protocol.wire.RowCursor;
import io.shardfence.protocol.wire.SalvagePage;
import io.shardfence.protocol.wire.SalvageRows;
import io.shardfence.protocol.wire.ShardQueryReply;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Writes the rows of a shard's newest replica, and takes those that it lacks or cannot read from the other replicas. */
public final class Salvage {
    /** About one block, so that few rows come from an older replica. */
    private static final int FALLBACK_PAGE_BYTES = 16 << 10;

    /** If no page from this key on is readable, the damage is taken to cover the rest of its position. */
    private static final ByteString HIGH_KEY = ByteString.fromHex("ff".repeat(8));

    private final List<ReplicaReader> replicas;
    private final Predicate<SalvagePage> isOlderPage;
    private final RowLineWriter writer;
    private final List<PositionRange> lostRanges = new ArrayList<>();
    private final List<PositionRange> olderRanges = new ArrayList<>();
    private long rowCount;

    /** Reads from one replica. */
    public interface ReplicaReader {
        CompletableFuture<ShardQueryReply> readPage(SalvageRows request);
    }

    /** {@code sources} has probed its replicas. */
    public Salvage(SalvageSources sources, RowLineWriter writer) {
        replicas = sources.listReaders();
        isOlderPage = sources.createOlderPageFilter();
        this.writer = writer;
    }

    /** Each position of {@code ranges}, which ascend and include their ends, is either read or reported as lost. */
    public void writeRows(List<PositionRange> ranges) throws IOException {
        if (replicas.isEmpty()) {
            lostRanges.addAll(ranges);
            return;
        }
        for (PositionRange range : ranges) {
            RowCursor cursor = createCursor(range.getStart());
            while (cursor != null && !isBelow(range.getEnd(), cursor.getPosition())) {
                ShardQueryReply page = readPage(replicas.get(0), cursor, Integer.MAX_VALUE);
                cursor = isIntact(page, cursor)
                        ? writePage(page, cursor, range.getEnd())
                        : passDamage(cursor, range.getEnd());
            }
        }
    }

    public long getRowCount() {
        return rowCount;
    }

    /** Returns the positions that no replica can read, or whose shard has lost rows there. Some of their rows may have been written. */
    public List<PositionRange> getLostRanges() {
        return lostRanges;
    }

    /** Returns the positions whose rows came from a replica that has applied less or holds a lost history, and so may lack the last writes. */
    public List<PositionRange> getOlderRanges() {
        return olderRanges;
    }

    private @Nullable RowCursor passDamage(RowCursor cursor, long rangeEnd) throws IOException {
        ShardQueryReply page = findIntactPage(cursor).orElse(null);
        if (page != null) {
            return writePage(page, cursor, rangeEnd);
        }
        long lastLostPosition = findLastLostPosition(cursor.getPosition(), findExtentBoundary(cursor, rangeEnd));
        addRange(lostRanges, cursor.getPosition(), lastLostPosition);
        ByteString lostKey = lastLostPosition == cursor.getPosition() ? cursor.getKey() : ByteString.EMPTY;
        return isReadable(lastLostPosition, lostKey, HIGH_KEY)
                ? findReadableKey(lastLostPosition, lostKey)
                : findCursorAfter(lastLostPosition);
    }

    /** The rows of one {@code {tag}} share a position. This builds the last unreadable key in it, by a binary search for each byte. */
    private @Nullable RowCursor findReadableKey(long position, ByteString lostKey) {
        for (ByteString prefix = ByteString.EMPTY; prefix.size() <= Limits.MAX_KEY_BYTES; ) {
            int lastLostByte = -1;
            for (int step = 1 << Byte.SIZE; step > 0; step /= 2) {
                int value = lastLostByte + step;
                if (value <= 0xff && !isReadable(position, lostKey, appendByte(prefix, value))) {
                    lastLostByte = value;
                }
            }
            if (lastLostByte < 0) {
                return createCursor(position, appendByte(prefix, 0));
            }
            prefix = appendByte(prefix, lastLostByte);
        }
        return findCursorAfter(position);
    }

    private boolean isReadable(long position, ByteString lostKey, ByteString key) {
        return ByteString.unsignedLexicographicalComparator().compare(key, lostKey) > 0
                && findIntactPage(createCursor(position, key)).isPresent();
    }

    private static ByteString appendByte(ByteString prefix, int value) {
        return prefix.concat(ByteString.copyFrom(new byte[] {(byte) value}));
    }

    /** Returns the last position, up to {@code rangeEnd}, before an extent of some replica begins or has ended. */
    private long findExtentBoundary(RowCursor cursor, long rangeEnd) {
        long lastPosition = rangeEnd;
        for (ReplicaReader replica : replicas) {
            SalvagePage extent = readPage(replica, cursor, 1).getSalvage();
            if (extent.hasFirstPosition()) {
                lastPosition = getMinimum(
                        lastPosition,
                        containsCursor(extent, cursor) ? extent.getLastPosition() : extent.getFirstPosition() - 1);
            }
        }
        return lastPosition;
    }

    /** Doubles a step until it reaches a readable position, and then halves it. */
    private long findLastLostPosition(long lostPosition, long lastPosition) {
        long position = lostPosition;
        boolean growing = true;
        for (long step = 1; step > 0 && position != lastPosition; ) {
            long probe = position + getMinimum(step, lastPosition - position);
            if (findIntactPage(createCursor(probe)).isPresent()) {
                growing = false;
            } else {
                position = probe;
            }
            step = growing ? Math.max(step, 2 * step) : step / 2;
        }
        return position;
    }

    private Optional<ShardQueryReply> findIntactPage(RowCursor cursor) {
        return replicas.stream()
                .map(replica -> readPage(replica, cursor, FALLBACK_PAGE_BYTES))
                .filter(page -> isIntact(page, cursor))
                .findFirst();
    }

    private static boolean isIntact(ShardQueryReply page, RowCursor from) {
        return containsCursor(page.getSalvage(), from) && !page.getSalvage().getDamaged();
    }

    private static boolean containsCursor(SalvagePage extent, RowCursor from) {
        return extent.hasFirstPosition() && !isBelow(from.getPosition(), extent.getFirstPosition());
    }

    /** Writes the rows up to {@code rangeEnd}, and returns where the next page begins, or null after the last position. */
    private @Nullable RowCursor writePage(ShardQueryReply page, RowCursor from, long rangeEnd) throws IOException {
        long lastPosition = getMinimum(rangeEnd, page.getSalvage().getLastPosition());
        long end = page.hasNext() ? getMinimum(page.getNext().getPosition(), lastPosition) : lastPosition;
        if (isOlderPage.test(page.getSalvage())) {
            addRange(olderRanges, from.getPosition(), end);
        }
        List<Long> incompleteBounds = new PositionSet(page.getSalvage().getIncompletePositionsList())
                .retainAll(PositionSet.createRange(from.getPosition(), end))
                .bounds();
        for (int index = 0; index < incompleteBounds.size(); index += 2) {
            addRange(lostRanges, incompleteBounds.get(index), incompleteBounds.get(index + 1));
        }
        for (Row row : page.getRowsList()) {
            if (!isBelow(lastPosition, Positions.hashKey(row.getKey()))) {
                writer.acceptRow(row.getKey(), row.getValue());
                rowCount++;
            }
        }
        return page.hasNext() && !isBelow(lastPosition, page.getNext().getPosition())
                ? page.getNext()
                : findCursorAfter(lastPosition);
    }

    private static ShardQueryReply readPage(ReplicaReader replica, RowCursor from, int maxBytes) {
        return replica.readPage(SalvageRows.newBuilder()
                        .setFrom(from)
                        .setMaxBytes(maxBytes)
                        .setIncludesStagedRows(true)
                        .build())
                .join();
    }

    static void addRange(List<PositionRange> ranges, long start, long end) {
        boolean extendsLast = !ranges.isEmpty()
                && isBelow(start - ranges.get(ranges.size() - 1).getEnd(), 2);
        long mergedStart = extendsLast ? ranges.remove(ranges.size() - 1).getStart() : start;
        ranges.add(PositionRange.newBuilder().setStart(mergedStart).setEnd(end).build());
    }

    static @Nullable RowCursor findCursorAfter(long position) {
        return position == -1 ? null : createCursor(position + 1);
    }

    private static RowCursor createCursor(long position) {
        return RowCursor.newBuilder().setPosition(position).build();
    }

    private static RowCursor createCursor(long position, ByteString key) {
        return RowCursor.newBuilder().setPosition(position).setKey(key).build();
    }

    private static long getMinimum(long position, long otherPosition) {
        return isBelow(position, otherPosition) ? position : otherPosition;
    }

    private static boolean isBelow(long position, long limit) {
        return Long.compareUnsigned(position, limit) < 0;
    }
}
