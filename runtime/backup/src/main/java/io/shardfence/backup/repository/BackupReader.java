package io.shardfence.backup.repository;

import com.google.protobuf.ByteString;
import io.shardfence.api.backup.ParallelTasks;
import io.shardfence.api.backup.SnapshotReader.RowConsumer;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.wire.BackupLayer;
import io.shardfence.protocol.wire.BackupManifest;
import io.shardfence.protocol.wire.BackupPart;
import io.shardfence.protocol.wire.BackupRun;
import io.shardfence.protocol.wire.BlobReference;
import io.shardfence.protocol.wire.ChunkRange;
import io.shardfence.protocol.wire.PartSummary;
import io.shardfence.protocol.wire.Row;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.IntStream;

/** Merges the layers of one backup into its rows. Thread-safe. A row is passed on only after its block was checked. */
public final class BackupReader {
    private final Repository repository;
    private final ChunkSpace space;
    private final BackupLayer newestLayer;
    private final List<LayerMap> layers = new ArrayList<>();

    public BackupReader(Repository repository, BackupManifest manifest) throws IOException {
        this.repository = repository;
        space = new ChunkSpace(manifest.getChunkCount());
        newestLayer = repository.readBlob(manifest.getLayers(0), BackupLayer.parser());
        for (BlobReference layer : manifest.getLayersList()) {
            layers.add(new LayerMap(layers.isEmpty() ? newestLayer : repository.readBlob(layer, BackupLayer.parser())));
        }
    }

    public int getPartCount() {
        return newestLayer.getPartsCount();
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
                IntStream.range(0, slicesPerPart * getPartCount()).boxed().toList(), slice -> {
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
        BlobCache cache = new BlobCache(repository);
        int ordinal = 0;
        for (ChunkRange range : ranges) {
            int start = range.getStart() + Math.max(0, firstOrdinal - ordinal);
            int end = Math.min(range.getEnd(), range.getStart() + endOrdinal - ordinal);
            if (start < end) {
                readPositions(cache, space.getFirstPosition(start), space.getLastPosition(end - 1), consumer);
            }
            ordinal += range.getEnd() - range.getStart();
        }
    }

    /** Reads the rows between two unsigned positions, both inclusive, in row order. */
    public void readPositions(long firstPosition, long lastPosition, RowConsumer consumer)
            throws IOException, InterruptedException {
        readPositions(new BlobCache(repository), firstPosition, lastPosition, consumer);
    }

    private void readPositions(BlobCache cache, long firstPosition, long lastPosition, RowConsumer consumer)
            throws IOException, InterruptedException {
        int finalEnd = space.getChunk(lastPosition) + 1;
        long position = firstPosition;
        for (int chunk = space.getChunk(firstPosition); chunk < finalEnd; ) {
            List<PartSummary> parts = new ArrayList<>();
            int end = finalEnd;
            for (LayerMap layer : layers) {
                parts.add(layer.getPart(chunk));
                end = Math.min(end, layer.getRangeEnd(chunk));
                if (!layer.getPart(chunk).getIncremental()) {
                    break;
                }
            }
            mergeParts(
                    cache, parts, position, end == finalEnd ? lastPosition : space.getLastPosition(end - 1), consumer);
            chunk = end;
            position = space.getFirstPosition(end);
        }
    }

    private static void mergeParts(
            BlobCache cache, List<PartSummary> newestFirst, long firstPosition, long lastPosition, RowConsumer consumer)
            throws IOException, InterruptedException {
        PriorityQueue<RunCursor> cursors = new PriorityQueue<>(RunCursor.ORDER);
        for (PartSummary part : newestFirst) {
            for (BackupRun run :
                    cache.readBlob(part.getPart(), BackupPart.parser()).getRunsList()) {
                RunCursor cursor = new RunCursor(cache, run, cursors.size(), firstPosition, lastPosition);
                if (cursor.advance()) {
                    cursors.add(cursor);
                }
            }
        }
        ByteString previousKey = null;
        while (!cursors.isEmpty()) {
            RunCursor cursor = cursors.remove();
            Row row = cursor.getRow();
            if (!cursor.holdsDeletes() && !row.getKey().equals(previousKey)) {
                consumer.acceptRow(row.getKey(), row.getValue());
            }
            previousKey = row.getKey();
            if (cursor.advance()) {
                cursors.add(cursor);
            }
        }
    }
}
