package io.shardfence.server.node;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardfence.config.ClusterFile;
import io.shardfence.config.ClusterFileBuilder;
import io.shardfence.config.Credentials;
import io.shardfence.config.CredentialsGenerator;
import io.shardfence.config.NodeEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeSubjectTest {
    @Test
    void reloadAndStartRefuseACertificateThatPeersWouldRefuse(@TempDir Path directory) throws IOException {
        ClusterFile file = new ClusterFileBuilder(directory.resolve("cluster.yaml"))
                .addNode(NodeEntry.Role.COORDINATOR, "127.0.0.1", "", 1, 2, 0)
                .addNode(NodeEntry.Role.SERVER, "127.0.0.1", "", 3, 4, 5)
                .setReplicaCount(1)
                .setCredentialsDirectory("credentials")
                .build();
        CredentialsGenerator.createCredentials(file);
        Credentials credentials = file.getCredentials();
        ListenerSecurity security = ListenerSecurity.load(file, file.nodes().get(0));
        Files.copy(
                credentials.getFile(Credentials.CLIENT_CERTIFICATE),
                credentials.getFile(Credentials.NODE_CERTIFICATE),
                REPLACE_EXISTING);
        Files.copy(
                credentials.getFile(Credentials.CLIENT_KEY),
                credentials.getFile(Credentials.NODE_KEY),
                REPLACE_EXISTING);

        String expectedMessage = "has the subject CN=shardfence-client, but must have exactly CN=shardfence-node";
        assertThatThrownBy(security::reloadFiles).hasMessageContaining(expectedMessage);
        assertThatThrownBy(() -> ListenerSecurity.load(file, file.nodes().get(0)))
                .hasMessageContaining(expectedMessage);
    }
}
