package io.shardfence.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.client.DataResult;
import io.shardfence.config.NodeEntry;
import io.shardfence.protocol.wire.OperationKind;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class RespConnectionTest {
    /** As for a paused server, the kernel accepts the connection and nothing reads it. */
    @Test
    void writeToASilentRouterEndsUnknown() throws Exception {
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            String host = listener.getInetAddress().getHostAddress();
            NodeEntry server = new NodeEntry(
                    1, "server-1", NodeEntry.Role.SERVER, host, host, 1, 2, listener.getLocalPort(), "", "data", 64);
            RespConnection connection = new RespConnection(null, List.of(server), 30);
            CompletableFuture<DataResult> result = new CompletableFuture<>();
            try {
                connection.executeOperation(
                        OperationKind.OPERATION_KIND_SET,
                        ByteString.copyFromUtf8("key"),
                        ByteString.EMPTY,
                        result::complete);

                assertThat(result.get(60, TimeUnit.SECONDS).status()).isEqualTo(DataResult.Status.UNKNOWN);
            } finally {
                connection.close();
            }
        }
    }
}
