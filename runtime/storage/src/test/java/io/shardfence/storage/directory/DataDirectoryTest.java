package io.shardfence.storage.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardfence.config.ClusterFile;
import io.shardfence.config.ClusterFileBuilder;
import io.shardfence.config.LogStoreKind;
import io.shardfence.config.NodeEntry;
import io.shardfence.storage.ClosableLogStore;
import io.shardfence.storage.TaskQueue;
import io.shardfence.storage.rocks.RocksLogStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
                .setLogStore(LogStoreKind.ROCKSDB)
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
    void refusesAnotherFormatVersion() throws IOException {
        Files.writeString(identityPath, Files.readString(identityPath).replace("format_version=2", "format_version=3"));
        assertThatThrownBy(() -> DataDirectory.open(file, node)).hasMessageContaining("has format_version 3");
    }

    @Test
    void upgradesFormatVersion1AndKeepsItsLogStoreKind() throws IOException {
        String identity = Files.readString(identityPath).replace("segmented", "rocksdb");
        Files.writeString(identityPath, identity.replace("format_version=2", "format_version=1"));
        DataDirectory.open(file, node).close();
        assertThat(Files.readString(identityPath))
                .isEqualTo(identity)
                .contains("format_version=2", "log_store=rocksdb");
    }

    @Test
    void refusesDataWithoutIdentity() throws IOException {
        Files.delete(identityPath);
        assertThatThrownBy(() -> DataDirectory.open(file, node)).hasMessageContaining("holds data but no identity");
    }

    @Test
    void isLockedAndKeepsItsLogStoreKind() throws IOException {
        Files.writeString(file.path(), Files.readString(file.save().path()).replace("rocksdb", "segmented"));
        try (DataDirectory data = DataDirectory.open(ClusterFile.load(file.path()), node);
                ClosableLogStore store = data.openLogStore(new TaskQueue())) {
            assertThat(store).isInstanceOf(RocksLogStore.class);
            assertThatThrownBy(() -> DataDirectory.open(file, node)).hasMessageContaining("already open");
        }
    }
}
