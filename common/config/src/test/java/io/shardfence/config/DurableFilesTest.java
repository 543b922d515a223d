package io.shardfence.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.jna.NativeLibrary;
import com.sun.jna.Platform;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DurableFilesTest {
    @TempDir
    private Path directory;

    @Test
    void fileBehindADescriptorIsNotReplaceable() throws IOException {
        Path file = Files.writeString(directory.toRealPath().resolve("feed"), "earlier rows");
        try (OutputStream unused = Files.newOutputStream(file, StandardOpenOption.APPEND);
                Stream<Path> descriptors = Files.list(Path.of("/dev/fd"))) {
            Path descriptor =
                    descriptors.filter(path -> isLinkTo(path, file)).findAny().orElseThrow();
            Path link = Files.createSymbolicLink(directory.resolve("stdout"), descriptor);

            for (Path path : List.of(descriptor, link)) {
                assertThatThrownBy(() -> DurableFiles.resolveReplaceableFile(path))
                        .hasMessageContaining(path + " names a file descriptor");
            }
        }
        Path link = Files.createSymbolicLink(directory.resolve("link"), Path.of("feed"));
        assertThat(DurableFiles.resolveReplaceableFile(link)).isEqualTo(file);
        assertThatThrownBy(() -> DurableFiles.resolveReplaceableFile(directory))
                .hasMessageContaining("is not a regular file");
    }

    private static boolean isLinkTo(Path link, Path target) {
        try {
            return Files.readSymbolicLink(link).equals(target);
        } catch (IOException e) {
            // Another thread has closed that descriptor.
            return false;
        }
    }

    @Test
    void entriesOfDirectoriesThatAnotherProcessCreatedAreSynced() throws IOException {
        Path root = directory.toRealPath();
        Path child = Files.createDirectories(root.resolve("parent/child"));
        Path recordingPath = root.resolve("calls.jfr");

        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            DurableFiles.createDirectories(child);
            recording.dump(recordingPath);
        }

        assertThat(RecordingFile.readAllEvents(recordingPath))
                .extracting(event -> event.getString("path"))
                .contains(root.toString(), root.resolve("parent").toString());
    }

    @Test
    void concurrentWritersNeverPublishAnIncompleteFile() throws Exception {
        Path path = directory.resolve("cluster.yaml");
        Callable<Void> writer = () -> {
            for (int index = 0; index < 25; index++) {
                DurableFiles.replaceFile(path, "complete");
                assertThat(path).hasContent("complete");
            }
            return null;
        };
        ExecutorService executor = Executors.newCachedThreadPool();
        try {
            for (Future<Void> result : executor.invokeAll(Collections.nCopies(4, writer))) {
                result.get();
            }
        } finally {
            executor.shutdown();
        }

        assertThat(directory.toFile().list()).containsExactly("cluster.yaml");
    }

    @Test
    void replacedFileKeepsItsOwnerGroupAndMode() throws IOException {
        Path path = Files.writeString(directory.resolve("cluster.yaml"), "old");
        Files.setAttribute(path, "unix:mode", 0460);
        if (Files.getAttribute(path, "unix:uid").equals(0)) {
            Files.setAttribute(path, "unix:uid", 1234);
            Files.setAttribute(path, "unix:gid", 5678);
        }
        Map<String, Object> expectedAttributes = Files.readAttributes(path, "unix:uid,gid,mode");

        DurableFiles.replaceFile(path, "new");
        assertThat(Files.readAttributes(path, "unix:uid,gid,mode")).isEqualTo(expectedAttributes);
        DurableFiles.replaceSecretFile(path, "secret");
        assertThat(Files.readAttributes(path, "unix:uid,gid,mode")).isEqualTo(expectedAttributes);
    }

    @Test
    void replacingASymbolicLinkUpdatesItsTarget() throws IOException {
        Path target = Files.writeString(directory.resolve("target.yaml"), "old");
        Path link = Files.createSymbolicLink(directory.resolve("link.yaml"), target);

        DurableFiles.replaceFile(link, "new");

        assertThat(target).hasContent("new");
        assertThat(link).isSymbolicLink();
    }

    @Test
    void replacedFileKeepsItsAcl() throws IOException {
        Path path = Files.writeString(directory.resolve("cluster.yaml"), "old");
        // user::rw-, user:65534:r--, group::---, mask::r--, other::---, in the kernel's encoding
        byte[] acl = HexFormat.of()
                .parseHex("02000000" + "01000600ffffffff" + "02000400feff0000" + "04000000ffffffff" + "10000400ffffffff"
                        + "20000000ffffffff");
        PosixAcls.writeAcl(path, acl);

        DurableFiles.replaceFile(path, "new");

        assertThat(PosixAcls.readAcl(path)).isEqualTo(acl);
        PosixAcls.writeAcl(path, new byte[0]);
        assertThat(PosixAcls.readAcl(path)).isEmpty();
    }

    /** Without root, every step runs as the same user. */
    @Test
    void formerOwnerAndGroupCanReadAFileThatAnotherUserReplaced() throws Exception {
        Path path = directory.resolve("cluster.yaml");
        Files.setAttribute(directory, "unix:mode", 0777);
        callAsUser(1001, 1001, () -> Files.writeString(path, "old"));
        // user::rw-, user:1002:r--, group::r--, mask::r--, other::---
        PosixAcls.writeAcl(
                path,
                HexFormat.of()
                        .parseHex("02000000" + "01000600ffffffff" + "02000400ea030000" + "04000400ffffffff"
                                + "10000400ffffffff" + "20000000ffffffff"));
        Callable<Boolean> isReadable = () -> {
            try {
                return !Files.readString(path).isEmpty();
            } catch (AccessDeniedException e) {
                return false;
            }
        };
        // Other users may be unable to read the class files.
        DurableFiles.replaceFile(path, "old");
        assertThat(new AclEntries(new byte[0], 0).encodeAcl()).isNotEmpty();
        boolean newGroupCouldRead = callAsUser(1003, 1002, isReadable);

        callAsUser(1002, 1002, Executors.callable(() -> DurableFiles.replaceFile(path, "new")));

        assertThat(path).hasContent("new");
        assertThat(callAsUser(1001, 1003, isReadable)).isTrue();
        assertThat(callAsUser(1003, 1001, isReadable)).isTrue();
        assertThat(callAsUser(1003, 1002, isReadable)).isEqualTo(newGroupCouldRead);
    }

    /** The file system ids apply only to the calling thread. */
    private static <T> T callAsUser(int uid, int gid, Callable<T> call) throws Exception {
        NativeLibrary libc = NativeLibrary.getInstance(Platform.C_LIBRARY_NAME);
        int previousGid = libc.getFunction("setfsgid").invokeInt(new Object[] {gid});
        int previousUid = libc.getFunction("setfsuid").invokeInt(new Object[] {uid});
        try {
            return call.call();
        } finally {
            libc.getFunction("setfsuid").invokeInt(new Object[] {previousUid});
            libc.getFunction("setfsgid").invokeInt(new Object[] {previousGid});
        }
    }
}
