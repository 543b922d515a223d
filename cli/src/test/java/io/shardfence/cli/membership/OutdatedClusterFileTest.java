package io.shardfence.cli.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import com.sun.net.httpserver.HttpServer;
import io.shardfence.cli.fixture.Cli;
import io.shardfence.cli.fixture.CliResult;
import io.shardfence.cli.support.ExitCodes;
import io.shardfence.config.ClusterFile;
import io.shardfence.config.ClusterFileBuilder;
import io.shardfence.config.NodeEntry;
import io.shardfence.httpapi.Json;
import io.shardfence.protocol.wire.NodeReply;
import io.shardfence.protocol.wire.RecoverReply;
import io.shardfence.protocol.wire.WaitingGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The caller's cluster file lacks a server that was added later. Each node is an HTTP server with fixed replies. */
class OutdatedClusterFileTest {
    private final List<HttpServer> nodes = new ArrayList<>();

    @TempDir
    Path directory;

    @AfterEach
    void stopNodes() {
        nodes.forEach(node -> node.stop(0));
    }

    @Test
    void trustDisksReachesAWaitingServerThatOnlyTheTopologyLists() throws IOException {
        ClusterFileBuilder builder = new ClusterFileBuilder(directory.resolve("cluster.yaml")).setReplicaCount(1);
        addNode(builder, NodeEntry.Role.COORDINATOR);
        addNode(builder, NodeEntry.Role.SERVER);
        addNode(builder, NodeEntry.Role.SERVER);
        ClusterFile currentFile = builder.setShardCount(1).build();
        WaitingGroup waitingGroup = WaitingGroup.newBuilder()
                .setGroup("shard 0")
                .setNode("server-2")
                .addMissingNodes("server-1")
                .build();
        for (NodeEntry entry : currentFile.nodes()) {
            HttpServer node = nodes.get(entry.id() - 1);
            NodeReply.Builder reply = NodeReply.newBuilder().setNode(entry.name());
            if (entry.name().equals(waitingGroup.getNode())) {
                reply.addWaitingGroups(waitingGroup);
                serveReply(
                        node,
                        "/v1/recover",
                        RecoverReply.newBuilder()
                                .addRecoveredGroups(waitingGroup)
                                .build());
            }
            serveReply(node, "/v1/node", reply.build());
            serveReply(node, "/v1/topology", currentFile.toSpec().getTopology());
        }
        trustDisks(currentFile).expectExitCode(ExitCodes.OK);

        CliResult result = trustDisks(currentFile.withoutNode("server-2"));

        assertThat(result.exitCode()).as("%s", result).isEqualTo(ExitCodes.OK);
        assertThat(result.out()).contains("Recovered 1 replica");
    }

    private void addNode(ClusterFileBuilder builder, NodeEntry.Role role) throws IOException {
        InetAddress address = InetAddress.getLoopbackAddress();
        HttpServer node = HttpServer.create(new InetSocketAddress(address, 0), 0);
        node.start();
        nodes.add(node);
        // The command connects only to the HTTP port. The others must merely differ.
        builder.addNode(
                role,
                address.getHostAddress(),
                "",
                2 * nodes.size(),
                node.getAddress().getPort(),
                2 * nodes.size() + 1);
    }

    private static CliResult trustDisks(ClusterFile file) {
        file.save();
        return Cli.runCommand(
                "recover", "--trust-disks", "--cluster", file.path().toString());
    }

    private static void serveReply(HttpServer node, String path, Message reply) {
        byte[] body = Json.formatBytes(reply);
        node.createContext(path, exchange -> {
            try (exchange) {
                exchange.getResponseHeaders().set("Content-Type", "application/json");
                exchange.sendResponseHeaders(200, body.length);
                exchange.getResponseBody().write(body);
            }
        });
    }
}
