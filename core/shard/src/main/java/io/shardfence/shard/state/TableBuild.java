package io.shardfence.shard.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.RowChecksums;
import io.shardfence.protocol.env.LoadWorkers;
import io.shardfence.protocol.env.StateStore;
import io.shardfence.protocol.env.TableOutput;
import io.shardfence.protocol.wire.BuiltTable;
import io.shardfence.protocol.wire.ChunkRange;
import io.shardfence.protocol.wire.Row;
import io.shardfence.protocol.wire.RowCursor;
import io.shardfence.protocol.wire.TableFile;
import io.shardfence.protocol.wire.TableSpec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Writes one table file of a load on a worker thread. It depends only on its {@link TableSpec}, so any server can run it. */
public final class TableBuild implements LoadWorkers.Task {
    /** Ends a file of very compressible rows, which would otherwise take too long to write. */
    private static final int MAX_COMPRESSION_RATIO = 16;

    private final TableSpec spec;
    private final StateStore store;
    private final ChunkSpace space;
    private final RowFormat format;
    private final byte[] keyPrefix;
    private final BuiltTable.Builder result = BuiltTable.newBuilder();

    private Supplier<@Nullable TableFile> finishedFile = () -> null;
    private ByteSample sample = new ByteSample();
    private int sampleChunk = -1;
    private long fileByteCount;
    private volatile boolean cancelled;

    public TableBuild(TableSpec spec, StateStore store) {
        this.spec = spec;
        this.store = store;
        space = new ChunkSpace(spec.getChunkCount());
        format = new RowFormat(spec.getRowVersioning(), spec.getChecksumMarkers());
        keyPrefix = spec.getKeyPrefix().toByteArray();
    }

    /** Makes the task end soon. Its result is then incomplete. */
    public void cancel() {
        cancelled = true;
    }

    @Override
    public void runTask(LoadWorkers.RowReader reader) throws IOException {
        try (TableOutput output = store.openTableOutput()) {
            for (ChunkRange range : spec.getRangesList()) {
                long first = space.getFirstPosition(range.getStart());
                long last = space.getLastPosition(range.getEnd() - 1);
                boolean followsCursor =
                        Long.compareUnsigned(first, spec.getFrom().getPosition()) > 0;
                if (cancelled
                        || !reader.readRows(
                                followsCursor ? first : spec.getFrom().getPosition(),
                                followsCursor
                                        ? ByteString.EMPTY
                                        : spec.getFrom().getKey(),
                                Long.compareUnsigned(last, spec.getLastPosition()) < 0 ? last : spec.getLastPosition(),
                                (position, row) -> addRow(output, position, row))) {
                    break;
                }
            }
            if (result.getRowCount() > 0 && !cancelled) {
                finishSample();
                finishedFile = output.finishFile();
            }
        }
    }

    /** Exports the file, on the logic thread and after a successful task. Returns null if the file was damaged in memory. */
    public @Nullable BuiltTable publishResult() {
        if (result.getRowCount() == 0) {
            return result.build();
        }
        TableFile table = finishedFile.get();
        return table == null ? null : result.setTable(table).build();
    }

    private boolean addRow(TableOutput output, long position, Row row) throws IOException {
        ByteString key = row.getKey();
        if (RowAddress.isAscending(
                position, key, spec.getFrom().getPosition(), spec.getFrom().getKey())) {
            return true;
        } else if (cancelled
                || fileByteCount >= spec.getMaxFileBytes()
                || result.getStoredRowByteCount() >= MAX_COMPRESSION_RATIO * spec.getMaxFileBytes()) {
            result.setNext(RowCursor.newBuilder().setPosition(position).setKey(ByteString.copyFrom(key.toByteArray())));
            return false;
        }
        byte[] storeKey = Arrays.copyOf(keyPrefix, keyPrefix.length + Long.BYTES + key.size());
        key.copyTo(ByteBuffer.wrap(storeKey).position(keyPrefix.length).putLong(position));
        byte[] value = format.encodeValue(
                row.getValue(),
                row.hasChecksum() ? row.getChecksum() : RowChecksums.computeChecksum(position, key, row.getValue()));
        // The checksum is that of the row's first writer, and the output compares its file with these very bytes.
        if (format.computeFingerprint(storeKey, keyPrefix.length, ByteBuffer.wrap(value)) == RowFormat.DAMAGED) {
            throw new IOException("the row of position " + Positions.formatHex(position)
                    + " no longer matches its checksum; check this machine's memory");
        }
        fileByteCount += output.addRow(storeKey, value);
        if (space.getChunk(position) != sampleChunk) {
            finishSample();
            sampleChunk = space.getChunk(position);
        }
        ChunkSamples.updateSample(sample, storeKey, key.size(), value, spec.getMaxSampleEntryCount());
        result.setRowCount(result.getRowCount() + 1)
                .setByteCount(
                        result.getByteCount() + key.size() + row.getValue().size())
                .setStoredRowByteCount(
                        result.getStoredRowByteCount() + ChunkSamples.getRowBytes(key.size(), value.length));
        return true;
    }

    private void finishSample() {
        if (sampleChunk >= 0) {
            result.addSamplesBuilder()
                    .setChunk(sampleChunk)
                    .setSample(UnsafeByteOperations.unsafeWrap(sample.encode()));
            sample = new ByteSample();
        }
    }
}
