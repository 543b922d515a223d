package io.shardfence.api.backup;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.wire.ChunkRange;
import io.shardfence.routing.SnapshotSink.Header;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UTFDataFormatException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.zip.CRC32C;

/** Reads a snapshot file one block at a time. A row is passed on only after its block's checksum has matched. */
public final class SnapshotReader {
    private static final Comparator<ByteString> KEY_ORDER = ByteString.unsignedLexicographicalComparator();

    private final Path path;
    private final FileChannel channel;
    private final CRC32C checksum = new CRC32C();
    private String subject;
    private byte blockType;
    private long rowCount;
    private long byteCount;
    private int rangeIndex;
    private long previousPosition;
    private ByteString previousKey = ByteString.EMPTY;

    /** Receives the rows in order of position, then key. */
    public interface RowConsumer {
        void acceptRow(ByteString key, ByteString value) throws InterruptedException;
    }

    private SnapshotReader(Path path, FileChannel channel) {
        this.path = path;
        this.channel = channel;
        this.subject = "file " + path.getFileName();
    }

    /** Reads and checks the whole file, and throws if it is truncated or corrupt. */
    public static SnapshotInfo readSnapshot(Path path, RowConsumer consumer) throws IOException, InterruptedException {
        try (FileChannel channel = FileChannel.open(path)) {
            SnapshotReader reader = new SnapshotReader(path, channel);
            return reader.readRows(reader.readHeader(), consumer);
        }
    }

    /** Reads a file again. Each block's checksum also covers the header, so no row of a file that has replaced it is passed on. */
    public static void readVerifiedSnapshot(SnapshotInfo expected, RowConsumer consumer)
            throws IOException, InterruptedException {
        try (FileChannel channel = FileChannel.open(expected.path())) {
            SnapshotReader reader = new SnapshotReader(expected.path(), channel);
            Header header = reader.readHeader();
            if (!header.equals(expected.header())
                    || !reader.readRows(header, consumer).equals(expected)) {
                throw Failures.createRejected(expected.path() + " changed after it was verified");
            }
        }
    }

    /** Returns whether {@code path} is meant as a finished snapshot, by its name or by its first bytes. */
    static boolean isSnapshot(Path path) throws IOException {
        String name = path.getFileName().toString();
        if (!Files.isRegularFile(path) || name.endsWith(SnapshotFormat.PARTIAL_SUFFIX)) {
            return false;
        }
        try (InputStream input = Files.newInputStream(path)) {
            // On a foreign file system, macOS stores the attributes of NAME in the file ._NAME.
            return (name.endsWith(SnapshotFormat.FILE_SUFFIX) && !name.startsWith("._"))
                    || ByteBuffer.wrap(input.readNBytes(SnapshotFormat.MAGIC.remaining()))
                            .equals(SnapshotFormat.MAGIC);
        }
    }

    private SnapshotInfo readRows(Header header, RowConsumer consumer) throws IOException, InterruptedException {
        subject = "shard " + header.shard() + " (" + path.getFileName() + ")";
        ChunkSpace space = new ChunkSpace(header.chunkCount());
        ByteBuffer payload = readBlock(SnapshotFormat.MAX_ROWS_BYTES);
        for (; blockType == SnapshotFormat.ROWS_BLOCK; payload = readBlock(SnapshotFormat.MAX_ROWS_BYTES)) {
            while (payload.hasRemaining()) {
                readRow(payload, space, header.chunks(), consumer);
            }
        }
        requireValid(
                blockType == SnapshotFormat.TRAILER_BLOCK
                        && payload.remaining() == Long.BYTES
                        && payload.getLong() == rowCount,
                "the trailer does not match the rows");
        requireValid(channel.position() == channel.size(), "bytes follow the trailer");
        return new SnapshotInfo(path, header, rowCount, byteCount, (int) checksum.getValue());
    }

    private Header readHeader() throws IOException {
        ByteBuffer preamble = readBytes(SnapshotFormat.PREAMBLE_BYTES);
        int magicBytes = SnapshotFormat.MAGIC.remaining();
        requireValid(
                preamble.slice(0, magicBytes).equals(SnapshotFormat.MAGIC), "it does not begin as a snapshot does");
        int version = preamble.getInt(magicBytes);
        if (version < SnapshotFormat.FIRST_VERSION || version > SnapshotFormat.VERSION) {
            throw new CorruptSnapshotException(subject + " has format version " + version + ", but this build reads "
                    + SnapshotFormat.FIRST_VERSION + " to " + SnapshotFormat.VERSION);
        }
        ByteBuffer payload = readBlock(SnapshotFormat.MAX_HEADER_BYTES);
        try {
            Header header = SnapshotFormat.decodeHeader(payload, version);
            requireValid(blockType == SnapshotFormat.HEADER_BLOCK && isValid(header), "the header is invalid");
            return header;
        } catch (EOFException | UTFDataFormatException e) {
            throw createCorruption("the header is malformed");
        }
    }

