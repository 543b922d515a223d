package io.shardfence.api.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatNullPointerException;

import com.google.protobuf.ByteString;
import io.shardfence.api.local.Ports;
import io.shardfence.config.ClusterFile;
import io.shardfence.config.ClusterFileBuilder;
import io.shardfence.config.NodeEntry;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.OperationKind;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShardfenceClientTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    @Test
    void clientWhoseNodesAreSilentContactsTheCoordinatorThatWasAddedToItsFile(@TempDir Path directory)
            throws IOException {
        try (ServerSocket oldCoordinator = openListener();
                ServerSocket oldServer = openListener();
                ServerSocket newCoordinator = openListener()) {
            // The data client uses only peer ports, so nothing connects to ports 1 to 4.
            ClusterFileBuilder builder = new ClusterFileBuilder(directory.resolve("cluster.yaml")).setReplicaCount(1);
            builder.addNode(NodeEntry.Role.COORDINATOR, Ports.LOOPBACK_HOST, "", oldCoordinator.getLocalPort(), 1, 0);
            builder.addNode(NodeEntry.Role.SERVER, Ports.LOOPBACK_HOST, "", oldServer.getLocalPort(), 2, 3);
            builder.addNode(NodeEntry.Role.COORDINATOR, Ports.LOOPBACK_HOST, "", newCoordinator.getLocalPort(), 4, 0);
            ClusterFile file = builder.build().save();

            try (ShardfenceClient client = ShardfenceClient.connect(file.withoutNode("coordinator-2"), TIMEOUT)) {
                var unused = client.exists(new byte[1]);

                try (Socket connection = newCoordinator.accept()) {
                    assertThat(connection.isConnected()).isTrue();
                }
            }
        }
    }

    @Test
    void invalidArgumentFailsInTheCallingThread(@TempDir Path directory) throws IOException {
        try (ServerSocket coordinator = openListener();
                ServerSocket server = openListener()) {
            ClusterFileBuilder builder = new ClusterFileBuilder(directory.resolve("cluster.yaml")).setReplicaCount(1);
            builder.addNode(NodeEntry.Role.COORDINATOR, Ports.LOOPBACK_HOST, "", coordinator.getLocalPort(), 1, 0);
            builder.addNode(NodeEntry.Role.SERVER, Ports.LOOPBACK_HOST, "", server.getLocalPort(), 2, 3);

            try (ShardfenceClient client = ShardfenceClient.connect(builder.build(), TIMEOUT)) {
                assertThatNullPointerException().isThrownBy(() -> client.scanKeys(null, 1));
                assertThatNullPointerException()
                        .isThrownBy(() -> client.execute(null, ByteString.EMPTY, ByteString.EMPTY));
                assertThatIllegalArgumentException()
                        .isThrownBy(
                                () -> client.execute(OperationKind.UNRECOGNIZED, ByteString.EMPTY, ByteString.EMPTY));
                assertThatNullPointerException()
                        .isThrownBy(() -> client.sendAdminRequest(AdminRequest.getDefaultInstance(), null));
            }
        }
    }

    /** Under overload, stack traces took most of the I/O thread's time. */
    @Test
    void refusalCreatesNoStackTrace(@TempDir Path directory) throws IOException {
        try (ServerSocket coordinator = openListener();
                ServerSocket server = openListener()) {
            ClusterFileBuilder builder = new ClusterFileBuilder(directory.resolve("cluster.yaml")).setReplicaCount(1);
            builder.addNode(NodeEntry.Role.COORDINATOR, Ports.LOOPBACK_HOST, "", coordinator.getLocalPort(), 1, 0);
            builder.addNode(NodeEntry.Role.SERVER, Ports.LOOPBACK_HOST, "", server.getLocalPort(), 2, 3);

            try (ShardfenceClient client = ShardfenceClient.connect(builder.build(), TIMEOUT)) {
                Throwable failure = client.set(new byte[1 << 20], new byte[0])
                        .handle((result, thrown) -> thrown)
                        .join();

                assertThat(failure).isInstanceOf(CompletionException.class).hasMessageContaining("exceeds the limit");
                assertThat(failure.getCause()).isInstanceOf(ShardfenceException.class);
                assertThat(failure.getStackTrace()).isEmpty();
                assertThat(failure.getCause().getStackTrace()).isEmpty();
            }
        }
    }

    private static ServerSocket openListener() throws IOException {
        ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
        listener.setSoTimeout((int) TIMEOUT.toMillis());
        return listener;
    }
}
