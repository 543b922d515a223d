package io.shardfence.backup.repository;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.wire.BackupRun;
import java.io.IOException;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Iterates over the newest row or delete of each key in several runs, between two positions, both inclusive. */
final class MergeCursor {
    /** What the cursors of one merge read ahead together, and one of them at most. */
    private static final int MAX_MERGE_READ_BYTES = 16 << 20;

    private static final int MAX_READ_BYTES = 2 << 20;

    private final PriorityQueue<RunCursor> others = new PriorityQueue<>();
    /** Precedes all of {@code others}. Most rows come from one run, which then stays outside the heap. */
    private @Nullable RunCursor head;

    MergeCursor(RunCursor.Caches caches, List<BackupRun> newestFirst, long firstPosition, long lastPosition)
            throws IOException {
        this(caches, newestFirst, firstPosition, ByteString.EMPTY, lastPosition, false);
    }

    /** Leaves out the keys at {@code firstPosition} that precede {@code firstKey}. {@code expectsSkips} begins without reading ahead. */
    MergeCursor(
            RunCursor.Caches caches,
            List<BackupRun> newestFirst,
            long firstPosition,
            ByteString firstKey,
            long lastPosition,
            boolean expectsSkips)
            throws IOException {
        int maxReadBytes = Math.min(MAX_READ_BYTES, MAX_MERGE_READ_BYTES / Math.max(1, newestFirst.size()));
        caches.blocks().reserveRuns(newestFirst.size());
        for (BackupRun run : newestFirst) {
            RunCursor cursor = new RunCursor(caches, run, others.size(), firstPosition, lastPosition, maxReadBytes);
            if (expectsSkips) {
                cursor.resetReadAhead();
            }
            if (cursor.seekKey(firstKey)) {
                others.add(cursor);
            }
        }
        head = others.poll();
    }

    /** Returns the cursor that is at the newest state of the current key, or null at the end. It is valid until the next move. */
    @Nullable
    RunCursor findHead() {
        return head;
    }

    /** Moves to the next key. */
    void advance() throws IOException {
        if (head == null) {
            return;
        }
        while (!others.isEmpty() && others.element().compareKeys(head) == 0) {
            RunCursor superseded = others.remove();
            if (superseded.advance()) {
                others.add(superseded);
            }
        }
        replaceHead(head, head.advance());
    }

    /** Moves to the first key that is not before that of {@code target}, and reads no block in between. */
    void skipTo(RunCursor target) throws IOException {
        while (head != null && head.compareKeys(target) < 0) {
            replaceHead(head, head.advanceTo(target.getPosition()));
        }
    }

    private void replaceHead(RunCursor advanced, boolean hasRow) {
        if (!hasRow) {
            head = others.poll();
        } else if (!others.isEmpty() && advanced.compareTo(others.element()) > 0) {
            others.add(advanced);
            head = others.poll();
        }
    }
}
