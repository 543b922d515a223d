package io.shardfence.api.backup;

import io.shardfence.api.backup.SnapshotReader.RowConsumer;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.jspecify.annotations.Nullable;

/** A file of JSON Lines that is opened once, so that replacing it changes nothing. A read that differs from the first fails as {@code retryable}. */
public final class RowFile implements RowSource, Closeable {
    private final Path path;
    private final FileChannel channel;
    private final long byteCount;
    private final FileTime modificationTime;
    private @Nullable Long firstChecksum;

    public RowFile(Path path) throws IOException {
        this.path = path;
        channel = FileChannel.open(path);
        byteCount = channel.size();
        modificationTime = Files.getLastModifiedTime(path);
    }

    public Path getPath() {
        return path;
    }

    public long getByteCount() {
        return byteCount;
    }

    /**
     * Returns consecutive slices of at least {@code sliceBytes} that end with a line, and that any thread can read. The line numbers in their
     * errors are wrong. A slice also fails if it ends within a row that spans lines, or if the file is not in UTF-8.
     */
    public List<RowSource> splitAtLines(long sliceBytes) throws IOException {
        List<RowSource> slices = new ArrayList<>();
        for (long start = 0; start < byteCount; ) {
            long sliceStart = start;
            long end = findLineEnd(Math.min(byteCount, start + sliceBytes));
            slices.add(consumer -> RowLineScanner.readRows(path, openRange(sliceStart, end), consumer));
            start = end;
        }
        return slices;
    }

    /** Throws {@code retryable} if the file was modified since it was opened. */
    public void requireUnmodified() throws IOException {
        if (channel.size() != byteCount || !Files.getLastModifiedTime(path).equals(modificationTime)) {
            throw Failures.createRetryable(path + " changed while it was read; no row was written");
        }
    }

    private long findLineEnd(long offset) throws IOException {
        InputStream input = new BufferedInputStream(openRange(offset, byteCount));
        long end = offset;
        for (int next = 0; next != '\n' && next >= 0 && end < byteCount; end++) {
            next = input.read();
        }
        return end;
    }

    private InputStream openRange(long start, long end) {
        return new InputStream() {
            private long offset = start;

            @Override
            public int read() throws IOException {
                byte[] bytes = new byte[1];
                return read(bytes, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(bytes[0]);
            }

            @Override
            public int read(byte[] bytes, int index, int length) throws IOException {
                int count = offset == end
                        ? -1
                        : channel.read(ByteBuffer.wrap(bytes, index, (int) Math.min(length, end - offset)), offset);
                offset += Math.max(0, count);
                return count;
            }
        };
    }

    @Override
    public void readRows(RowConsumer consumer) throws IOException, InterruptedException {
        if (firstChecksum == null) {
            firstChecksum = readWithChecksum(consumer);
            return;
        }
        String problem = path + " changed after it was checked, and some of its rows may have been written";
        try {
            if (readWithChecksum(consumer) != firstChecksum) {
                throw Failures.createRetryable(problem);
            }
        } catch (IllegalArgumentException e) {
            throw Failures.createRetryable(problem + ": " + e.getMessage());
        }
    }

    private long readWithChecksum(RowConsumer consumer) throws IOException, InterruptedException {
        CRC32C checksum = new CRC32C();
        RowLineReader.readRows(
                path, new CheckedInputStream(Channels.newInputStream(channel.position(0)), checksum), consumer);
        return checksum.getValue();
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
