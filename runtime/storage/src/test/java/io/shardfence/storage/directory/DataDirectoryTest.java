package io.shardfence.storage.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardfence.config.ClusterFile;
import io.shardfence.config.ClusterFileBuilder;
import io.shardfence.config.NodeEntry;
import io.shardfence.protocol.wire.ClusterHistory;
import io.shardfence.storage.TaskQueue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DataDirectoryTest {
    private ClusterFileBuilder builder;
    private ClusterFile file;
    private NodeEntry node;
    private Path identityPath;

    @BeforeEach
    void createDataDirectory(@TempDir Path directory) {
        builder = new ClusterFileBuilder(directory.resolve("cluster.yaml"))
                .addNode(NodeEntry.Role.COORDINATOR, "127.0.0.1", "", 1, 2, 0)
                .addNode(NodeEntry.Role.SERVER, "127.0.0.1", "", 3, 4, 5)
                .setReplicaCount(1);
        file = builder.build();
        node = file.getNode("server-1");
        identityPath = file.getDataDirectory(node).resolve(DataDirectory.IDENTITY_FILE);
        try (DataDirectory data = DataDirectory.open(file, node)) {
            data.openLogStore(new TaskQueue()).close();
        }
    }

    @Test
    void onlyTheOwnerCanReadANewDirectory() throws IOException {
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file.getDataDirectory(node))))
                .isEqualTo("rwx------");
    }

    @Test
    void openingSyncsEveryFileThatAnOperatorMayHaveCopied(@TempDir Path scratchDirectory) throws IOException {
        Path path = file.getDataDirectory(node);
        Path table =
                Files.createFile(Files.createDirectory(path.resolve("state")).resolve("000007.sst"));
        Path segment = Files.createFile(path.resolve("log").resolve("copied.log"));
        Path recordingPath = scratchDirectory.resolve("calls.jfr");

        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            DataDirectory.open(file, node).close();
            recording.dump(recordingPath);
        }

        assertThat(RecordingFile.readAllEvents(recordingPath))
                .extracting(event -> Path.of(event.getString("path")))
                .contains(identityPath, table, table.getParent(), segment, segment.getParent(), path)
                .doesNotContain(path.resolve("lock"));
    }

    @Test
    void refusesAnotherCluster() {
        assertThatThrownBy(() -> DataDirectory.open(builder.build(), node))
                .hasMessageContaining("has cluster_id " + file.clusterId());
    }

    @Test
    void refusesAnotherNode() throws IOException {
        NodeEntry coordinator = file.getNode("coordinator-1");
        Files.move(file.getDataDirectory(node), file.getDataDirectory(coordinator));
        assertThatThrownBy(() -> DataDirectory.open(file, coordinator))
                .hasMessageContaining("has node_name server-1, but this node expects coordinator-1");
    }

    @Test
    void theHistoryOutlivesARestartAndAChangeOfFormat() {
        ClusterHistory history = ClusterHistory.newBuilder()
                .setId(-2)
                .setParentId(1)
                .addRecoveredAncestorIds(-2)
                .addRecoveredAncestorIds(3)
                .addRestoredAncestorIds(4)
                .addFounderDiskIds(5)
                .setWindowId(7)
                .build();
        try (DataDirectory data = DataDirectory.open(file, node)) {
            assertThat(data.loadHistory().getId()).isZero();
            data.saveHistory(history);
            data.setFormat(DirectoryFormat.CURRENT);
        }
        try (DataDirectory data = DataDirectory.open(file, node)) {
            assertThat(data.loadHistory()).isEqualTo(history);
        }
    }

    @Test
    void refusesAnotherFormatVersion() throws IOException {
        Files.writeString(
                identityPath,
                removeChecksum(Files.readString(identityPath)).replace("format_version=8", "format_version=99"));
        assertThatThrownBy(() -> DataDirectory.open(file, node)).hasMessageContaining("has format_version 99");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7})
    void anOlderFormatNeedsMigrationUntilItIsFinished(int version) throws IOException {
        String identity = Files.readString(identityPath);
        Files.writeString(
                identityPath, removeChecksum(identity).replace("format_version=8", "format_version=" + version));
        try (DataDirectory data = DataDirectory.open(file, node)) {
            assertThat(data.needsMigration()).isTrue();
            data.setFormat(DirectoryFormat.MIGRATING_TO_3);
        }
        assertThat(Files.readString(identityPath)).contains("format_version=3-migrating\n");
        try (DataDirectory data = DataDirectory.open(file, node)) {
            assertThat(data.needsMigration()).isTrue();
            data.setFormat(DirectoryFormat.CURRENT);
            assertThat(data.needsMigration()).isFalse();
        }
        assertThat(Files.readString(identityPath)).isEqualTo(identity);
    }

    @Test
    void refusesDataWithoutIdentity() throws IOException {
        Files.delete(identityPath);
        Files.delete(identityPath.resolveSibling(IdentityFiles.COPY_FILE));
        assertThatThrownBy(() -> DataDirectory.open(file, node)).hasMessageContaining("holds data but no identity");
    }

    @Test
    void everyFlippedBitAndEveryTruncationOfEitherIdentityFileIsRepaired() throws IOException {
        ClusterHistory history = saveHistory(0x1234);
        byte[] bytes = Files.readAllBytes(identityPath);
        for (Path path : List.of(identityPath, identityPath.resolveSibling(IdentityFiles.COPY_FILE))) {
            for (int offset = 0; offset < bytes.length; offset += path.equals(identityPath) ? 1 : 50) {
                byte[] flipped = bytes.clone();
                flipped[offset] ^= (byte) (offset % 2 == 0 ? 1 : 1 << (offset % Byte.SIZE));
                for (byte[] damaged : List.of(flipped, Arrays.copyOf(bytes, offset))) {
                    Files.write(path, damaged);
                    try (DataDirectory data = DataDirectory.open(file, node)) {
                        assertThat(data.loadHistory()).isEqualTo(history);
                    }
                    assertThat(path).hasBinaryContent(bytes);
                }
            }
        }
    }

    @Test
    void damageOfBothIdentityFilesNamesThem() throws IOException {
        saveHistory(0x1234);
        for (Path path : List.of(identityPath, identityPath.resolveSibling(IdentityFiles.COPY_FILE))) {
            Files.writeString(path, Files.readString(path).replace("0001234", "0001235"));
        }

        assertThatThrownBy(() -> DataDirectory.open(file, node))
                .hasMessageContaining(identityPath + " is damaged, and identity.copy");
    }

    /** Release 0.7.0 knows neither the checksum nor the copy. */
    @Test
    void identityThatARollbackWroteReplacesTheCopy() throws IOException {
        saveHistory(0x1234);
        Files.writeString(
                identityPath, removeChecksum(Files.readString(identityPath)).replace("0001234", "0005678"));
        DataDirectory.open(file, node).close();
        Files.delete(identityPath);

        try (DataDirectory data = DataDirectory.open(file, node)) {
            assertThat(data.loadHistory().getId()).isEqualTo(0x5678);
        }
    }

    private ClusterHistory saveHistory(long id) {
        ClusterHistory history = ClusterHistory.newBuilder().setId(id).build();
        try (DataDirectory data = DataDirectory.open(file, node)) {
            data.saveHistory(history);
        }
        return history;
    }

    private static String removeChecksum(String identity) {
        return identity.replaceFirst("checksum=.*\n", "");
    }

    @Test
    void isLocked() {
        try (DataDirectory data = DataDirectory.open(file, node)) {
            assertThat(data.needsMigration()).isFalse();
            assertThatThrownBy(() -> DataDirectory.open(file, node)).hasMessageContaining("already open");
        }
    }
}
