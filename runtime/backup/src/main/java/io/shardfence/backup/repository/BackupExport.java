package io.shardfence.backup.repository;

import com.google.protobuf.ByteString;
import io.shardfence.api.backup.ChangeConsumer;
import io.shardfence.api.backup.ParallelTasks;
import io.shardfence.api.backup.RowSelection;
import io.shardfence.api.backup.SnapshotReader.RowConsumer;
import io.shardfence.protocol.env.LoadWorkers;
import io.shardfence.protocol.wire.BackupRun;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the selected rows of a backup, or their differences from another backup, in row order. It calls the consumer on one thread at a
 * time, which is the caller's unless the selection has more than {@link #MIN_RANGES_PER_TASK} ranges.
 */
public final class BackupExport {
    private static final int MIN_RANGES_PER_TASK = 256;

    /** Each task may read again the last block that its predecessor has read of every layer, so this bounds the repeated reads. */
    private static final int MAX_TASK_COUNT = 16;

    private final BackupReader backup;
    private final RowSelection selection;

    private interface RangeReader {
        void readRanges(List<RowSelection.Range> ranges, ChangeConsumer consumer)
                throws IOException, InterruptedException;
    }

    public BackupExport(BackupReader backup, RowSelection selection) {
        this.backup = backup;
        this.selection = selection;
    }

    public void readRows(RowConsumer consumer) throws IOException, InterruptedException {
        readSelection(backup.getLayerCount(), this::readRangeRows, new ChangeConsumer() {
            @Override
            public void acceptRow(ByteString key, ByteString value) throws InterruptedException {
                consumer.acceptRow(key, value);
            }

            @Override
            public void acceptDelete(ByteString key) {
                throw new IllegalStateException("the rows of a backup have no deletes");
            }
        });
    }

    private void readRangeRows(List<RowSelection.Range> ranges, RowConsumer consumer)
            throws IOException, InterruptedException {
        LoadWorkers.RowReader reader = backup.createRowReader();
        for (RowSelection.Range range : ranges) {
            BackupReader.readPositions(reader, range.firstPosition(), range.lastPosition(), (key, value) -> {
                if (selection.containsKey(key)) {
                    consumer.acceptRow(key, value);
                }
            });
        }
    }

    /**
     * Reads the writes and deletes that turn the rows of {@code base} into those of this backup. {@code base} may be any backup of the
     * same repository, also a later one. Of the runs that both share, only the blocks with a changed key are read.
     */
    public void readChanges(BackupReader base, ChangeConsumer consumer) throws IOException, InterruptedException {
        readSelection(
                backup.getLayerCount() + base.getLayerCount(),
                (ranges, output) -> readRangeChanges(base, ranges, output),
                consumer);
    }

    /** Each range may cost a request to the store for every layer, so the ranges of many keys are read on several threads. */
    private void readSelection(int layerCount, RangeReader reader, ChangeConsumer consumer)
            throws IOException, InterruptedException {
        List<RowSelection.Range> ranges = selection.listRanges();
        if (ranges.size() <= MIN_RANGES_PER_TASK) {
            reader.readRanges(ranges, consumer);
            return;
        }
        int rangesPerTask = Math.max(MIN_RANGES_PER_TASK, (ranges.size() - 1) / MAX_TASK_COUNT + 1);
        OrderedOutput output = new OrderedOutput(consumer);
        ParallelTasks.runTasks(
                IntStream.rangeClosed(0, (ranges.size() - 1) / rangesPerTask)
                        .boxed()
                        .toList(),
                ReaderThreads.getThreadCount(
                        Runtime.getRuntime().maxMemory(), layerCount, OrderedOutput.MAX_BUFFER_BYTES),
                index -> {
                    OrderedOutput.TaskBuffer buffer = output.new TaskBuffer(index);
                    int start = index * rangesPerTask;
                    reader.readRanges(ranges.subList(start, Math.min(ranges.size(), start + rangesPerTask)), buffer);
                    buffer.finishTask();
                    return index;
                });
    }

