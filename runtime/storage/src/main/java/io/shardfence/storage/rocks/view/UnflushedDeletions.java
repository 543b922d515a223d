package io.shardfence.storage.rocks.view;

import io.shardfence.protocol.env.KeyRange;
import io.shardfence.storage.rocks.database.BackgroundErrors;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The deletions in the memtables, which no iterator of RocksDB shows. An instance is immutable, and may list more than they hold. */
public final class UnflushedDeletions {
    public static final UnflushedDeletions NONE = new UnflushedDeletions(null, null);

    /** A memtable with more counts as having a tombstone over all keys, which bounds the memory and each scan's preparation. */
    private static final int MAX_DELETION_COUNT = 20_000;

    private static final Deletion ALL_KEYS =
            new Deletion(BackgroundErrors.ALL_KEYS.start(), BackgroundErrors.ALL_KEYS.end(), MAX_DELETION_COUNT, null);

    private final @Nullable Deletion active;
    private final @Nullable Deletion flushing;

    private UnflushedDeletions(@Nullable Deletion active, @Nullable Deletion flushing) {
        this.active = active;
        this.flushing = flushing;
    }

    public void visitDeletions(Consumer<byte[]> keyVisitor, Consumer<KeyRange> rangeVisitor) {
        for (Deletion head : new Deletion[] {active, flushing}) {
            for (Deletion deletion = head; deletion != null; deletion = deletion.previous()) {
                if (deletion.endKey() == null) {
                    keyVisitor.accept(deletion.key());
                } else {
                    rangeVisitor.accept(new KeyRange(deletion.key(), deletion.endKey()));
                }
            }
        }
    }

    /** {@code endKey} is null for the deletion of one key. */
    UnflushedDeletions addDeletion(byte[] key, byte @Nullable [] endKey) {
        int count = active == null ? 1 : active.count() + 1;
        return new UnflushedDeletions(
                count >= MAX_DELETION_COUNT ? ALL_KEYS : new Deletion(key, endKey, count, active), flushing);
    }

    /** The previous flush must have ended. */
    UnflushedDeletions beginFlush() {
        return new UnflushedDeletions(null, active);
    }

    UnflushedDeletions endFlush() {
        return new UnflushedDeletions(active, null);
    }

    @SuppressWarnings("ArrayRecordComponent")
    private record Deletion(
            byte[] key,
            byte @Nullable [] endKey,
            int count,
            @Nullable Deletion previous) {}
}
