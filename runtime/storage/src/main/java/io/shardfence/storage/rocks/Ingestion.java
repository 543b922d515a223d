package io.shardfence.storage.rocks;

import io.shardfence.protocol.env.KeyRange;
import io.shardfence.storage.StorageException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The ingestion of a table file. The logic thread cannot read the file, so a read that may concern it asks for its key
 * range on another thread, and waits only if its key lies within.
 */
final class Ingestion implements Write {
    private final long index;
    private final Path path;
    private final Function<Path, KeyRange> rangeReader;
    private final CompletableFuture<Void> completion = new CompletableFuture<>();
    private volatile @Nullable KeyRange range;
    /** A damaged file is deleted by its first reader, so a second read would report the wrong cause. */
    private @Nullable StorageException readFailure;

    Ingestion(long index, Path path, Function<Path, KeyRange> rangeReader) {
        this.index = index;
        this.path = path;
        this.rangeReader = rangeReader;
    }

    @Override
    public long index() {
        return index;
    }

    Path getPath() {
        return path;
    }

    /** The first call reads the file. The writer calls it before the file's owner may delete the file. */
    KeyRange loadRange() {
        KeyRange knownRange = range;
        return knownRange != null ? knownRange : readRange();
    }

    /** Returns whether {@link #awaitIfOverlapping} would wait for the disk. */
    boolean mayBlock(KeyRange keys) {
        KeyRange knownRange = range;
        return knownRange == null || (!completion.isDone() && knownRange.overlaps(keys));
    }

    /** Returns whether the file overlaps {@code keys}. If so, the database has it, and all earlier writes of its range. */
    boolean awaitIfOverlapping(KeyRange keys, StoreThreads threads) {
        if (!loadRange().overlaps(keys)) {
            return false;
        }
        threads.awaitResult(completion);
        return true;
    }

    void complete() {
        completion.complete(null);
    }

    private synchronized KeyRange readRange() {
        if (readFailure != null) {
            throw readFailure;
        }
        if (range == null) {
            try {
                range = rangeReader.apply(path);
            } catch (StorageException e) {
                readFailure = e;
                throw e;
            }
        }
        return range;
    }
}
