package io.shardfence.storage.rocks.snapshot;

import io.shardfence.protocol.ExportedFile;
import io.shardfence.protocol.RowDigest;
import io.shardfence.protocol.TableChecksum;
import io.shardfence.protocol.env.TableExport;
import io.shardfence.protocol.wire.TableFile;
import io.shardfence.storage.table.MemoryFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import org.rocksdb.EnvOptions;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;
import org.rocksdb.SstFileWriter;
import org.slf4j.LoggerFactory;

/** Writes one export into memory. */
public final class TableWriter implements ExportedFile, AutoCloseable {
    private static final int BUFFER_BYTES = BulkScan.BUFFER_BYTES;
    private static final SecureRandom ID_GENERATOR = new SecureRandom();
    private static final ThreadLocal<ByteBuffer> KEY_BUFFER =
            ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(BUFFER_BYTES));
    private static final ThreadLocal<ByteBuffer> VALUE_BUFFER =
            ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(BUFFER_BYTES));

    final MemoryFile file = new MemoryFile();

    private final Options options;

    private final EnvOptions fileOptions = new EnvOptions();
    private final SstFileWriter writer;
    private final RowDigest readRows = new RowDigest();
    private final ByteBuffer keyBuffer = KEY_BUFFER.get();
    private final ByteBuffer valueBuffer = VALUE_BUFFER.get();
    /** The index of the last row of each data block. */
    private final BitSet blockEnds = new BitSet();

    private int rowCount;
    private boolean opened;
    private long fileByteCount;

    TableWriter(Options options) throws IOException {
        this.options = options;
        writer = new SstFileWriter(fileOptions, options);
    }

    /** Loads JNA and seeds the generator, for which a process's first exports would all wait. */
    public static void warmUp() throws IOException {
        new MemoryFile().close();
        var unused = new TableChecksum().toTableFile(ID_GENERATOR.nextLong());
    }

    /** Returns the growth of the file. */
    long addRow(byte[] key, ByteBuffer value) throws RocksDBException {
        openWriter();
        if (value.isDirect() && key.length <= BUFFER_BYTES) {
            readRows.addRow(keyBuffer.clear().put(key).flip(), value);
            writer.put(keyBuffer, value);
        } else {
            readRows.addRow(ByteBuffer.wrap(key), value);
            byte[] bytes = new byte[value.remaining()];
            value.get(bytes);
            writer.put(key, bytes);
        }
        return recordRow();
    }

    /** The file's verification sees only the rows. */
    void addDeletion(byte[] key) throws RocksDBException {
        openWriter();
        writer.delete(key);
    }

    static long createTableId() {
        return ID_GENERATOR.nextLong();
    }

    TableExport finish(long rowByteCount, byte @Nullable [] nextKey) throws RocksDBException {
        if (!opened) {
            return TableExport.NO_ROWS;
        }
        writer.finish();
        blockEnds.set(Math.max(0, rowCount - 1));
        TableFile table = verifyRows(readRows);
        if (table == null) {
            LoggerFactory.getLogger(TableWriter.class)
                    .warn(
                            "an export differs from the rows that were read, and is discarded; check this machine's memory");
            return TableExport.FAILED;
        }
        return new TableExport(table, rowByteCount, nextKey, false);
    }

    @Override
    public TableFile describeFile() {
        TableChecksum checksum = new TableChecksum();
        try (FileChannel channel = FileChannel.open(file.getPath())) {
            while (channel.read(valueBuffer.clear()) > 0) {
                checksum.update(valueBuffer.flip());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return checksum.toTableFile(ID_GENERATOR.nextLong());
    }

    @Override
    public @Nullable RowDigest digestRows() {
        try (SstFileReader reader = new SstFileReader(options);
                ReadOptions readOptions = new ReadOptions()) {
            reader.open(file.getPath().toString());
            try (SstFileReaderIterator iterator = reader.newIterator(readOptions)) {
                RowDigest digest = new RowDigest();
                int rowIndex = 0;
                for (iterator.seekToFirst(); iterator.isValid(); iterator.next()) {
                    if (blockEnds.get(rowIndex++) && !canSeekCurrentRow(iterator)) {
                        return null;
                    }
                    digestRow(iterator, digest);
                }
                iterator.status();
                return digest;
            }
        } catch (RocksDBException e) {
            return null;
        }
    }

    @Override
    public void close() {
        writer.close();
        fileOptions.close();
        file.close();
    }

    /** The file grows when a row begins a new block. */
    private long recordRow() throws RocksDBException {
        long growthBytes = writer.fileSize() - fileByteCount;
        if (growthBytes != 0 && rowCount > 0) {
            blockEnds.set(rowCount - 1);
        }
        fileByteCount += growthBytes;
        rowCount++;
        return growthBytes;
    }

    /** A sequential read does not use the keys of the index, so a wrong one would hide rows only from lookups. */
    private static boolean canSeekCurrentRow(SstFileReaderIterator iterator) {
        byte[] key = iterator.key();
        iterator.seek(key);
        return iterator.isValid() && Arrays.equals(iterator.key(), key);
    }

    /** Does nothing after the first row. */
    private void openWriter() {
        if (opened) {
            return;
        }
        opened = true;
        try {
            writer.open(file.getPath().toString());
        } catch (RocksDBException e) {
            throw new UncheckedIOException(new IOException(e.getMessage(), e));
        }
    }

    private void digestRow(SstFileReaderIterator iterator, RowDigest digest) {
        if (iterator.key(keyBuffer.clear()) <= BUFFER_BYTES && iterator.value(valueBuffer.clear()) <= BUFFER_BYTES) {
            digest.addRow(keyBuffer, valueBuffer);
        } else {
            digest.addRow(ByteBuffer.wrap(iterator.key()), ByteBuffer.wrap(iterator.value()));
        }
    }
}
