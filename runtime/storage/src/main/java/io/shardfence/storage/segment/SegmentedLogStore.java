package io.shardfence.storage.segment;

import com.google.protobuf.ByteString;
import io.shardfence.config.DurableFiles;
import io.shardfence.protocol.env.LogStore;
import io.shardfence.protocol.env.LogStore.RecoveredLog;
import io.shardfence.storage.GroupCommitter;
import io.shardfence.storage.StorageException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One append-only log for all groups, in segment files that are freed oldest first. The logic thread only assigns
 * locations and keeps references to the payloads; the group-commit thread copies, checksums, writes and syncs them.
 */
public final class SegmentedLogStore implements LogStore, AutoCloseable {
    private static final int MIN_SEGMENT_BYTES = 1 << 20;
    private static final int MAX_SEGMENT_BYTES = 32 << 20;
    /** Up to five segments hold no live entry, which must be little beside the disk's reserve. */
    private static final int SEGMENTS_PER_DISK = 512;
    /** The live entries beyond which the oldest are excess. It bounds the index's memory and the time of a start. */
    private static final int MAX_ENTRY_COUNT = 2 << 20;
    /** Older segments get a summary. Most segments are freed before that. */
    private static final int MAX_UNSUMMARIZED_SEGMENTS = 6;

    private final Path directory;
    private final int segmentBytes;
    private final LogIndex index;
    private final SegmentList segments;
    private final RelocationQueue relocationQueue;
    private final SegmentWriter writer;
    private final SegmentReader reader;
    private final GroupCommitter<Batch> committer;

    /** The batches that the writer may not have written yet, oldest first. */
    private final Deque<Batch> recentBatches = new ArrayDeque<>();

    private @Nullable Batch openBatch;
    private long byteLimit = Long.MAX_VALUE;
    private boolean relocating;
    private boolean summarizing;

    /** Callbacks and background failures go to {@code logicExecutor}. */
    public SegmentedLogStore(Path directory, Executor logicExecutor) {
        this(directory, logicExecutor, computeSegmentBytes(directory));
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
        reader = new SegmentReader(logicExecutor);
        committer = new GroupCommitter<>(writer::commitBatches, logicExecutor);
        // A crash may have cut the newest segment's declarations short.
        declareGroups();
        summarizeSegments();
    }

    private static int computeSegmentBytes(Path directory) {
        Path existing = Files.exists(directory) ? directory : directory.resolveSibling("");
        long bytes = existing.toFile().getTotalSpace() / SEGMENTS_PER_DISK;
        return (int) Math.max(MIN_SEGMENT_BYTES, Math.min(bytes, MAX_SEGMENT_BYTES));
    }

    /** Returns an upper bound on the copy of the newest segment that opening {@code directory} writes, or 0 if it cannot be listed. */
    public static long getMaxConversionBytes(Path directory) {
        try {
            List<Segment> segments = LogRecovery.listSegments(directory);
            Segment newest = segments.isEmpty() ? null : segments.get(segments.size() - 1);
            return newest == null || newest.hasSlots() ? 0 : CommitSlot.HEADER_BYTES + Files.size(newest.path);
        } catch (IOException | UncheckedIOException e) {
            return 0;
        }
    }

