package io.shardfence.storage.segment;

import io.shardfence.storage.StorageException;
import io.shardfence.storage.UnreadableBlockException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One file of the log. Its name holds its number and a random salt, so one rename recycles a file. The file begins with
 * two {@link CommitSlot}s, unless release 0.6.2 or an earlier one wrote it. An offset counts from the first record, unless it
 * is called a file offset. Other threads use only the final fields.
 */
final class Segment {
    static final int MAX_TRANSFER_BYTES = 256 << 10;

    private static final Pattern FILE_NAME = Pattern.compile("([0-7][0-9a-f]{7})-([0-9a-f]{16})(\\.v2)?\\.log");
    private static final String SUFFIX_WITH_SLOTS = ".v2.log";

    final int number;
    final long salt;
    final Path path;

    /** The file offset of the first record. */
    final int recordsOffset;

    /** The bytes that were assigned to records, written or not. */
    int byteCount;

    /** The bytes of the entries that a group still needs from this segment. */
    long liveByteCount;

    int liveEntryCount;

    /** The unfinished background tasks that read the file, which therefore may not be freed. */
    int readerCount;

    boolean summaryRequested;

    /** The slot that the first commit after a recovery overwrites. */
    int recoveredFreeSlotIndex;

    private Segment(int number, long salt, Path path) {
        this.number = number;
        this.salt = salt;
        this.path = path;
        recordsOffset = path.toString().endsWith(SUFFIX_WITH_SLOTS) ? CommitSlot.HEADER_BYTES : 0;
    }

    static Segment create(Path directory, int number) {
        long salt = ThreadLocalRandom.current().nextLong();
        return new Segment(number, salt, directory.resolve(formatName(number, salt) + SUFFIX_WITH_SLOTS));
    }

    private static String formatName(int number, long salt) {
        return HexFormat.of().toHexDigits(number) + "-" + HexFormat.of().toHexDigits(salt);
    }

    /** Returns null if {@code path} is not named like a segment. */
    static @Nullable Segment parsePath(Path path) {
        Matcher matcher = FILE_NAME.matcher(String.valueOf(path.getFileName()));
        return matcher.matches()
                ? new Segment(
                        HexFormat.fromHexDigits(matcher.group(1)),
                        HexFormat.fromHexDigitsToLong(matcher.group(2)),
                        path)
                : null;
    }

    /** A location orders all records of the log. It is never 0, because segment numbers begin at 1. */
    long getLocation(int offset) {
        return (long) number << 32 | offset;
    }

    static int getNumber(long location) {
        return (int) (location >>> 32);
    }

    boolean hasSlots() {
        return recordsOffset > 0;
    }

    Path getPathWithSlots() {
        return path.resolveSibling(formatName(number, salt) + SUFFIX_WITH_SLOTS);
    }

    Path getPathWithoutSlots() {
        return path.resolveSibling(formatName(number, salt) + ".log");
    }

    /** Returns the part of {@code file}, this segment's contents, that follows the slots. */
    ByteBuffer sliceRecords(ByteBuffer file) {
        int startOffset = Math.min(recordsOffset, file.limit());
        return file.slice(startOffset, file.limit() - startOffset);
    }

    Path getSummaryPath() {
        return path.resolveSibling(path.getFileName() + SegmentSummary.SUFFIX);
    }

    LogRecord readRecord(FileChannel channel, long location, int size) throws IOException {
        int offset = (int) location;
        ByteBuffer bytes = readBytes(channel, recordsOffset + offset, ByteBuffer.allocate(size));
        LogRecord record = LogRecord.decode(bytes, 0, salt);
        if (record == null) {
            throw createChecksumError(offset);
        }
        return record;
    }

    /** Returns the contents of a file, in {@code buffer} if they fit. */
    static ByteBuffer readFile(Path file, ByteBuffer buffer) throws IOException {
        try (FileChannel channel = FileChannel.open(file)) {
            int size = Math.toIntExact(channel.size());
            return readBytes(
                    channel,
                    0,
                    size > buffer.capacity()
                            ? ByteBuffer.allocate(size)
                            : buffer.clear().limit(size));
        }
    }

    /** Fills {@code buffer} from {@code offset} on, or as far as the file reaches. */
    ByteBuffer readRange(int offset, ByteBuffer buffer) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            return readBytes(channel, recordsOffset + offset, buffer);
        }
    }

    /** Fills a heap buffer in pieces, because the JDK keeps a direct buffer as large as a thread's largest read. */
    private static ByteBuffer readBytes(FileChannel channel, long offset, ByteBuffer buffer) throws IOException {
        int size = buffer.limit();
        int byteCountRead = 0;
        while (buffer.position() < size && byteCountRead >= 0) {
            buffer.limit(Math.min(size, buffer.position() + MAX_TRANSFER_BYTES));
            try {
                byteCountRead = channel.read(buffer, offset + buffer.position());
            } catch (ClosedChannelException e) {
                throw e;
            } catch (IOException e) {
                throw new UnreadableBlockException(offset + buffer.position(), e);
            }
        }
        return buffer.flip();
    }

    StorageException createChecksumError(int offset) {
        return StorageException.forCorruption(
                "checksum mismatch at offset " + (recordsOffset + offset) + " of " + path);
    }
}
