package io.shardfence.backup.repository;

import com.google.protobuf.ByteString;
import io.shardfence.api.backup.ParallelTasks;
import io.shardfence.api.backup.SnapshotReader.RowConsumer;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.env.LoadWorkers;
import io.shardfence.protocol.wire.BackupLayer;
import io.shardfence.protocol.wire.BackupManifest;
import io.shardfence.protocol.wire.BackupPart;
import io.shardfence.protocol.wire.BackupRun;
import io.shardfence.protocol.wire.BlobReference;
import io.shardfence.protocol.wire.ChunkRange;
import io.shardfence.protocol.wire.PartSummary;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Merges the layers of one backup into its rows. Thread-safe. A row is passed on only after its block was checked. */
public final class BackupReader {
    private final BlobCache indexes;
    private final ChunkSpace space;
    private final BackupLayer newestLayer;
    private final List<LayerMap> layers = new ArrayList<>();

    /** The runs that have the rows up to {@code lastPosition}, inclusive. Of those with a key, the first prevails. If {@code incremental}, they have only the changes since some layer that the reader lacks. */
    record RunSpan(List<BackupRun> runs, long lastPosition, boolean incremental) {}

    public BackupReader(Repository repository, BackupManifest manifest) throws IOException {
        this(repository.getBlobReader(), manifest);
    }

    public BackupReader(BlobReader reader, BackupManifest manifest) throws IOException {
        indexes = new BlobCache(reader);
        newestLayer = reader.readBlob(manifest.getLayers(0), BackupLayer.parser());
        for (BlobReference layer : manifest.getLayersList()) {
            BackupLayer contents = layers.isEmpty() ? newestLayer : reader.readBlob(layer, BackupLayer.parser());
            Layers.requireCoverage(layer.getFile(), contents.getPartsList(), manifest.getChunkCount());
            layers.add(new LayerMap(contents));
        }
        space = new ChunkSpace(manifest.getChunkCount());
    }

    public int getLayerCount() {
        return layers.size();
    }

    public int getPartCount() {
        return newestLayer.getPartsCount();
    }

    /** Returns the parts of each layer, without their chunks. */
    List<List<PartSummary>> listParts() {
        return layers.stream().map(LayerMap::getParts).toList();
    }

    List<ChunkRange> listChunks(int partIndex) {
        return newestLayer.getParts(partIndex).getChunksList();
    }

    /** Returns into how many slices to divide each part, to get at least {@code minSliceCount} in all. */
    public int getSlicesPerPart(int minSliceCount) {
        long occupiedCount = newestLayer.getPartsList().stream()
                .filter(part -> part.getChunksCount() > 0)
                .count();
        return (int) ((minSliceCount + occupiedCount - 1) / occupiedCount);
    }

    /** Reads every row, on several threads at once. */
    public void readAllRows(RowConsumer consumer) throws IOException, InterruptedException {
        int slicesPerPart = getSlicesPerPart(ParallelTasks.THREAD_COUNT);
        ParallelTasks.runTasks(
                IntStream.range(0, slicesPerPart * getPartCount()).boxed().toList(),
                ReaderThreads.getThreadCount(Runtime.getRuntime().maxMemory(), layers.size(), 0),
                slice -> {
                    readSlice(slice, slicesPerPart, consumer);
                    return slice;
                });
    }

    /** Reads, in row order, a share of the chunks that one shard owned. Consecutive slices belong to different shards. */
    public void readSlice(int sliceIndex, int slicesPerPart, RowConsumer consumer)
            throws IOException, InterruptedException {
        List<ChunkRange> ranges =
                newestLayer.getParts(sliceIndex % getPartCount()).getChunksList();
        long chunkCount = ranges.stream()
                .mapToLong(range -> range.getEnd() - range.getStart())
                .sum();
        int share = sliceIndex / getPartCount();
        int firstOrdinal = (int) (chunkCount * share / slicesPerPart);
        int endOrdinal = (int) (chunkCount * (share + 1) / slicesPerPart);
        LoadWorkers.RowReader reader = createRowReader();
        int ordinal = 0;
        for (ChunkRange range : ranges) {
            int start = range.getStart() + Math.max(0, firstOrdinal - ordinal);
            int end = Math.min(range.getEnd(), range.getStart() + endOrdinal - ordinal);
            if (start < end) {
                readPositions(reader, space.getFirstPosition(start), space.getLastPosition(end - 1), consumer);
            }
            ordinal += range.getEnd() - range.getStart();
        }
    }

