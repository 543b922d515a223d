package io.shardfence.storage.rocks.overlay;

import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.KeyValueStore.FailureRecord;
import io.shardfence.storage.rocks.database.StoreThreads;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The ingestion of one or more ascending table files. The logic thread cannot read them, so a read that may concern them asks for their key
 * range on another thread, and waits only if its key lies within.
 */
public final class Ingestion implements Write {
    private final long index;
    private final List<Path> paths;
    private final @Nullable FailureRecord failureRecord;
    private final Function<Path, Optional<KeyRange>> rangeReader;
    private final CompletableFuture<Optional<KeyRange>> range = new CompletableFuture<>();
    private final CompletableFuture<Boolean> outcome = new CompletableFuture<>();
    private boolean storeFile;

    Ingestion(
            long index,
            List<Path> paths,
            @Nullable FailureRecord failureRecord,
            Function<Path, Optional<KeyRange>> rangeReader) {
        this.index = index;
        this.paths = paths;
        this.failureRecord = failureRecord;
        this.rangeReader = rangeReader;
    }

    @Override
    public long index() {
        return index;
    }

    /** The file is another store's own. The logic thread calls it before the writer gets the ingestion. */
    public void markStoreFile() {
        storeFile = true;
    }

    public boolean isStoreFile() {
        return storeFile;
    }

    public List<Path> getPaths() {
        return paths;
    }

    /** Returns the write that stands in for this one if it fails. */
    public Optional<Write> findFailureWrite() {
        return Optional.ofNullable(failureRecord).map(record -> new Write.Point(index, record.key(), record.value()));
    }

    /** Returns nothing if a file is unreadable. The first call reads it, at the latest on the writer thread. */
    public Optional<KeyRange> loadRange() {
        if (!range.isDone()) {
            readRange();
        }
        return range.join();
    }

    /** Returns whether this write may change {@code key}. It never waits. */
    boolean mayChange(byte[] key) {
        return !range.isDone()
                || overlaps(KeyRange.createClosed(key, key))
                || (failureRecord != null && Arrays.equals(failureRecord.key(), key));
    }

    /** Returns the ranges that this write may have changed. It must have ended. */
    List<KeyRange> listChangedRanges() {
        Optional<KeyRange> failureRange = Optional.ofNullable(failureRecord)
                .filter(record -> !hasSucceeded())
                .map(record -> KeyRange.createClosed(record.key(), record.key()));
        return Stream.concat(loadRange().stream(), failureRange.stream()).toList();
    }

    /** Returns whether {@link #awaitIfOverlapping} would wait for the disk. */
    boolean mayBlock(KeyRange keys) {
        return !range.isDone() || (!outcome.isDone() && overlaps(keys));
    }

    /** Returns whether the file overlaps {@code keys}. If so, the ingestion has ended, and the database has all earlier writes of its range. */
    public boolean awaitIfOverlapping(KeyRange keys, StoreThreads threads) {
        if (!overlaps(keys)) {
            return false;
        }
        threads.awaitResult(outcome);
        return true;
    }

    public void complete(boolean succeeded) {
        outcome.complete(succeeded);
    }

    public boolean hasSucceeded() {
        return outcome.getNow(false);
    }

    private synchronized void readRange() {
        if (!range.isDone()) {
            List<KeyRange> ranges = paths.stream()
                    .flatMap(path -> rangeReader.apply(path).stream())
                    .toList();
            range.complete(
                    ranges.size() < paths.size()
                            ? Optional.empty()
                            : Optional.of(new KeyRange(
                                    ranges.get(0).start(),
                                    ranges.get(ranges.size() - 1).end())));
        }
    }

    private boolean overlaps(KeyRange keys) {
        return loadRange().filter(keys::overlaps).isPresent();
    }
}
