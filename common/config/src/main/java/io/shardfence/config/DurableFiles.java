package io.shardfence.config;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** File operations whose result survives a power loss. */
public final class DurableFiles {
    private static final String DEVICE_ATTRIBUTE = "unix:dev";
    private static final Pattern DESCRIPTOR_DIRECTORY = Pattern.compile("/proc/\\d+(/task/\\d+)?/fd");
    private static final FileAttribute<?> OWNER_ONLY =
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));

    private DurableFiles() {}

    /** Writes {@code text} so that a reader sees either the old file or the whole new one, which keeps the owner, group, mode and ACL. */
    public static void replaceFile(Path path, String text) {
        writeAndRename(path, text, false);
    }

    /** As {@link #replaceFile}, but only its owner may read a file that did not exist. */
    public static void replaceSecretFile(Path path, String text) {
        writeAndRename(path, text, true);
    }

    /** Gives {@code target} the ACL and the mode of {@code source} plus {@code addedPermissions}, and its owner and group, or else ACL entries for them. */
    public static void copyOwnerAndMode(Path source, Path target, Set<PosixFilePermission> addedPermissions)
            throws IOException {
        PosixFileAttributes attributes = Files.readAttributes(source, PosixFileAttributes.class);
        PosixFileAttributeView view =
                Files.getFileAttributeView(target, PosixFileAttributeView.class, LinkOption.NOFOLLOW_LINKS);
        Set<PosixFilePermission> permissions = new HashSet<>(attributes.permissions());
        permissions.addAll(addedPermissions);
        byte[] acl = PosixAcls.readAcl(source);
        // The target may have inherited its directory's default ACL.
        if (!Arrays.equals(acl, PosixAcls.readAcl(target))) {
            PosixAcls.writeAcl(target, acl);
        }
        // Some file systems have one fixed mode, and refuse every chmod.
        if (!view.readAttributes().permissions().equals(permissions)) {
            view.setPermissions(permissions);
        }
        try {
            view.setGroup(attributes.group());
            view.setOwner(attributes.owner());
        } catch (FileSystemException e) {
            // Only root may set another owner, or a group of which the caller is not a member.
            preserveAccess(source, target);
        }
    }

    /** Gives the owner and the group of {@code source} the access to {@code target} that they would have as its owner and group. */
    private static void preserveAccess(Path source, Path target) throws IOException {
        AclEntries entries = new AclEntries(PosixAcls.readAcl(target), (int) Files.getAttribute(target, "unix:mode"));
        int formerUid = (int) Files.getAttribute(source, "unix:uid");
        int formerGid = (int) Files.getAttribute(source, "unix:gid");
        int newGid = (int) Files.getAttribute(target, "unix:gid");
        if (formerUid != (int) Files.getAttribute(target, "unix:uid")) {
            entries.addFormerOwner(formerUid);
        }
        if (formerGid != newGid) {
            entries.changeGroup(formerGid, newGid);
        }
        PosixAcls.writeAclIfSupported(target, entries.encodeAcl());
    }

    /**
     * Returns the path that a rename must replace to give {@code path} new content, which for a symbolic link is its target.
     *
     * @throws IllegalArgumentException if {@code path} is no regular file, or names a file descriptor, as /dev/stdout does. The
     *     descriptor's owner may be appending to the file behind it, and a rename would discard that file's content.
     */
    public static Path resolveReplaceableFile(Path path) throws IOException {
        if (!Files.exists(path)) {
            if (Files.isSymbolicLink(path)) {
                throw new IllegalArgumentException(
                        "output " + path + " is a symbolic link to " + Files.readSymbolicLink(path)
                                + ", which does not exist; create that file, or remove the link");
            }
            return path.toAbsolutePath();
        }
        Path current = path.toAbsolutePath();
        while (Files.isSymbolicLink(current)) {
            Path directory = Objects.requireNonNull(current.getParent()).toRealPath();
            if (DESCRIPTOR_DIRECTORY.matcher(directory.toString()).matches()) {
                throw new IllegalArgumentException(
                        "output " + path + " names a file descriptor, but must name a regular file");
            }
            current = directory.resolve(Files.readSymbolicLink(current));
        }
        if (!Files.isRegularFile(current)) {
            throw new IllegalArgumentException("output " + path + " exists and is not a regular file");
        }
        return current.toRealPath();
    }

    private static void writeAndRename(Path path, String text, boolean secret) {
        try {
            // A rename would replace a symbolic link instead of its target.
            Path target = Files.exists(path) ? path.toRealPath() : path.toAbsolutePath();
            Path directory = Objects.requireNonNull(target.getParent());
            createDirectories(directory);
            // With a shared name, one writer could rename the incomplete file of another.
            Path temporaryPath = directory.resolve(target.getFileName() + "."
                    + Long.toHexString(ThreadLocalRandom.current().nextLong()) + ".tmp");
            boolean targetExists = Files.exists(target);
            FileAttribute<?>[] attributes =
                    secret || targetExists ? new FileAttribute<?>[] {OWNER_ONLY} : new FileAttribute<?>[0];
            FileChannel channel = FileChannel.open(temporaryPath, Set.of(CREATE_NEW, WRITE), attributes);
            try (channel) {
                if (targetExists) {
                    copyOwnerAndMode(target, temporaryPath, Set.of());
                }
                Channels.newOutputStream(channel).write(text.getBytes(StandardCharsets.UTF_8));
                channel.force(true);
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