    /** Reads the rows between two unsigned positions, both inclusive, in row order. */
    public void readPositions(long firstPosition, long lastPosition, RowConsumer consumer)
            throws IOException, InterruptedException {
        readPositions(createRowReader(), firstPosition, lastPosition, consumer);
    }

    /** Returns a reader for one thread, which reads a block only once if consecutive ranges share it. */
    public LoadWorkers.RowReader createRowReader() {
        RunCursor.Caches caches = createCaches();
        return new LoadWorkers.RowReader() {
            @Override
            public boolean readRows(long firstPosition, long lastPosition, LoadWorkers.RowVisitor visitor)
                    throws IOException {
                return readRows(firstPosition, ByteString.EMPTY, lastPosition, visitor);
            }

            @Override
            public boolean readRows(
                    long firstPosition, ByteString firstKey, long lastPosition, LoadWorkers.RowVisitor visitor)
                    throws IOException {
                return readSpans(caches, firstPosition, firstKey, lastPosition, visitor);
            }
        };
    }

    RunCursor.Caches createCaches() {
        return new RunCursor.Caches(indexes, new BlockCache());
    }

    static void readPositions(LoadWorkers.RowReader reader, long firstPosition, long lastPosition, RowConsumer consumer)
            throws IOException, InterruptedException {
        boolean isComplete = reader.readRows(firstPosition, lastPosition, (position, row) -> {
            try {
                consumer.acceptRow(row.getKey(), row.getValue());
                return true;
            } catch (InterruptedException e) {
                return false;
            }
        });
        if (!isComplete) {
            throw new InterruptedException();
        }
    }

    private boolean readSpans(
            RunCursor.Caches caches,
            long firstPosition,
            ByteString firstKey,
            long lastPosition,
            LoadWorkers.RowVisitor visitor)
            throws IOException {
        for (long position = firstPosition; ; ) {
            RunSpan span = findRuns(position, lastPosition);
            ByteString key = position == firstPosition ? firstKey : ByteString.EMPTY;
            if (!visitRows(new MergeCursor(caches, span.runs(), position, key, span.lastPosition(), false), visitor)) {
                return false;
            } else if (span.lastPosition() == lastPosition) {
                return true;
            }
            position = span.lastPosition() + 1;
        }
    }

    /** Returns the longest span from {@code firstPosition} on, and up to {@code lastPosition} at most. */
    RunSpan findRuns(long firstPosition, long lastPosition) throws IOException {
        int chunk = space.getChunk(firstPosition);
        int finalEnd = space.getChunk(lastPosition) + 1;
        int end = finalEnd;
        List<BackupRun> runs = new ArrayList<>();
        boolean incremental = true;
        for (LayerMap layer : layers) {
            runs.addAll(indexes.readBlob(layer.getPart(chunk).getPart(), BackupPart.parser())
                    .getRunsList());
            end = Math.min(end, layer.getRangeEnd(chunk));
            incremental = layer.getPart(chunk).getIncremental();
            if (!incremental) {
                break;
            }
        }
        return new RunSpan(runs, end == finalEnd ? lastPosition : space.getLastPosition(end - 1), incremental);
    }

    /** Returns false if {@code visitor} did. */
    static boolean visitRows(MergeCursor merge, LoadWorkers.RowVisitor visitor) throws IOException {
        for (RunCursor head = merge.findHead(); head != null; head = merge.findHead()) {
            if (!head.holdsDeletes() && !visitor.visitRow(head.getPosition(), head.getRow())) {
                return false;
            }
            merge.advance();
        }
        return true;
    }
}
