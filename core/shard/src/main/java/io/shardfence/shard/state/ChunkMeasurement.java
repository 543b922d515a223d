package io.shardfence.shard.state;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.wire.MeasuredChunk;
import io.shardfence.protocol.wire.MeasuredChunks;
import io.shardfence.protocol.wire.RowCursor;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Samples the rows of one chunk as of its creation, to replace the sample that the chunk inherited at a split. */
public final class ChunkMeasurement implements AutoCloseable {
    private final ChunkSamples samples;
    private final RowSnapshot rows;
    private final MeasuredChunk.Builder result;
    private final ByteSample sample = new ByteSample();
    private @Nullable RowCursor cursor = RowCursor.getDefaultInstance();

    /** {@code chunk} is a result of {@link #findNextChunk}. */
    public ChunkMeasurement(ShardState state, int chunk) {
        samples = state.samples;
        rows = state.openSnapshot(state.ownership.getOwnedExtents(chunk, chunk + 1));
        result = MeasuredChunk.newBuilder().setChunk(chunk).setInheritedSample(samples.encodeSample(chunk));
    }

    /** Returns the first owned chunk from {@code start} that has an inherited sample, or -1. */
    public static int findNextChunk(ShardState state, int start) {
        for (int chunk = state.samples.findInheriting(start);
                chunk >= 0;
                chunk = state.samples.findInheriting(chunk + 1)) {
            if (state.ownership.findOwnedExtent(chunk) != null) {
                return chunk;
            }
        }
        return -1;
    }

    /** Applies a log entry. Returns false, with nothing changed, if a split has preceded it. */
    public static boolean applyResults(ShardState state, MeasuredChunks results) {
        if (results.getChunkCount() != state.getSpace().chunkCount()) {
            return false;
        }
        for (MeasuredChunk measured : results.getChunksList()) {
            if (state.ownership.findOwnedExtent(measured.getChunk()) != null) {
                state.env.tracer().hitProbe(ShardProbe.CHUNK_MEASURED);
                state.addByteCount(state.samples.replaceInheritedSample(measured));
            }
        }
        return true;
    }

    /** Returns null while pages remain. */
    public @Nullable MeasuredChunk findResult() {
        return cursor != null
                ? null
                : result.setMeasuredSample(ByteString.copyFrom(sample.encode())).build();
    }

    /** {@code onRead} gets the bytes that were read. It never runs within the call, nor after {@link #close}. */
    public void readPage(int maxBytes, LongConsumer onRead) {
        rows.readStorePage(Objects.requireNonNull(cursor), maxBytes, page -> {
            long byteCount = 0;
            for (int index = 0; index < page.keys().size(); index++) {
                byte[] key = page.keys().get(index);
                byte[] value = page.values().get(index);
                samples.updateSample(sample, key, value);
                byteCount += key.length + value.length;
            }
            byte[] nextKey = page.nextKey();
            cursor = nextKey == null ? null : StoreKeys.decodeCursor(nextKey);
            onRead.accept(byteCount);
        });
    }

    @Override
    public void close() {
        rows.close();
    }
}
