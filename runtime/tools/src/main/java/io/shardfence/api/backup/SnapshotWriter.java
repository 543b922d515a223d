package io.shardfence.api.backup;

import io.shardfence.config.DurableFiles;
import io.shardfence.protocol.wire.Row;
import io.shardfence.routing.SnapshotSink.Header;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.zip.CRC32C;

/** Writes a snapshot under a temporary name, so that a file with the final name is always complete and durable. */
final class SnapshotWriter implements Closeable {
    /** Small enough to stay in the processor's cache, and to die young in the reader's heap. */
    private static final int TARGET_BLOCK_BYTES = 256 << 10;
    /** Syncing as the file grows overlaps the disk with the stream, which one sync at the end would not. */
    private static final long SYNC_INTERVAL_BYTES = 16 << 20;

    private final Path path;
    private final Path temporaryPath;
    private final FileChannel channel;
    private final CRC32C checksum = new CRC32C();
    private ByteBuffer rows = ByteBuffer.allocate(TARGET_BLOCK_BYTES);
    private Future<?> backgroundSync = CompletableFuture.completedFuture(null);
    private long syncedByteCount;
    private long rowCount;
    private long byteCount;

    /** The file is readable only by its owner. */
    SnapshotWriter(Path path) throws IOException {
        this.path = path;
        temporaryPath =
                Files.createTempFile(getDirectory(), "." + path.getFileName() + ".", SnapshotFormat.PARTIAL_SUFFIX);
        channel = FileChannel.open(temporaryPath, StandardOpenOption.WRITE);
    }

    void writeHeader(Header header) throws IOException {
        writeFully(ByteBuffer.allocate(SnapshotFormat.PREAMBLE_BYTES)
                .put(SnapshotFormat.MAGIC.duplicate())
                .putInt(SnapshotFormat.VERSION)
                .flip());
        writeBlock(SnapshotFormat.HEADER_BLOCK, ByteBuffer.wrap(SnapshotFormat.encodeHeader(header)));
    }

    void writeRows(List<Row> page) throws IOException {
        for (Row row : page) {
            int rowBytes = row.getKey().size() + row.getValue().size();
            if (rows.remaining() < SnapshotFormat.ROW_PREFIX_BYTES + rowBytes) {
                flushRows();
                if (rows.capacity() < SnapshotFormat.ROW_PREFIX_BYTES + rowBytes) {
                    rows = ByteBuffer.allocate(SnapshotFormat.MAX_ROWS_BYTES);
                }
            }
            rows.putShort((short) row.getKey().size()).putInt(row.getValue().size());
            row.getKey().copyTo(rows);
            row.getValue().copyTo(rows);
            rowCount++;
            byteCount += rowBytes;
        }
        if (byteCount - syncedByteCount >= SYNC_INTERVAL_BYTES && backgroundSync.isDone()) {
            startBackgroundSync();
        }
    }

    /** Ends the file, syncs it, and replaces any file with the final name. */
    SnapshotInfo commitFile(Header header) throws IOException {
        flushRows();
        writeBlock(SnapshotFormat.TRAILER_BLOCK, ByteBuffer.allocate(Long.BYTES).putLong(0, rowCount));
        awaitBackgroundSync();
        channel.force(true);
        Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
        DurableFiles.syncDirectory(getDirectory());
        return new SnapshotInfo(path, header, rowCount, byteCount, (int) checksum.getValue());
    }

    /** Deletes the file unless it was committed. */
    @Override
    public void close() throws IOException {
        channel.close();
        Files.deleteIfExists(temporaryPath);
    }

    private void startBackgroundSync() throws IOException {
        awaitBackgroundSync();
        syncedByteCount = byteCount;
        FutureTask<Void> sync = new FutureTask<>(() -> {
            channel.force(false);
            return null;
        });
        backgroundSync = sync;
        new Thread(sync, "shardfence-snapshot-sync").start();
    }

    /** The kernel reports a write error to one sync only, so no sync's result may be dropped. */
    private void awaitBackgroundSync() throws IOException {
        try {
            backgroundSync.get();
        } catch (ExecutionException e) {
            throw new IOException("cannot sync " + temporaryPath + ": " + e.getCause(), e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while syncing " + temporaryPath);
        }
    }

    private Path getDirectory() {
        return path.toAbsolutePath().resolveSibling(".");
    }

    private void flushRows() throws IOException {
        if (rows.position() > 0) {
            writeBlock(SnapshotFormat.ROWS_BLOCK, rows.flip());
            rows.clear();
        }
    }

    /** The checksum runs over all blocks so far, so it also detects a lost, repeated or reordered block. */
    private void writeBlock(byte type, ByteBuffer payload) throws IOException {
        ByteBuffer prefix = ByteBuffer.allocate(SnapshotFormat.BLOCK_PREFIX_BYTES)
                .put(type)
                .putInt(payload.remaining())
                .flip();
        checksum.update(prefix.duplicate());
        checksum.update(payload.duplicate());
        writeFully(prefix, payload, ByteBuffer.allocate(Integer.BYTES).putInt(0, (int) checksum.getValue()));
    }

    private void writeFully(ByteBuffer... buffers) throws IOException {
        while (buffers[buffers.length - 1].hasRemaining()) {
            channel.write(buffers);
        }
    }
}
