package io.shardfence.bench;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.Positions;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/**
 * Numbers one loader's keys densely for the history: first the Zipf keys, then two keys in every chunk, then the rows
 * of the large chunks, then the inserted keys. A random prefix keeps them apart from other loaders' and from earlier
 * runs' keys. With {@code data.rows_mib}, the Zipf keys are preloaded rows, which keep their names from run to run.
 */
final class KeySpace {
    static final int FOREIGN_KEY = -1;
    static final int LARGE_ROW_BYTES = 16 << 10;

    private final int runId = ThreadLocalRandom.current().nextInt(1, Integer.MAX_VALUE);
    private final String prefix =
            Long.toString(ThreadLocalRandom.current().nextLong(1L << 40), Character.MAX_RADIX) + ":";
    private final boolean hasRows;
    private final String zipfPrefix;
    private final AtomicInteger insertCount = new AtomicInteger();
    private final ChunkSpace chunks;
    private final int zipfKeyCount;
    private final int firstLargeRow;
    /** For each chunk, a number whose decimal form hashes into it. */
    private final int[] chunkTags;

    private final IntList largeRowChunks = new IntArrayList();
    private final IntSet largeChunks = new IntOpenHashSet();

    KeySpace(Workload.DataShape data, ChunkSpace chunks, LoaderShare share) {
        this.chunks = chunks;
        hasRows = data.rowsMib() > 0;
        zipfPrefix = hasRows ? "row" + share.index() + ":" : prefix;
        long keyCount = hasRows
                ? ((long) data.rowsMib() << 20) / data.valueBytes() / share.count()
                : share.getShare(data.keys());
        Workload.checkRange("the number of rows for each loader", (double) keyCount, 0, Workload.MAX_KEY_COUNT);
        zipfKeyCount = Math.max(1, (int) keyCount);
        firstLargeRow = zipfKeyCount + 2 * chunks.chunkCount();
        chunkTags = findChunkTags(chunks);
        data.largeChunks().forEach(group -> addLargeChunks(group, share));
    }

    int getRunId() {
        return runId;
    }

    boolean hasRows() {
        return hasRows;
    }

    boolean isRow(int key) {
        return hasRows && key < zipfKeyCount;
    }

    /** Returns a key that has never been written. Thread-safe. */
    int createInsertKey() {
        return getFirstInsertKey() + insertCount.getAndIncrement();
    }

    int getInsertCount() {
        return insertCount.get();
    }

    int getZipfKeyCount() {
        return zipfKeyCount;
    }

    /** Returns the key of {@code chunk} that gets only SETs and GETs. */
    int getPlainKey(int chunk) {
        return zipfKeyCount + 2 * chunk;
    }

    /** Returns the key of {@code chunk} that also gets deletes and conditional writes. */
    int getConditionalKey(int chunk) {
        return getPlainKey(chunk) + 1;
    }

    IntStream getLargeRows() {
        return IntStream.range(firstLargeRow, getFirstInsertKey());
    }

    boolean isLargeRow(int key) {
        return key >= firstLargeRow && key < getFirstInsertKey();
    }

    IntSet getLargeChunks() {
        return largeChunks;
    }

    ByteString encodeKey(int key) {
        if (key < zipfKeyCount) {
            return ByteString.copyFromUtf8(zipfPrefix + key);
        }
        if (key >= getFirstInsertKey()) {
            return ByteString.copyFromUtf8(prefix + key);
        }
        int chunk = isLargeRow(key) ? largeRowChunks.getInt(key - firstLargeRow) : (key - zipfKeyCount) / 2;
        return ByteString.copyFromUtf8("{" + chunkTags[chunk] + "}" + prefix + key);
    }

    /** Returns the number of a key, or {@link #FOREIGN_KEY} if it is not one of this loader's. */
    int decodeKey(ByteString bytes) {
        String text = bytes.toStringUtf8();
        if (hasRows && text.startsWith(zipfPrefix)) {
            int row = Integer.parseInt(text.substring(zipfPrefix.length()));
            return row < zipfKeyCount ? row : FOREIGN_KEY;
        }
        int prefixStart = text.indexOf('}') + 1;
        return text.startsWith(prefix, prefixStart)
                ? Integer.parseInt(text.substring(prefixStart + prefix.length()))
                : FOREIGN_KEY;
    }

    long getPosition(int key) {
        return Positions.hashKey(encodeKey(key));
    }

    private int getFirstInsertKey() {
        return firstLargeRow + largeRowChunks.size();
    }

    /** Spaces the chunks evenly, so that they move in proportion to the others in whatever order the balancer works. */
    private void addLargeChunks(Workload.LargeChunks group, LoaderShare share) {
        for (int index = 0; index < group.count(); index++) {
            int chunk =
                    (int) ((index + ThreadLocalRandom.current().nextDouble()) / group.count() * chunks.chunkCount());
            if (index % share.count() == share.index()) {
                largeChunks.add(chunk);
                largeRowChunks.addAll(Collections.nCopies(group.sizeMib() * ((1 << 20) / LARGE_ROW_BYTES), chunk));
            }
        }
    }

    /** Hashes about ln(N) tags for each of the N chunks. Racing writes are harmless: any tag of a chunk will do. */
    private static int[] findChunkTags(ChunkSpace chunks) {
        int[] tags = new int[chunks.chunkCount()];
        for (int firstTag = 1; IntStream.of(tags).anyMatch(tag -> tag == 0); firstTag += tags.length) {
            IntStream.range(firstTag, firstTag + tags.length).parallel().forEach(tag -> {
                byte[] text = Integer.toString(tag).getBytes(StandardCharsets.US_ASCII);
                tags[chunks.getChunk(Positions.hashKey(text))] = tag;
            });
        }
        return tags;
    }
}
