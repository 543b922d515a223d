package io.shardfence.api.backup;

import io.shardfence.api.backup.SnapshotReader.RowConsumer;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.jspecify.annotations.Nullable;

/** A file of JSON Lines that is opened once, so that replacing it changes nothing. A read that differs from the first fails as {@code retryable}. */
public final class RowFile implements RowSource, Closeable {
    private final Path path;
    private final FileChannel channel;
    private @Nullable Long firstChecksum;

    public RowFile(Path path) throws IOException {
        this.path = path;
        channel = FileChannel.open(path);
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