    @Override
    public List<RecoveredLog> recover() {
        List<RecoveredLog> logs = new ArrayList<>();
        index.groups.forEach((id, group) -> logs.add(
                new RecoveredLog(id, group.metadata, group.getFirstIndex(), group.copyTerms(), group.copyTags())));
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
    public void eraseDiscardedEntries() {
        beginSegment();
        getOpenBatch().endsRecycling = true;
        relocationQueue.requestEvacuation();
        sync(() -> {});
    }

    @Override
    public ByteString read(int id, long entryIndex) {
        return SegmentReader.readRecords(locateEntries(id, entryIndex, 0))
                .get(0)
                .payload();
    }

    @Override
    public void readEntries(int id, long firstIndex, int maxBytes, Consumer<List<ByteString>> onPayloads) {
        reader.readRecords(
                locateEntries(id, firstIndex, maxBytes),
                records -> onPayloads.accept(
                        records.stream().map(LogRecord::payload).toList()));
    }

    @Override
    public long getPayloadByteCount(int id, long firstIndex, long endIndex) {
        return firstIndex == endIndex
                ? 0
                : LongStream.range(firstIndex, endIndex)
                                .mapToInt(getGroupWithEntry(id, firstIndex)::getSize)
                                .asLongStream()
                                .sum()
                        - (endIndex - firstIndex) * LogRecord.HEADER_BYTES;
    }

    @Override
    public long getByteCount() {
        return segments.getByteCount();
    }

    @Override
    public void setByteLimit(long byteCount) {
        byteLimit = byteCount;
    }

    @Override
    public long findLastExcessIndex(int id, long byteCount) {
        GroupLog group = index.groups.get(id);
        long windowStart = segments.findWindowStart(byteCount, MAX_ENTRY_COUNT);
        return group == null || windowStart == 0 ? 0 : group.findLastIndexBelow(windowStart);
    }

    @Override
    public void setCommitListener(LongConsumer listener) {
        committer.setCommitListener(listener);
    }

    @Override
    public void requestSecondSync() {
        getOpenBatch().needsSecondSync = true;
    }

    @Override
    public void sync(Runnable onDurable) {
        while (segments.getCount() > 1
                && segments.getOldest().liveByteCount == 0
                && segments.getOldest().readerCount == 0) {
            getOpenBatch().obsoleteSegments.add(segments.removeOldest());
        }
        relocateEntries();
        submitBatch(onDurable);
    }

    @Override
    public void close() {
        writer.cancelWaiting();
        committer.close();
        reader.close();
        try {
            writer.close();
        } catch (IOException e) {
            throw new StorageException("cannot close the log in " + directory, e);
        }
    }

    private void writeRecord(LogRecord record) {
        if (segments.getNewest().byteCount >= segmentBytes) {
            beginSegment();
        }
        index.applyRecord(record, getOpenBatch().addRecord(record));
    }

    private void beginSegment() {
        submitBatch(null);
        segments.add(Segment.create(directory, Math.incrementExact(segments.getNewest().number)));
        declareGroups();
        summarizeSegments();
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

    private GroupLog getGroupWithEntry(int id, long entryIndex) {
        GroupLog group = index.groups.get(id);
        if (group == null || !group.hasEntry(entryIndex)) {
            throw new IllegalArgumentException("group " + id + " has no entry at index " + entryIndex);
        }
        return group;
    }

    private List<SegmentReader.Source> locateEntries(int id, long firstIndex, int maxBytes) {
        GroupLog group = getGroupWithEntry(id, firstIndex);
        List<SegmentReader.Source> sources = new ArrayList<>();
        long entryIndex = firstIndex;
        long byteCount = 0;
        do {
            sources.add(locateRecord(group.getLocation(entryIndex), group.getSize(entryIndex)));
            byteCount += group.getSize(entryIndex++);
        } while (byteCount < maxBytes && group.hasEntry(entryIndex));
        return sources;
    }

    private SegmentReader.Source locateRecord(long location, int size) {
        LogRecord unwrittenRecord = null;
        if (location >= writer.getWrittenLocation()) {
            Iterator<Batch> batches = recentBatches.iterator();
            while (unwrittenRecord == null && batches.hasNext()) {
                unwrittenRecord = batches.next().findRecord(location);
            }
        }
        return new SegmentReader.Source(segments.getSegment(location), location, size, unwrittenRecord);
    }

    /** Copies one batch of entries for each sync, and syncs by itself until enough is free. */
    private void relocateEntries() {
        List<RelocationQueue.Entry> entries = relocating ? List.of() : relocationQueue.pollEntries(byteLimit);
        if (entries.isEmpty()) {
            return;
        }
        relocating = true;
        List<SegmentReader.Source> sources = entries.stream()
                .map(entry -> locateRecord(entry.location(), entry.size()))
                .toList();
        reader.readRecords(sources, records -> {
            for (int position = 0; position < records.size(); position++) {
                LogRecord record = records.get(position);
                if (relocationQueue.isCurrent(entries.get(position))) {
                    writeRecord(new LogRecord(
                            LogRecord.Type.RELOCATE, record.group(), record.index(), record.term(), record.payload()));
                }
            }
            sync(() -> {
                relocating = false;
                relocateEntries();
            });
        });
    }

    private void summarizeSegments() {
        for (int position = 0; !summarizing && position < segments.getCount() - MAX_UNSUMMARIZED_SEGMENTS; position++) {
            Segment segment = segments.get(position);
            if (!segment.summaryRequested && segment.number < Segment.getNumber(writer.getWrittenLocation())) {
                segment.summaryRequested = true;
                summarizing = true;
                reader.writeSummary(segment, () -> {
                    summarizing = false;
                    if (segment.liveByteCount == 0) {
                        // The task may have kept a sync from freeing the segment.
                        sync(() -> {});
                    }
                    summarizeSegments();
                });
            }
        }
    }
}
