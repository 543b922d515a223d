package io.shardfence.backup.load;

import io.shardfence.api.backup.ParallelTasks;
import io.shardfence.api.backup.RowCounter;
import io.shardfence.api.backup.RowFile;
import io.shardfence.api.backup.RowSource;
import io.shardfence.backup.repository.TemporaryBackup;
import io.shardfence.protocol.wire.BackupRun;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Sorts files of JSON Lines into the runs of a {@link TemporaryBackup}, on all cores and within a bounded heap. The servers merge the runs
 * while they build their table files.
 */
public final class RowSorter {
    /** A server that builds a table file holds one block of each run. */
    private static final int MAX_RUN_COUNT = 256;

    private static final int MERGE_FAN_IN = 32;
    private static final long MAX_RUN_BYTES = 96 << 20;
    /** Beside its rows, a thread holds the file that it writes, and the buffers of its input. */
    private static final long THREAD_OVERHEAD_BYTES = 12 << 20;
    /** Also covers a merge of runs, which holds a file and a cache of blocks instead of the rows. */
    private static final long MIN_THREAD_BYTES = 32 << 20;

    private final TemporaryBackup output;
    private final boolean lastRowPrevails;
    private final int threadCount;
    private final long maxRunBytes;
    /** At most one for each thread. */
    private final Queue<SortBuffer> freeBuffers = new ConcurrentLinkedQueue<>();

    /** {@code rowCount} and {@code byteCount} include the rows that repeat a key. */
    public record SortedRuns(List<BackupRun> runs, long rowCount, long byteCount) {}

    /** {@code maxHeapBytes} bounds the rows and buffers that all threads hold together. */
    public RowSorter(TemporaryBackup output, boolean lastRowPrevails, long maxHeapBytes) {
        this.output = output;
        this.lastRowPrevails = lastRowPrevails;
        threadCount = (int) Math.max(
                1,
                Math.min(
                        Math.min(
                                ParallelTasks.THREAD_COUNT, Runtime.getRuntime().availableProcessors()),
                        maxHeapBytes / MIN_THREAD_BYTES));
        long threadBytes = maxHeapBytes / threadCount;
        maxRunBytes = Math.min(MAX_RUN_BYTES, Math.max(threadBytes / 2, threadBytes - THREAD_OVERHEAD_BYTES));
    }

    /** Returns the most that the threads hold together, in rows and in the files to which they write those. */
    long computeMaxHeapBytes() {
        return threadCount * (maxRunBytes + Math.min(maxRunBytes, TemporaryBackup.FILE_BYTES));
    }

    /** Of the returned runs, the first one with a key prevails. Throws an IllegalArgumentException that names the first invalid line. */
    public SortedRuns sortFiles(List<RowFile> files) throws IOException, InterruptedException {
        List<RowSource> slices = new ArrayList<>();
        for (RowFile file : files) {
            // With typical rows, a slice of this size yields one run.
            slices.addAll(file.splitAtLines(maxRunBytes * 3 / 4));
        }
        List<SortedRuns> sorted;
        try {
            sorted = runInOrder(slices, this::sortRows);
        } catch (IllegalArgumentException e) {
            // A slice does not know its line numbers, and may end within an object that spans lines.
            sorted = new ArrayList<>();
            for (RowFile file : files) {
                sorted.add(sortRows(file));
            }
        }
        freeBuffers.clear();
        List<BackupRun> runs = sorted.stream()
                .flatMap(slice -> slice.runs().stream())
                .collect(Collectors.toCollection(ArrayList::new));
        if (lastRowPrevails) {
            Collections.reverse(runs);
        }
        return new SortedRuns(
                reduceRunCount(runs),
                sorted.stream().mapToLong(SortedRuns::rowCount).sum(),
                sorted.stream().mapToLong(SortedRuns::byteCount).sum());
    }

    private List<BackupRun> reduceRunCount(List<BackupRun> runs) throws IOException, InterruptedException {
        if (runs.size() <= MAX_RUN_COUNT) {
            return runs;
        }
        int fanIn = Math.min(MERGE_FAN_IN, (runs.size() + MAX_RUN_COUNT - 1) / MAX_RUN_COUNT);
        return reduceRunCount(runInOrder(
                IntStream.iterate(0, start -> start < runs.size(), start -> start + fanIn)
                        .mapToObj(start -> runs.subList(start, Math.min(runs.size(), start + fanIn)))
                        .toList(),
                output::mergeRuns));
    }

    /** A failure stops the tasks that have not begun. It interrupts none, because that would close the files. */
    private <I, R> List<R> runInOrder(List<I> inputs, ParallelTasks.Task<I, R> task)
            throws IOException, InterruptedException {
        ExecutorService executor = Executors.newFixedThreadPool(threadCount);
        List<Future<R>> futures = inputs.stream()
                .map(input -> executor.submit(() -> task.runTask(input)))
                .toList();
        try {
            List<R> results = new ArrayList<>();
            for (Future<R> future : futures) {
                results.add(ParallelTasks.awaitTask(future));
            }
            return results;
        } finally {
            futures.forEach(future -> future.cancel(false));
            executor.shutdown();
        }
    }

    private SortedRuns sortRows(RowSource source) throws IOException, InterruptedException {
        List<BackupRun> runs = new ArrayList<>();
        SortBuffer rows = Objects.requireNonNullElseGet(freeBuffers.poll(), () -> new SortBuffer(maxRunBytes));
        RowCounter counter = new RowCounter();
        try {
            source.readRows(counter.countBefore((key, value) -> {
                rows.addRow(key, value);
                if (rows.isFull()) {
                    runs.add(writeRun(rows));
                }
            }));
            if (!rows.isEmpty()) {
                runs.add(writeRun(rows));
            }
        } catch (UncheckedIOException e) {
            throw Objects.requireNonNull(e.getCause());
        }
        // After a failure the buffer is not empty, and is dropped.
        freeBuffers.add(rows);
        return new SortedRuns(runs, counter.getRowCount(), counter.getByteCount());
    }

    private BackupRun writeRun(SortBuffer rows) {
        try {
            return rows.writeRun(output.createRun(), lastRowPrevails);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
