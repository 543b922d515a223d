package io.shardfence.cli.support;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;

/** Serializes the processes that edit one cluster file. An edit replaces the file, so the lock is on another beside it. */
public final class ClusterFileLock implements AutoCloseable {
    private static final long POLL_INTERVAL_MS = 20;

    private final FileChannel channel;

    private ClusterFileLock(FileChannel channel) {
        this.channel = channel;
    }

    public static ClusterFileLock acquireLock(Path clusterFile, Duration timeout)
            throws IOException, InterruptedException {
        Path path = Path.of(clusterFile.toRealPath() + ".lock");
        long deadlineNs = System.nanoTime() + timeout.toNanos();
        FileChannel channel = FileChannel.open(path, CREATE, WRITE);
        try {
            while (channel.tryLock() == null) {
                if (System.nanoTime() - deadlineNs >= 0) {
                    throw new IOException("another `shardfence node` command holds " + path + "; nothing was changed");
                }
                Thread.sleep(POLL_INTERVAL_MS);
            }
            return new ClusterFileLock(channel);
        } catch (IOException | InterruptedException e) {
            channel.close();
            throw e;
        }
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
