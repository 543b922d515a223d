package io.shardfence.simulator.workload;

import io.shardfence.protocol.env.BackupWorkers;
import io.shardfence.protocol.env.Scheduler;
import io.shardfence.protocol.wire.ProbeRepository;
import io.shardfence.protocol.wire.RepositoryAccess;
import io.shardfence.protocol.wire.Row;
import io.shardfence.protocol.wire.RowCursor;
import io.shardfence.protocol.wire.WorkProgress;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;

/** Stands in for a backup repository: it keeps what the servers upload. Restores are simulated by their own workload. */
final class MemoryUploads implements BackupWorkers {
    private final Map<String, Part> parts = new TreeMap<>();

    record Part(boolean incremental, Map<Integer, Long> rows, Set<Integer> deletedKeys) {}

    static void addRows(List<Row> page, Map<Integer, Long> rows) {
        page.forEach(row -> rows.put(KeySpace.decodeKey(row.getKey()), KeySpace.decodeValue(row.getValue())));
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
        Part part = new Part(source.incremental(), new TreeMap<>(), new TreeSet<>());
        readPages(source, part, 0, RowCursor.getDefaultInstance(), () -> {
            parts.put(backupId + "/" + source.cut().getShard(), part);
            listener.accept(WorkProgress.newBuilder().setComplete(true).build());
        });
        return () -> {};
    }

    @Override
    public Scheduler.Cancellable startProbe(ProbeRepository probe, Consumer<WorkProgress> listener) {
        throw new UnsupportedOperationException("the backup workload requests no probe");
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
