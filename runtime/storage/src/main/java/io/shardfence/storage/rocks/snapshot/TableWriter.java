package io.shardfence.storage.rocks.snapshot;

import io.shardfence.protocol.ExportedFile;
import io.shardfence.protocol.RowDigest;
import io.shardfence.protocol.TableChecksum;
import io.shardfence.protocol.env.TableExport;
import io.shardfence.protocol.wire.TableFile;
import io.shardfence.storage.sst.BlockCompression;
import io.shardfence.storage.sst.BlockOutput;
import io.shardfence.storage.sst.TableDecoder;
import io.shardfence.storage.sst.TableEncoder;
import io.shardfence.storage.sst.TableProperties;
import io.shardfence.storage.table.MemoryFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes one export into memory, and verifies it. */
public final class TableWriter implements ExportedFile, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(TableWriter.class);
    private static final SecureRandom ID_GENERATOR = new SecureRandom();
    private static final int READ_BYTES = 64 << 10;

    final MemoryFile file = new MemoryFile();

    private final FileChannel channel;
    private final BlockCompression compression;
    private final BlockOutput output;
    private final TableEncoder encoder;
    private final RowDigest addedRows = new RowDigest();
    private @Nullable TableProperties properties;

    TableWriter() throws IOException {
        try {
            channel = FileChannel.open(file.getPath(), StandardOpenOption.READ, StandardOpenOption.WRITE);
        } catch (IOException e) {
            file.close();
            throw e;
        }
        compression = new BlockCompression();
        output = new BlockOutput(channel, compression);
        encoder = new TableEncoder(output);
    }

    /** Loads the native libraries and the classes, and seeds the generators, for which a process's first exports would all wait. */
    public static void warmUp() throws IOException {
        try (TableWriter writer = new TableWriter()) {
            writer.addRow(new byte[1], ByteBuffer.allocate(TableEncoder.DATA_BLOCK_BYTES));
            writer.finish(0, null);
        }
    }

    static long createTableId() {
        return ID_GENERATOR.nextLong();
    }

    /** {@code value} must have an array. Returns the growth of the file. */
    long addRow(byte[] key, ByteBuffer value) throws IOException {
        long byteCount = output.getByteCount();
        int offset = value.arrayOffset() + value.position();
        addedRows.addRow(key, key.length, value.array(), offset, value.remaining());
        encoder.addRow(key, value.array(), offset, value.remaining());
        return output.getByteCount() - byteCount;
    }

    void addDeletion(byte[] key) throws IOException {
        addedRows.addDeletion(key, key.length);
        encoder.addDeletion(key);
    }

    TableExport finish(long rowByteCount, byte @Nullable [] nextKey) throws IOException {
        if (encoder.isEmpty()) {
            return TableExport.NO_ROWS;
        }
        properties = encoder.finishFile();
        TableFile table = verifyRows(addedRows);
        if (table == null) {
            LOG.warn("an export differs from the rows that were read, and is discarded; check this machine's memory");
            return TableExport.FAILED;
        }
        return new TableExport(table, rowByteCount, nextKey, false);
    }

    @Override
    public TableFile describeFile() {
        TableChecksum checksum = new TableChecksum();
        ByteBuffer buffer = ByteBuffer.allocate(READ_BYTES);
        try {
            while (channel.read(buffer.clear(), checksum.getByteCount()) > 0) {
                checksum.update(buffer.flip());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return checksum.toTableFile(createTableId());
    }

    @Override
    public @Nullable RowDigest digestRows() {
        try {
            return TableDecoder.digestEntries(channel, compression, Objects.requireNonNull(properties));
        } catch (IOException e) {
            LOG.warn("cannot decode an export: {}", e.toString());
            return null;
        }
    }

    @Override
    public void close() {
        compression.close();
        try (file) {
            channel.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
