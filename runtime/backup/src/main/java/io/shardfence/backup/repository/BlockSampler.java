package io.shardfence.backup.repository;

import io.shardfence.api.backup.ParallelTasks;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.wire.BackupPart;
import io.shardfence.protocol.wire.BackupRun;
import io.shardfence.protocol.wire.BlobSpan;
import io.shardfence.protocol.wire.BlockIndex;
import io.shardfence.protocol.wire.PartSummary;
import io.shardfence.protocol.wire.Row;
import io.shardfence.protocol.wire.RowList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;

/**
 * Estimates a sum over the current rows of a backup, from blocks at even distances in the bytes of each layer. Samples by position would
 * not do, because all rows of a tag have one position.
 */
public final class BlockSampler {
    /** The layers share them by their sizes, and each has at least one. */
    private static final int SAMPLE_COUNT = 32;
    /** So many rows of each block are looked up in the newer runs. */
    private static final int LOOKUP_COUNT = 8;
    /** Varies a sample's offset within its stride. Parts of equal sizes would otherwise all be hit at the same offset. */
    private static final double GOLDEN_RATIO_FRACTION = 0.618033988749895;

    private final BackupReader reader;
    private final ToLongFunction<List<Row>> measure;

    /** {@code fraction} is the share of the part's bytes that precede the sample, and {@code weight} the bytes for which it stands. */
    private record Sample(PartSummary part, double fraction, double weight) {}

    /** The item that has some fraction of the bytes of all items before it, and the same fraction within that item. */
    private record Hit(int index, double fraction) {}

    /** {@code measure} returns the summand for the rows of one block, on any thread. */
    public BlockSampler(BackupReader reader, ToLongFunction<List<Row>> measure) {
        this.reader = reader;
        this.measure = measure;
    }

    public long estimateSum() throws IOException, InterruptedException {
        List<List<PartSummary>> layers = reader.listParts();
        long totalBytes = layers.stream()
                .flatMap(List::stream)
                .mapToLong(PartSummary::getStoredByteCount)
                .sum();
        List<Sample> samples = new ArrayList<>();
        for (List<PartSummary> parts : layers) {
            long[] sizes =
                    parts.stream().mapToLong(PartSummary::getStoredByteCount).toArray();
            double layerBytes = LongStream.of(sizes).sum();
            long count = (long) Math.ceil(SAMPLE_COUNT * layerBytes / Math.max(1, totalBytes));
            for (int index = 0; index < count; index++) {
                Hit hit = findHit(sizes, (index + (index + 1) * GOLDEN_RATIO_FRACTION % 1) / count);
                samples.add(new Sample(parts.get(hit.index()), hit.fraction(), layerBytes / count));
            }
        }
        // The results come in any order, so they are added as integers.
        return ParallelTasks.runTasks(samples, sample -> (long) (sample.weight() * measurePerStoredByte(sample)))
                .stream()
                .mapToLong(Long::longValue)
                .sum();
    }

    private double measurePerStoredByte(Sample sample) throws IOException {
        RunCursor.Caches caches = reader.createCaches();
        List<BackupRun> runs = caches.indexes()
                .readBlob(sample.part().getPart(), BackupPart.parser())
                .getRunsList();
        long[] runSizes = runs.stream()
                .mapToLong(run -> LongStream.of(listFileSizes(run)).sum())
                .toArray();
        long dataBytes = LongStream.of(runSizes).sum();
        if (dataBytes == 0) {
            return 0;
        }
        Hit runHit = findHit(runSizes, sample.fraction());
        BackupRun run = runs.get(runHit.index());
        if (run.getDeleteVersion() != 0) {
            return 0;
        }
        Hit fileHit = findHit(listFileSizes(run), runHit.fraction());
        BlobSpan file = run.getFiles(fileHit.index());
        List<BlobSpan> blocks =
                caches.indexes().readBlob(file.getBlob(), BlockIndex.parser()).getBlocksList();
        long[] blockSizes =
                blocks.stream().mapToLong(block -> block.getBlob().getLength()).toArray();
        int blockIndex = findHit(blockSizes, fileHit.fraction()).index();
        List<Row> rows = caches.indexes()
                .reader
                .readBlob(
                        blocks.get(blockIndex).getBlob().toBuilder()
                                .setFile(file.getBlob().getFile())
                                .build(),
                        RowList.parser())
                .getRowsList();
        // The stored bytes include the part's own file and the indexes, which matters for tiny parts.
        double blockShare = (double) dataBytes
                / sample.part().getStoredByteCount()
                * file.getBlob().getOffset()
                / FileBuffer.getFileSize(file.getBlob());
        return blockShare * measureCurrentShare(caches, run, rows) * measure.applyAsLong(rows) / blockSizes[blockIndex];
    }

    /** Returns the share of {@code rows}, which are of {@code run}, that no newer run overwrites, deletes or hides. */
    private double measureCurrentShare(RunCursor.Caches caches, BackupRun run, List<Row> rows) throws IOException {
        int lookupCount = Math.min(LOOKUP_COUNT, rows.size());
        int currentCount = 0;
        // Adjacent rows share their blocks in the newer runs.
        for (Row row : rows.subList((rows.size() - lookupCount) / 2, (rows.size() + lookupCount) / 2)) {
            long position = Positions.hashKey(row.getKey());
            List<BackupRun> runs = reader.findRuns(position, position).runs();
            int rank = runs.indexOf(run);
            if (rank >= 0) {
                RunCursor newer = new MergeCursor(caches, runs.subList(0, rank), position, row.getKey(), position, true)
                        .findHead();
                currentCount += newer == null || !newer.getRow().getKey().equals(row.getKey()) ? 1 : 0;
            }
        }
        return (double) currentCount / lookupCount;
    }

    private static long[] listFileSizes(BackupRun run) {
        return run.getFilesList().stream()
                .mapToLong(file -> FileBuffer.getFileSize(file.getBlob()))
                .toArray();
    }

    /** Some of {@code sizes} must be positive, and {@code fraction} is from 0 up to 1. */
    private static Hit findHit(long[] sizes, double fraction) {
        long totalBytes = LongStream.of(sizes).sum();
        long offset = Math.min(totalBytes - 1, (long) (fraction * totalBytes));
        int index = 0;
        for (; offset >= sizes[index]; index++) {
            offset -= sizes[index];
        }
        return new Hit(index, (double) offset / sizes[index]);
    }
}
