package io.shardfence.storage.segment;

import com.google.protobuf.ByteString;
import io.shardfence.config.DurableFiles;
import io.shardfence.storage.ClosableLogStore;
import io.shardfence.storage.GroupCommitter;
import io.shardfence.storage.StorageException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * One append-only log for all groups, in segment files that are freed oldest first. The logic thread only assigns
 * locations and keeps references to the payloads; the group-commit thread copies, checksums, writes and syncs them.
 */
public final class SegmentedLogStore implements ClosableLogStore {
    private static final int DEFAULT_SEGMENT_BYTES = 32 << 20;
    private static final int MIN_RELOCATION_BYTES_PER_SYNC = 16 << 10;

    private final Path directory;
    private final int segmentBytes;
    private final LogIndex index;
    private final SegmentList segments;
    private final RelocationQueue relocationQueue;
    private final SegmentWriter writer;
    private final GroupCommitter<Batch> committer;

    /** The batches that the writer may not have written yet, oldest first. */
    private final Deque<Batch> recentBatches = new ArrayDeque<>();

    private @Nullable Batch openBatch;
    private long appendedBytesSinceSync;

    /** Callbacks and background failures go to {@code logicExecutor}. */
    public SegmentedLogStore(Path directory, Executor logicExecutor) {
        this(directory, logicExecutor, DEFAULT_SEGMENT_BYTES);
    }

    /** A segment ends after the first record that takes it to {@code segmentBytes}. */
    public SegmentedLogStore(Path directory, Executor logicExecutor, int segmentBytes) {
        this.directory = directory;
        this.segmentBytes = segmentBytes;
        try {
            DurableFiles.createDirectories(directory);
            index = LogRecovery.recoverIndex(directory);
            segments = index.segments;
            if (segments.getCount() == 0) {
                segments.add(Segment.create(directory, 1));
            }
            writer = new SegmentWriter(directory, segments.getNewest());
        } catch (IOException e) {
            throw new StorageException("cannot open the log in " + directory, e);
        }
        relocationQueue = new RelocationQueue(index, segmentBytes);
        committer = new GroupCommitter<>(writer::commitBatches, logicExecutor);
        // A crash may have cut the newest segment's declarations short.
        declareGroups();
    }

    @Override
    public List<RecoveredLog> recover() {
        List<RecoveredLog> logs = new ArrayList<>();
        index.groups.forEach((id, group) ->
                logs.add(new RecoveredLog(id, group.metadata, group.getFirstIndex(), group.copyTerms())));
        return logs;
    }

    @Override
    public void append(int id, long entryIndex, long term, ByteString payload) {
        GroupLog group = index.groups.get(id);
        long firstIndex = group == null ? 1 : group.getFirstIndex();
        long nextIndex = group == null ? 1 : group.getNextIndex();
        if (entryIndex < firstIndex || entryIndex > nextIndex) {
            throw new IllegalArgumentException(
                    "index " + entryIndex + " of group " + id + " is outside " + firstIndex + " to " + nextIndex);
        }
        writeRecord(new LogRecord(LogRecord.Type.APPEND, id, entryIndex, term, payload));
        appendedBytesSinceSync += payload.size();
    }

    @Override
    public void saveMetadata(int id, ByteString metadata) {
        writeRecord(new LogRecord(LogRecord.Type.SAVE_METADATA, id, 0, 0, metadata));
    }

    @Override
    public void reset(int id, long nextIndex) {
        writeRecord(LogRecord.createWithoutPayload(LogRecord.Type.RESET, id, nextIndex));
    }

    @Override
    public void compact(int id, long firstIndex) {
        GroupLog group = index.groups.get(id);
        if (group != null && firstIndex > group.getFirstIndex()) {
            writeRecord(LogRecord.createWithoutPayload(
                    LogRecord.Type.COMPACT, id, Math.min(firstIndex, group.getNextIndex())));
        }
    }

    @Override
    public void removeGroup(int id) {
        writeRecord(LogRecord.createWithoutPayload(LogRecord.Type.REMOVE_GROUP, id, 0));
    }

    @Override
    public ByteString read(int id, long entryIndex) {
        return readEntry(id, entryIndex).payload();
    }

    @Override
    public void sync(Runnable onDurable) {
        relocateEntries();
        while (segments.getCount() > 1 && segments.getOldest().liveByteCount == 0) {
            getOpenBatch().obsoleteSegments.add(segments.removeOldest());
        }
        submitBatch(onDurable);
    }

    @Override
    public void close() {
        committer.close();
        segments.closeReadChannels();
        try {
            writer.close();
        } catch (IOException e) {
            throw new StorageException("cannot close the log in " + directory, e);
        }
    }

    private void writeRecord(LogRecord record) {
        if (segments.getNewest().byteCount >= segmentBytes) {
            submitBatch(null);
            segments.add(Segment.create(directory, Math.incrementExact(segments.getNewest().number)));
            declareGroups();
        }
        index.applyRecord(record, getOpenBatch().addRecord(record));
    }

    /** Makes the newest segment a valid starting point for replay, so that the older ones can be freed. */
    private void declareGroups() {
        index.groups.forEach((id, group) -> getOpenBatch()
                .addRecord(new LogRecord(
                        LogRecord.Type.DECLARE_GROUP,
                        id,
                        group.getFirstIndex(),
                        group.getNextIndex(),
                        group.metadata)));
    }

    private Batch getOpenBatch() {
        if (openBatch == null) {
            openBatch = new Batch(segments.getNewest());
            recentBatches.add(openBatch);
        }
        return openBatch;
    }

    private void submitBatch(@Nullable Runnable onDurable) {
        committer.submit(openBatch, onDurable);
        openBatch = null;
        // A batch is written in full once the writer has reached the start of the next.
        long writtenLocation = writer.getWrittenLocation();
        while (recentBatches.size() > 1) {
            Batch oldest = recentBatches.removeFirst();
            Batch next = recentBatches.getFirst();
            if (next.segment.getLocation(next.startOffset) > writtenLocation) {
                recentBatches.addFirst(oldest);
                break;
            }
        }
    }

    private LogRecord readEntry(int id, long entryIndex) {
        GroupLog group = index.groups.get(id);
        if (group == null || !group.hasEntry(entryIndex)) {
            throw new IllegalArgumentException("group " + id + " has no entry at index " + entryIndex);
        }
        long location = group.getLocation(entryIndex);
        if (location >= writer.getWrittenLocation()) {
            for (Batch batch : recentBatches) {
                LogRecord record = batch.findRecord(location);
                if (record != null) {
                    return record;
                }
            }
        }
        return segments.getSegment(location).readRecord(location, group.getSize(entryIndex));
    }

    /** The budget grows with the write rate, so that relocation keeps up without a long pause. */
    private void relocateEntries() {
        long budgetBytes = MIN_RELOCATION_BYTES_PER_SYNC + appendedBytesSinceSync;
        appendedBytesSinceSync = 0;
        while (budgetBytes > 0) {
            RelocationQueue.Entry entry = relocationQueue.pollEntry();
            if (entry == null) {
                return;
            }
            LogRecord record = readEntry(entry.group(), entry.index());
            writeRecord(new LogRecord(
                    LogRecord.Type.RELOCATE, record.group(), record.index(), record.term(), record.payload()));
            budgetBytes -= record.getSize();
        }
    }
}
