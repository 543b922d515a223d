package io.shardfence.transport;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardfence.config.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import org.junit.jupiter.api.Test;

class NodeSubjectTest extends PeerFixture {
    @Test
    void reloadAndStartRefuseACertificateThatPeersWouldRefuse() throws IOException {
        Credentials credentials = createCluster("cluster", true).getCredentials();
        NodeSecurity security = new NodeSecurity(credentials);
        Files.copy(
                credentials.getFile(Credentials.CLIENT_CERTIFICATE),
                credentials.getFile(Credentials.NODE_CERTIFICATE),
                REPLACE_EXISTING);
        Files.copy(
                credentials.getFile(Credentials.CLIENT_KEY),
                credentials.getFile(Credentials.NODE_KEY),
                REPLACE_EXISTING);

        String expectedMessage = "has the subject CN=shardfence-client, but must have exactly CN=shardfence-node";
        assertThatThrownBy(security::reloadCertificates).hasMessageContaining(expectedMessage);
        assertThatThrownBy(() -> new NodeSecurity(credentials)).hasMessageContaining(expectedMessage);
    }
}
