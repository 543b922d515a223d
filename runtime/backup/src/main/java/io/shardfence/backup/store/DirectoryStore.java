package io.shardfence.backup.store;

import com.google.protobuf.ByteString;
import io.shardfence.config.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A directory that all servers share. What it creates gets the root's mode, and its owner and group where the caller may set them. */
final class DirectoryStore implements ObjectStore {
    private static final String MODE_ATTRIBUTE = "unix:mode";
    private static final int DIRECTORY_MODE_MASK = 02777;
    private static final int FILE_MODE_MASK = 0666;
    private static final String TEMPORARY_PREFIX = ".";

    private final Path root;

    private interface Committer {
        void commitFile(Path temporaryPath, Path path) throws IOException;
    }

    DirectoryStore(Path root) {
        this.root = root;
    }

    @Override
    public void createRoot() throws IOException {
        if (Files.notExists(root)) {
            DurableFiles.createDirectories(root);
            Files.setPosixFilePermissions(root, PosixFilePermissions.fromString("rwx------"));
        } else if (!Files.readAttributes(root, BasicFileAttributes.class).isDirectory()) {
            throw new IllegalArgumentException(root + " is not a directory");
        }
    }

    @Override
    public void writeFile(String name, ByteString contents) throws IOException {
        writeAndCommit(
                name,
                contents,
                (temporaryPath, path) -> Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE));
    }

    @Override
    public void createFileIfAbsent(String name, ByteString contents) throws IOException {
        writeAndCommit(name, contents, (temporaryPath, path) -> {
            try {
                Files.createLink(path, temporaryPath);
            } catch (FileAlreadyExistsException e) {
                // The other writer's file stays.
            }
            Files.delete(temporaryPath);
        });
    }

    private void writeAndCommit(String name, ByteString contents, Committer committer) throws IOException {
        Path path = resolveName(name);
        Path directory = Objects.requireNonNull(path.getParent());
        createDirectory(directory);
        Path temporaryPath = Files.createTempFile(directory, TEMPORARY_PREFIX, ".tmp");
        try (FileChannel channel = FileChannel.open(temporaryPath, StandardOpenOption.WRITE)) {
            copyRootAccess(temporaryPath, FILE_MODE_MASK);
            contents.writeTo(Channels.newOutputStream(channel));
            channel.force(true);
            committer.commitFile(temporaryPath, path);
        } catch (IOException e) {
            Files.deleteIfExists(temporaryPath);
            throw new IOException("cannot write " + path + ": " + e, e);
        }
        DurableFiles.syncDirectory(directory);
    }

    @Override
    public byte @Nullable [] readRange(String name, long offset, int maxBytes) throws IOException {
        Path path = resolveName(name);
        try (FileChannel channel = FileChannel.open(path)) {
            ByteBuffer bytes = ByteBuffer.allocate((int) Math.max(0, Math.min(maxBytes, channel.size() - offset)));
            while (bytes.hasRemaining()) {
                if (channel.read(bytes, offset + bytes.position()) < 0) {
                    throw new IOException(path + " shrank while it was read");
                }
            }
            return bytes.array();
        } catch (NoSuchFileException e) {
            return null;
        }
    }

    @Override
    public NavigableMap<String, Long> listFilesWithPrefix(String namePrefix) throws IOException {
        String directory = namePrefix.substring(0, namePrefix.lastIndexOf('/'));
        NavigableMap<String, Long> sizes = new TreeMap<>();
        for (String child : Objects.requireNonNullElse(listChildren(directory), List.<String>of())) {
            String name = directory + "/" + child;
            if (!name.startsWith(namePrefix)) {
                continue;
            }
            try {
                BasicFileAttributes attributes = Files.readAttributes(resolveName(name), BasicFileAttributes.class);
                sizes.putAll(attributes.isDirectory() ? listFiles(name) : Map.of(name, attributes.size()));
            } catch (NoSuchFileException e) {
                // It was deleted after the listing.
            }
        }
        return sizes;
    }

    @Override
    public @Nullable List<String> listChildren(String directory) throws IOException {
        try {
            return listPaths(resolveName(directory)).stream()
                    .map(path -> path.getFileName().toString())
                    .filter(name -> !name.startsWith(TEMPORARY_PREFIX))
                    .sorted()
                    .toList();
        } catch (NoSuchFileException e) {
            return null;
        }
    }

    @Override
    public void deleteFile(String name) throws IOException {
        Path path = resolveName(name);
        if (Files.deleteIfExists(path)) {
            DurableFiles.syncDirectory(Objects.requireNonNull(path.getParent()));
        }
    }

    @Override
    public void deleteDirectory(String directory, Runnable onProgress) throws IOException {
        deleteTree(resolveName(directory), onProgress);
    }

    @Override
    public void close() {}

    private static void deleteTree(Path path, Runnable onProgress) throws IOException {
        try {
            if (Files.readAttributes(path, BasicFileAttributes.class, LinkOption.NOFOLLOW_LINKS)
                    .isDirectory()) {
                List<Path> children = listPaths(path);
                onProgress.run();
                for (Path child : children) {
                    deleteTree(child, onProgress);
                }
            }
            Files.delete(path);
        } catch (NoSuchFileException e) {
            // Another process has deleted it.
        } catch (DirectoryNotEmptyException e) {
            // A cancelled upload has written its last file, which the next prune deletes.
        }
        onProgress.run();
    }

    private static List<Path> listPaths(Path directory) throws IOException {
        try (Stream<Path> paths = Files.list(directory)) {
            return paths.toList();
        } catch (UncheckedIOException e) {
            throw new IOException("cannot list " + directory + ": " + e.getCause(), e);
        }
    }

    private void createDirectory(Path directory) throws IOException {
        if (directory.equals(root) || Files.isDirectory(directory)) {
            return;
        }
        Path parent = Objects.requireNonNull(directory.getParent());
        createDirectory(parent);
        try {
            copyRootAccess(Files.createDirectory(directory), DIRECTORY_MODE_MASK);
        } catch (FileAlreadyExistsException e) {
            // Another server has just created it.
        }
        DurableFiles.syncDirectory(parent);
    }

    private void copyRootAccess(Path path, int mask) throws IOException {
        try {
            for (String attribute : List.of("unix:gid", "unix:uid")) {
                Object id = Files.getAttribute(root, attribute);
                if (!id.equals(Files.getAttribute(path, attribute))) {
                    Files.setAttribute(path, attribute, id, LinkOption.NOFOLLOW_LINKS);
                }
            }
        } catch (FileSystemException e) {
            // Only the superuser may set another owner. Any other caller has access by the mode, as the owner then has.
        }
        int mode = (int) Files.getAttribute(root, MODE_ATTRIBUTE) & mask;
        if (((int) Files.getAttribute(path, MODE_ATTRIBUTE) & mask) != mode) {
            Files.setAttribute(path, MODE_ATTRIBUTE, mode);
        }
    }

    private Path resolveName(String name) throws IOException {
        Path path = root.resolve(name).normalize();
        if (!path.startsWith(root)) {
            throw new IOException("file name " + name + " leads out of " + root);
        }
        return path;
    }
}
