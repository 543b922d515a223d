package io.shardfence.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HexFormat;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DurableFilesTest {
    @TempDir
    private Path directory;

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
}
