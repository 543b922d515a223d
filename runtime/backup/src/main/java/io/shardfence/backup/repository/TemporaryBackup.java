package io.shardfence.backup.repository;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.shardfence.protocol.wire.BackupLayer;
import io.shardfence.protocol.wire.BackupManifest;
import io.shardfence.protocol.wire.BackupPart;
import io.shardfence.protocol.wire.BackupRun;
import io.shardfence.protocol.wire.BlobReference;
import io.shardfence.protocol.wire.ChunkRange;
import io.shardfence.protocol.wire.PartSummary;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Rows in the format of a backup, which a command serves to the servers. All files share one unlinked file, so nothing remains after the
 * process has ended, even by SIGKILL. Thread-safe.
 */
public final class TemporaryBackup implements BlobReader.FileReader, Closeable {
    /** A table file takes only a small part of each run of an import, and reads the blocks at both ends in full. */
    private static final int BLOCK_BYTES = 64 << 10;

    public static final int FILE_BYTES = 8 << 20;

    private static final BlobCodec CODEC = new BlobCodec(ByteString.EMPTY);

    private final String id = UUID.randomUUID().toString();
    private final Path directory;
    private final FileChannel channel;
    private final AtomicLong endOffset = new AtomicLong();
    private final Map<String, Location> locations = new ConcurrentHashMap<>();
    private final BlobReader reader = BlobReader.createUnencrypted(this);

    private record Location(long offset, int length) {}

    public TemporaryBackup(Path directory) throws IOException {
        this.directory = directory;
        try {
            channel = FileChannel.open(
                    Files.createTempFile(directory, "shardfence-", ".rows"),
                    StandardOpenOption.READ,
                    StandardOpenOption.WRITE,
                    StandardOpenOption.DELETE_ON_CLOSE);
        } catch (IOException e) {
            throw createWriteFailure(e);
        }
    }

    public String getId() {
        return id;
    }

    public RunWriter createRun() {
        return new RunWriter(
                () -> new DataFile(createFile(), BLOCK_BYTES, UnaryOperator.identity(), Runnable::run),
                FILE_BYTES,
                this::writeFile);
    }

    /** Returns one run with the rows of {@code runs}, of which the first one with a key prevails. */
    public BackupRun mergeRuns(List<BackupRun> runs) throws IOException {
        RunWriter merged = createRun();
        BackupReader.visitRows(
                new MergeCursor(new RunCursor.Caches(new BlobCache(reader), new BlockCache()), runs, 0, -1),
                (position, row) -> {
                    merged.addRow(position, row);
                    return true;
                });
        return merged.finishRun();
    }

    /** Describes the rows of {@code chunks}. Of {@code runs}, the first one with a key prevails. */
    public PartSummary writePart(List<ChunkRange> chunks, List<BackupRun> runs) throws IOException {
        BackupPart part = BackupPart.newBuilder().addAllRuns(runs).build();
        return PartWriter.summarizePart(writeRecord(part), part)
                .addAllChunks(chunks)
                .build();
    }

    /** {@code parts} must cover all chunks. */
    public BackupManifest writeManifest(int chunkCount, List<PartSummary> parts) throws IOException {
        return BackupManifest.newBuilder()
                .setRepositoryId(id)
                .setChunkCount(chunkCount)
                .addLayers(
                        writeRecord(BackupLayer.newBuilder().addAllParts(parts).build()))
                .setTotalByteCount(endOffset.get())
                .build();
    }

    @Override
    public byte @Nullable [] readRange(String name, long offset, int maxBytes) throws IOException {
        Location location = locations.get(name);
        if (location == null || offset < 0) {
            return null;
        }
        ByteBuffer bytes = ByteBuffer.allocate((int) Math.max(0, Math.min(maxBytes, location.length() - offset)));
        while (bytes.hasRemaining()) {
            if (channel.read(bytes, location.offset() + offset + bytes.position()) < 0) {
                throw new EOFException("the temporary file in " + directory + " is truncated");
            }
        }
        return bytes.array();
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    private BlobReference writeRecord(MessageLite message) throws IOException {
        FileBuffer file = createFile();
        BlobReference reference = file.appendBlob(message);
        writeFile(file);
        return reference;
    }

    private static FileBuffer createFile() {
        return new FileBuffer(FileBuffer.createUniqueName("rows"), CODEC);
    }

    private void writeFile(FileBuffer file) throws IOException {
        int length = file.getContents().size();
        long offset = endOffset.getAndAdd(length);
        locations.put(file.getName(), new Location(offset, length));
        try {
            for (ByteBuffer bytes : file.getContents().asReadOnlyByteBufferList()) {
                while (bytes.hasRemaining()) {
                    offset += channel.write(bytes, offset);
                }
            }
        } catch (IOException e) {
            throw createWriteFailure(e);
        }
    }

    private IOException createWriteFailure(IOException cause) {
        return new IOException(
                "cannot write a temporary file in " + directory + ": " + cause + "; choose another --temp-directory",
                cause);
    }
}
