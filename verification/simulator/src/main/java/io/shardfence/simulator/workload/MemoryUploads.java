package io.shardfence.simulator.workload;

import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.env.BackupWorkers;
import io.shardfence.protocol.env.Scheduler;
import io.shardfence.protocol.wire.RepositoryAccess;
import io.shardfence.protocol.wire.RepositoryTask;
import io.shardfence.protocol.wire.Row;
import io.shardfence.protocol.wire.RowCursor;
import io.shardfence.protocol.wire.ShardCut;
import io.shardfence.protocol.wire.TaskResult;
import io.shardfence.protocol.wire.WorkProgress;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Stands in for a backup repository: it keeps what the servers upload. Restores are simulated by their own workload. */
class MemoryUploads implements BackupWorkers {
    private final Map<String, Part> parts = new TreeMap<>();

    /** {@code unconfirmedPages} counts the pages that no second replica confirmed. */
    record Part(
            ShardCut cut,
            boolean incremental,
            Map<Integer, Long> rows,
            Set<Integer> deletedKeys,
            AtomicInteger unconfirmedPages) {}

    static void addRows(List<Row> page, Map<Integer, Long> rows) {
        page.forEach(row -> rows.put(KeySpace.decodeKey(row.getKey()), KeySpace.decodeValue(row.getValue())));
    }

    /** Returns the rows of a shard's cut, given all rows of the backup on which {@code part} builds. */
    static Map<Integer, Long> mergePart(Part part, Map<Integer, Long> baseRows, KeySpace keys) {
        Map<Integer, Long> merged = new TreeMap<>(part.incremental() ? baseRows : Map.of());
        ChunkSpace space = new ChunkSpace(part.cut().getChunkCount());
        merged.keySet().removeIf(key -> !claimsChunk(part.cut(), space.getChunk(keys.getPosition(key))));
        merged.keySet().removeAll(part.deletedKeys());
        merged.putAll(part.rows());
        return merged;
    }

    static boolean claimsEveryChunkOnce(List<ShardCut> cuts, int chunkCount) {
        return IntStream.range(0, chunkCount)
                .allMatch(chunk ->
                        cuts.stream().filter(cut -> claimsChunk(cut, chunk)).count() == 1);
    }

    private static boolean claimsChunk(ShardCut cut, int chunk) {
        return cut.getChunksList().stream().anyMatch(range -> range.getStart() <= chunk && chunk < range.getEnd());
    }

    Part getPart(String backupId, int shard) {
        return Objects.requireNonNull(parts.get(backupId + "/" + shard));
    }

    /** A cut that is closed delivers no more pages, so there is nothing to cancel. */
    @Override
    public Scheduler.Cancellable startUpload(
            String backupId,
            RepositoryAccess repository,
            BackupWorkers.CutSource source,
            Consumer<WorkProgress> listener) {
        Part part = new Part(source.cut(), source.incremental(), new TreeMap<>(), new TreeSet<>(), new AtomicInteger());
        readPages(source, part, 0, RowCursor.getDefaultInstance(), () -> {
            parts.put(backupId + "/" + source.cut().getShard(), part);
            listener.accept(WorkProgress.newBuilder().setComplete(true).build());
        });
        return () -> {};
    }

    @Override
    public Scheduler.Cancellable startTask(RepositoryTask task, BiConsumer<WorkProgress, TaskResult> listener) {
        throw new UnsupportedOperationException("the backup workload requests no task");
    }

    /** Run 0 is the rows, and the others are the delete versions. */
    private static void readPages(
            BackupWorkers.CutSource source, Part part, int run, RowCursor from, Runnable onComplete) {
        source.reader().readPage(run == 0 ? 0 : source.deleteVersions().get(run - 1), from, page -> {
            if (run == 0) {
                addRows(page.rows().get(), part.rows());
            } else {
                page.rows().get().forEach(row -> part.deletedKeys().add(KeySpace.decodeKey(row.getKey())));
            }
            part.unconfirmedPages().addAndGet(page.unconfirmed() ? 1 : 0);
            RowCursor next = page.next();
            if (next != null) {
                readPages(source, part, run, next, onComplete);
            } else if (run < source.deleteVersions().size()) {
                readPages(source, part, run + 1, RowCursor.getDefaultInstance(), onComplete);
            } else {
                onComplete.run();
            }
        });
    }
}