    private static boolean isValid(Header header) {
        int previousEnd = 0;
        for (ChunkRange range : header.chunks()) {
            if (range.getStart() < previousEnd || range.getEnd() <= range.getStart()) {
                return false;
            }
            previousEnd = range.getEnd();
        }
        return header.chunkCount() >= Math.max(1, previousEnd)
                && header.chunkCount() <= Limits.MAX_CHUNK_COUNT
                && header.shard() >= 0
                && header.shard() < header.shardCount()
                && header.shardCount() <= Limits.MAX_SHARD_COUNT
                && !header.stopIds().isEmpty();
    }

    private void readRow(ByteBuffer payload, ChunkSpace space, List<ChunkRange> chunks, RowConsumer consumer)
            throws IOException, InterruptedException {
        requireValid(payload.remaining() >= SnapshotFormat.ROW_PREFIX_BYTES, "a row is incomplete");
        int keyBytes = Short.toUnsignedInt(payload.getShort());
        int valueBytes = payload.getInt();
        ByteString key = sliceBytes(payload, keyBytes, Limits.MAX_KEY_BYTES);
        ByteString value = sliceBytes(payload, valueBytes, Limits.MAX_VALUE_BYTES);
        long position = Positions.hashKey(key);
        int order = position == previousPosition
                ? KEY_ORDER.compare(key, previousKey)
                : Long.compareUnsigned(position, previousPosition);
        requireValid(rowCount == 0 || order > 0, "the rows are repeated or out of order");
        int chunk = space.getChunk(position);
        while (rangeIndex < chunks.size() && chunks.get(rangeIndex).getEnd() <= chunk) {
            rangeIndex++;
        }
        requireValid(
                rangeIndex < chunks.size() && chunks.get(rangeIndex).getStart() <= chunk,
                "a row lies outside the shard's chunks");
        previousPosition = position;
        previousKey = key;
        rowCount++;
        byteCount += keyBytes + valueBytes;
        consumer.acceptRow(key, value);
    }

    private ByteString sliceBytes(ByteBuffer payload, int length, int maxLength) throws IOException {
        requireValid(length >= 0 && length <= Math.min(maxLength, payload.remaining()), "a row has an invalid length");
        int offset = payload.arrayOffset() + payload.position();
        payload.position(payload.position() + length);
        return UnsafeByteOperations.unsafeWrap(payload.array(), offset, length);
    }

    /** Returns the payload in a new array, because consumers may keep slices of it. */
    private ByteBuffer readBlock(int maxPayloadBytes) throws IOException {
        ByteBuffer prefix = readBytes(SnapshotFormat.BLOCK_PREFIX_BYTES);
        blockType = prefix.get(0);
        int length = prefix.getInt(1);
        requireValid(length >= 0 && length <= maxPayloadBytes, "a block has an invalid length");
        ByteBuffer payload = readBytes(length);
        checksum.update(prefix);
        checksum.update(payload.duplicate());
        requireValid(readBytes(Integer.BYTES).getInt() == (int) checksum.getValue(), "a checksum does not match");
        return payload;
    }

    private ByteBuffer readBytes(int count) throws IOException {
        if (count <= channel.size() - channel.position()) {
            ByteBuffer bytes = ByteBuffer.allocate(count);
            while (bytes.hasRemaining() && channel.read(bytes) >= 0) {}
            if (!bytes.hasRemaining()) {
                return bytes.flip();
            }
        }
        throw new CorruptSnapshotException(subject + " is truncated: it ends after " + channel.size() + " bytes");
    }

    private void requireValid(boolean condition, String problem) throws IOException {
        if (!condition) {
            throw createCorruption(problem);
        }
    }

    private CorruptSnapshotException createCorruption(String problem) throws IOException {
        return new CorruptSnapshotException(subject + " is corrupt before byte " + channel.position() + ": " + problem);
    }
}