    private void readRangeChanges(BackupReader base, List<RowSelection.Range> ranges, ChangeConsumer consumer)
            throws IOException, InterruptedException {
        RunCursor.Caches caches = backup.createCaches();
        for (RowSelection.Range range : ranges) {
            long lastPosition;
            long position = range.firstPosition();
            do {
                BackupReader.RunSpan baseSpan = base.findRuns(position, range.lastPosition());
                BackupReader.RunSpan span = backup.findRuns(position, baseSpan.lastPosition());
                lastPosition = span.lastPosition();
                new SpanComparison(caches, position, lastPosition).compareRuns(baseSpan.runs(), span.runs(), consumer);
                position = lastPosition + 1;
            } while (lastPosition != range.lastPosition());
        }
    }

    /** Compares the two backups between two positions, both inclusive, at which neither changes its runs. */
    private final class SpanComparison {
        private final RunCursor.Caches caches;
        private final long firstPosition;
        private final long lastPosition;
        /** The oldest runs, which both backups have. A key that is in no other run is the same in both. */
        private List<BackupRun> sharedRuns = List.of();

        private @Nullable MergeCursor shared;

        SpanComparison(RunCursor.Caches caches, long firstPosition, long lastPosition) {
            this.caches = caches;
            this.firstPosition = firstPosition;
            this.lastPosition = lastPosition;
        }

        void compareRuns(List<BackupRun> baseRuns, List<BackupRun> runs, ChangeConsumer consumer)
                throws IOException, InterruptedException {
            int baseEnd = baseRuns.size();
            int end = runs.size();
            for (; baseEnd > 0 && end > 0 && baseRuns.get(baseEnd - 1).equals(runs.get(end - 1)); end--) {
                baseEnd--;
            }
            sharedRuns = runs.subList(end, runs.size());
            MergeCursor before = new MergeCursor(caches, baseRuns.subList(0, baseEnd), firstPosition, lastPosition);
            MergeCursor after = new MergeCursor(caches, runs.subList(0, end), firstPosition, lastPosition);
            for (RunCursor next = findFirst(before, after); next != null; next = findFirst(before, after)) {
                ByteString key = next.getRow().getKey();
                if (selection.containsKey(key)) {
                    ByteString value = findValue(after, next);
                    if (!Objects.equals(value, findValue(before, next))) {
                        if (value == null) {
                            consumer.acceptDelete(key);
                        } else {
                            consumer.acceptRow(key, value);
                        }
                    }
                }
                // The first move may change `next`.
                boolean isInAfter = findAtKey(after, next) != null;
                if (findAtKey(before, next) != null) {
                    before.advance();
                }
                if (isInAfter) {
                    after.advance();
                }
            }
        }

        /** Returns the value at the key of {@code target} in the backup that has {@code unshared}, or null if it has no such row. */
        private @Nullable ByteString findValue(MergeCursor unshared, RunCursor target) throws IOException {
            RunCursor state = findAtKey(unshared, target);
            if (state == null) {
                if (shared == null) {
                    shared = new MergeCursor(
                            caches,
                            sharedRuns,
                            target.getPosition(),
                            target.getRow().getKey(),
                            lastPosition,
                            true);
                }
                shared.skipTo(target);
                state = findAtKey(shared, target);
            }
            return state == null || state.holdsDeletes() ? null : state.getRow().getValue();
        }
    }

    private static @Nullable RunCursor findAtKey(MergeCursor merge, RunCursor target) {
        RunCursor head = merge.findHead();
        return head != null && head.compareKeys(target) == 0 ? head : null;
    }

    private static @Nullable RunCursor findFirst(MergeCursor first, MergeCursor second) {
        RunCursor firstHead = first.findHead();
        RunCursor secondHead = second.findHead();
        return firstHead == null || (secondHead != null && secondHead.compareKeys(firstHead) < 0)
                ? secondHead
                : firstHead;
    }
}
