package io.shardfence.cli.support;

import static java.nio.file.StandardOpenOption.WRITE;

import io.shardfence.config.DurableFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;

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
        Path directory = Objects.requireNonNull(path.getParent());
        if (!Files.isWritable(directory)) {
            throw new IOException(
                    "this command replaces " + clusterFile + ", but may not write to its directory " + directory
                            + "; run it as the owner of that directory, or on a copy of the file and the credentials");
        }
        long deadlineNs = System.nanoTime() + timeout.toNanos();
        try {
            DurableFiles.copyOwnerAndMode(clusterFile, Files.createFile(path), Set.of(PosixFilePermission.OWNER_WRITE));
        } catch (FileAlreadyExistsException e) {
            // An earlier command has created it.
        }
        FileChannel channel = FileChannel.open(path, WRITE);
        try {
            while (channel.tryLock() == null) {
                if (System.nanoTime() - deadlineNs >= 0) {
                    throw new IOException("another `shardfence node` command still holds " + path + " after "
                            + timeout.toMillis() + " ms; nothing was changed");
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
