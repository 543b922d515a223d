package io.shardfence.storage.segment;

import io.shardfence.storage.StorageException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One file of the log. Its name holds its number and a random salt, so one rename recycles a file. The writer thread
 * uses only the final fields.
 */
final class Segment {
    private static final Pattern FILE_NAME = Pattern.compile("([0-7][0-9a-f]{7})-([0-9a-f]{16})\\.log");

    final int number;
    final long salt;
    final Path path;

    /** The bytes that were assigned to records, written or not. */
    int byteCount;

    /** The bytes of the entries that a group still needs from this segment. */
    long liveByteCount;

    private @Nullable FileChannel readChannel;

    private Segment(int number, long salt, Path path) {
        this.number = number;
        this.salt = salt;
        this.path = path;
    }

    static Segment create(Path directory, int number) {
        long salt = ThreadLocalRandom.current().nextLong();
        String name = HexFormat.of().toHexDigits(number) + "-" + HexFormat.of().toHexDigits(salt) + ".log";
        return new Segment(number, salt, directory.resolve(name));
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

    LogRecord readRecord(long location, int size) {
        int offset = (int) location;
        ByteBuffer buffer = ByteBuffer.allocate(size);
        try {
            if (readChannel == null) {
                readChannel = FileChannel.open(path);
            }
            int byteCountRead = 0;
            while (buffer.hasRemaining() && byteCountRead >= 0) {
                byteCountRead = readChannel.read(buffer, (long) offset + buffer.position());
            }
        } catch (IOException e) {
            throw new StorageException("cannot read " + path, e);
        }
        LogRecord record = LogRecord.decode(buffer.flip(), 0, salt);
        if (record == null) {
            throw createChecksumError(offset);
        }
        return record;
    }

    StorageException createChecksumError(int offset) {
        return StorageException.forCorruption("checksum mismatch at offset " + offset + " of " + path);
    }

    void closeReadChannel() {
        try {
            if (readChannel != null) {
                readChannel.close();
            }
        } catch (IOException e) {
            throw new StorageException("cannot close " + path, e);
        }
    }
}
