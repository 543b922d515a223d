package io.shardfence.config;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Comparator;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/** File operations whose result survives a power loss. */
public final class DurableFiles {
    private static final String DEVICE_ATTRIBUTE = "unix:dev";

    private DurableFiles() {}

    /** Writes {@code text} so that a reader sees either the old file or the whole new one. */
    public static void replaceFile(Path path, String text) {
        writeAndRename(path, text);
    }

    /** As {@link #replaceFile}, for a file that only its owner may read at any time. */
    static void replaceSecretFile(Path path, String text) {
        writeAndRename(path, text, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    }

    private static void writeAndRename(Path path, String text, FileAttribute<?>... attributes) {
        try {
            // A rename would replace a symbolic link instead of its target.
            Path target = Files.exists(path) ? path.toRealPath() : path.toAbsolutePath();
            Path directory = Objects.requireNonNull(target.getParent());
            createDirectories(directory);
            // With a shared name, one writer could rename the incomplete file of another.
            Path temporaryPath = directory.resolve(target.getFileName() + "."
                    + Long.toHexString(ThreadLocalRandom.current().nextLong()) + ".tmp");
            Files.createFile(temporaryPath, attributes);
            try {
                Files.writeString(temporaryPath, text, WRITE, SYNC);
                Files.move(temporaryPath, target, StandardCopyOption.ATOMIC_MOVE);
            } finally {
                Files.deleteIfExists(temporaryPath);
            }
            syncDirectory(directory);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write " + path + ": " + e, e);
        }
    }

    /**
     * Creates {@code directory} if needed, and makes its whole path durable. An existing directory is no exception: its
     * creator, such as {@code mkdir} or a killed process, may not have synced the parent.
     */
    public static void createDirectories(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            Files.createDirectories(directory);
        }
        Object device = Files.getAttribute(directory, DEVICE_ATTRIBUTE);
        for (Path ancestor = directory.toRealPath().getParent();
                ancestor != null && device.equals(Files.getAttribute(ancestor, DEVICE_ATTRIBUTE));
                ancestor = ancestor.getParent()) {
            if (Files.isReadable(ancestor)) {
                syncDirectory(ancestor);
            }
        }
    }

    /** Deletes {@code directory} with its contents, if it exists. A power loss may bring any of them back. */
    public static void deleteDirectory(Path directory) throws IOException {
        if (Files.isDirectory(directory)) {
            try (Stream<Path> paths = Files.walk(directory)) {
                for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                    Files.delete(path);
                }
            }
        }
    }

    public static void syncDirectory(Path directory) throws IOException {
        try (FileChannel channel = FileChannel.open(directory, READ)) {
            channel.force(true);
        }
    }
}
