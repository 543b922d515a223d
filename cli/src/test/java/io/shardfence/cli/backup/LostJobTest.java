package io.shardfence.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.shardfence.backup.repository.Repository;
import io.shardfence.cli.fixture.Cli;
import io.shardfence.cli.fixture.CliResult;
import io.shardfence.config.ClusterFile;
import io.shardfence.config.ClusterFileBuilder;
import io.shardfence.config.NodeEntry;
import io.shardfence.httpapi.Json;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.wire.CommandReply;
import io.shardfence.protocol.wire.ErrorReply;
import io.shardfence.protocol.wire.RepositoryAccess;
import io.shardfence.protocol.wire.StatusReply;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The coordinator is an HTTP server that accepts a job and then does not know it, as after {@code recover --coordinators}. */
@Timeout(600)
class LostJobTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"backup", "verify", "backup merge", "backup prune --keep=1"})
    void outcomeOfALostJobIsUnknown(String command) throws IOException {
        InetAddress address = InetAddress.getLoopbackAddress();
        HttpServer coordinator = HttpServer.create(new InetSocketAddress(address, 0), 0);
        coordinator.start();
        try {
            // The command connects only to the coordinator's HTTP port. The others must merely differ.
            ClusterFileBuilder builder = new ClusterFileBuilder(directory.resolve("cluster.yaml"));
            String host = address.getHostAddress();
            builder.addNode(
                    NodeEntry.Role.COORDINATOR,
                    host,
                    "",
                    1,
                    coordinator.getAddress().getPort(),
                    2);
            builder.addNode(NodeEntry.Role.SERVER, host, "", 3, 4, 5);
            ClusterFile file = builder.setReplicaCount(1).setShardCount(1).build();
            file.save();
            coordinator.createContext("/", exchange -> serveRequest(exchange, file.clusterId()));
            String location = directory.resolve("repository").toString();
            Repository.openOrCreate(
                            RepositoryAccess.newBuilder().setLocation(location).build(), file.clusterId())
                    .close();
            List<String> arguments = new ArrayList<>(List.of(command.split(" ")));
            arguments.addAll(
                    List.of("--repository=" + location, "--cluster=" + file.path(), "--id=lost", "--timeout=5m"));

            CliResult result = Cli.runCommand(arguments.toArray(String[]::new));

            assertThat(result.expectExitCode(75).err()).contains("job lost may have taken effect");
        } finally {
            coordinator.stop(0);
        }
    }

    private static void serveRequest(HttpExchange exchange, String clusterId) throws IOException {
        try (exchange) {
            exchange.getRequestBody().readAllBytes();
            boolean isPoll = exchange.getRequestURI().getPath().equals("/v1/jobs/lost");
            Message reply = isPoll
                    ? ErrorReply.newBuilder()
                            .setOutcome(Outcomes.createNotFound("job lost does not exist"))
                            .build()
                    : exchange.getRequestMethod().equals("GET")
                            ? StatusReply.newBuilder().setClusterId(clusterId).build()
                            : CommandReply.newBuilder()
                                    .setOutcome(Outcomes.createOk())
                                    .build();
            byte[] body = Json.formatBytes(reply);
            exchange.getResponseHeaders().set("Content-Type", "application/json");
            exchange.sendResponseHeaders(isPoll ? 404 : 200, body.length);
            exchange.getResponseBody().write(body);
        }
    }
}
