package io.shardfence.api.salvage;

import io.shardfence.httpapi.RowLineWriter;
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
import org.jspecify.annotations.Nullable;

/** Writes the rows of a shard's newest replica, and takes those of its damaged blocks from the other replicas. */
public final class Salvage {
    /** About one block, so that few rows come from an older replica. */
    private static final int FALLBACK_PAGE_BYTES = 16 << 10;

    private final List<ReplicaReader> replicas;
    private final RowLineWriter writer;
    private final List<PositionRange> lostRanges = new ArrayList<>();
    private final List<PositionRange> olderRanges = new ArrayList<>();
    private long rowCount;

    /** Reads from one replica. */
    public interface ReplicaReader {
        ShardQueryReply readPage(SalvageRows request);
    }

    /** {@code replicas} has at least one element, and descends by applied index. */
    public Salvage(List<ReplicaReader> replicas, RowLineWriter writer) {
        this.replicas = replicas;
        this.writer = writer;
    }

    public void writeRows() throws IOException {
        RowCursor cursor = RowCursor.getDefaultInstance();
        while (cursor != null) {
            ShardQueryReply page = readPage(replicas.get(0), cursor, Integer.MAX_VALUE);
            SalvagePage extent = page.getSalvage();
            if (!extent.hasFirstPosition()) {
                return;
            } else if (isBelow(cursor.getPosition(), extent.getFirstPosition())) {
                cursor = createCursor(extent.getFirstPosition());
            }
            cursor = extent.getDamaged() ? passDamage(cursor, extent) : writePage(page, extent.getLastPosition());
        }
    }

    public long getRowCount() {
        return rowCount;
    }

    /** Returns the positions that no replica can read. Rows at the two ends of a range may have been written. */
    public List<PositionRange> getLostRanges() {
        return lostRanges;
    }

    /** Returns the positions whose rows came from a replica that has applied less, and so may lack the last writes. */
    public List<PositionRange> getOlderRanges() {
        return olderRanges;
    }

    private @Nullable RowCursor passDamage(RowCursor cursor, SalvagePage extent) throws IOException {
        ShardQueryReply page = findIntactPage(cursor).orElse(null);
        if (page == null) {
            long lastLostPosition = findLastLostPosition(cursor.getPosition(), extent.getLastPosition());
            addRange(lostRanges, cursor.getPosition(), lastLostPosition);
            return findCursorAfter(lastLostPosition);
        }
        long lastPosition =
                getMinimum(extent.getLastPosition(), page.getSalvage().getLastPosition());
        if (page.getSalvage().getAppliedIndex() < extent.getAppliedIndex()) {
            long end = page.hasNext() ? getMinimum(page.getNext().getPosition(), lastPosition) : lastPosition;
            addRange(olderRanges, cursor.getPosition(), end);
        }
        return writePage(page, lastPosition);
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

    /** An older replica may not own the position. */
    private Optional<ShardQueryReply> findIntactPage(RowCursor cursor) {
        return replicas.stream()
                .map(replica -> readPage(replica, cursor, FALLBACK_PAGE_BYTES))
                .filter(page -> page.getSalvage().hasFirstPosition()
                        && !isBelow(cursor.getPosition(), page.getSalvage().getFirstPosition())
                        && !page.getSalvage().getDamaged())
                .findFirst();
    }

    /** Writes the rows up to {@code lastPosition}, and returns where the next page begins, or null at the end. */
    private @Nullable RowCursor writePage(ShardQueryReply page, long lastPosition) throws IOException {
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
        return replica.readPage(
                SalvageRows.newBuilder().setFrom(from).setMaxBytes(maxBytes).build());
    }

    private static void addRange(List<PositionRange> ranges, long start, long end) {
        boolean extendsLast = !ranges.isEmpty()
                && isBelow(start - ranges.get(ranges.size() - 1).getEnd(), 2);
        long mergedStart = extendsLast ? ranges.remove(ranges.size() - 1).getStart() : start;
        ranges.add(PositionRange.newBuilder().setStart(mergedStart).setEnd(end).build());
    }

    private static @Nullable RowCursor findCursorAfter(long position) {
        return position == -1 ? null : createCursor(position + 1);
    }

    private static RowCursor createCursor(long position) {
        return RowCursor.newBuilder().setPosition(position).build();
    }

    private static long getMinimum(long position, long otherPosition) {
        return isBelow(position, otherPosition) ? position : otherPosition;
    }

    private static boolean isBelow(long position, long limit) {
        return Long.compareUnsigned(position, limit) < 0;
    }
}
