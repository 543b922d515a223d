package io.shardfence.api.backup;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;

/** Makes one process the only writer of a directory of snapshots. The kernel releases the lock of a killed process. */
final class DirectoryLock implements Closeable {
    /** No reader of snapshots opens a file with this suffix. Closing any descriptor of the file would release the lock. */
    private static final String FILE_NAME = ".lock" + SnapshotFormat.PARTIAL_SUFFIX;

    private final Path path;
    private final FileChannel channel;

    private DirectoryLock(Path path, FileChannel channel) {
        this.path = path;
        this.channel = channel;
    }

    /** Throws an {@link IllegalArgumentException} if {@code directory} has another writer. */
    static DirectoryLock lockDirectory(Path directory) throws IOException {
        Path path = directory.resolve(FILE_NAME);
        try {
            Files.createFile(path);
        } catch (FileAlreadyExistsException e) {
            // Its creator is running, or was killed.
        }
        FileChannel channel = null;
        try {
            Object fileKey = readFileKey(path);
            channel = FileChannel.open(path, StandardOpenOption.WRITE);
            // A lock on a file that its previous holder has deleted excludes nobody.
            if (channel.tryLock() != null && fileKey.equals(readFileKey(path))) {
                DirectoryLock lock = new DirectoryLock(path, channel);
                channel = null;
                return lock;
            }
        } catch (NoSuchFileException | OverlappingFileLockException e) {
            // The other writer has just ended, or is in this process.
        } finally {
            if (channel != null) {
                channel.close();
            }
        }
        throw new IllegalArgumentException("another backup is writing to " + directory + "; choose another directory");
    }

    @Override
    public void close() throws IOException {
        if (channel.isOpen()) {
            try (channel) {
                Files.deleteIfExists(path);
            }
        }
    }

    private static Object readFileKey(Path path) throws IOException {
        return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
    }
}
