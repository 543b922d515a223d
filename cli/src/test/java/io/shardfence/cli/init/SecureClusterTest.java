package io.shardfence.cli.init;

import static io.shardfence.cli.fixture.TestCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.api.local.Ports;
import io.shardfence.cli.fixture.Cli;
import io.shardfence.config.ClusterFile;
import io.shardfence.config.Credentials;
import io.shardfence.config.NodeEntry;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Follows docs/operating/deployment.md with real processes on loopback. */
@Timeout(300)
class SecureClusterTest {
    private static final String HOST = "127.0.0.1";
    private static final int PORT_COUNT = 40;
    private static final Map<String, Process> PROCESSES = new LinkedHashMap<>();

    @TempDir
    private static Path directory;

    private static Path executable;
    private static ClusterFile file;
    private static Credentials credentials;

    @BeforeAll
    static void startCluster() throws IOException {
        executable = Cli.writeExecutable(directory.resolve("bin"));
        Cli.runCommand(
                        "init",
                        "--dir",
                        directory.toString(),
                        "--hosts",
                        String.join(",", HOST, HOST, HOST),
                        "--shards",
                        "2",
                        "--base-port",
                        String.valueOf(Ports.findFreeRange(PORT_COUNT)))
                .expectExitCode(0);
        file = ClusterFile.load(directory.resolve("cluster.yaml"));
        credentials = file.getCredentials();
        Files.delete(directory.resolve("ca.key"));
        for (NodeEntry node : file.nodes()) {
            PROCESSES.put(node.name(), launchNode(node, node.name()));
        }
        for (NodeEntry node : file.nodes()) {
            waitUntilListening(node.name());
        }
        waitUntil(
                "a coordinator leads",
                () -> Cli.runCommand("status", "--cluster", file.path().toString())
                                .exitCode()
                        == 0);
    }

    @AfterAll
    static void stopCluster() throws Exception {
        for (Process process : PROCESSES.values()) {
            process.destroyForcibly().waitFor();
        }
        for (NodeEntry node : file.nodes()) {
            assertThat(readLog(node.name()))
                    .doesNotContain(
                            credentials.readOperatorToken(),
                            credentials.readReadOnlyToken(),
                            credentials.readRespPassword());
        }
    }

    @Test
    void commandsUseTheCredentialsOfTheClusterFile() {
        Cli.runCommand("stop", "--hold", "test", "--cluster", file.path().toString())
                .expectExitCode(0);
        Cli.runCommand("start", "--hold", "test", "--cluster", file.path().toString())
                .expectExitCode(0);
    }

    @Test
    void httpRequiresTlsAndTheRightToken() throws Exception {
        assertThat(sendHttp("https", "GET", "/v1/status", "wrong")).isEqualTo(401);
        assertThat(sendHttp("https", "GET", "/v1/status", credentials.readReadOnlyToken()))
                .isEqualTo(200);
        assertThat(sendHttp("https", "POST", "/v1/step-down", credentials.readReadOnlyToken()))
                .isEqualTo(403);
        assertThatThrownBy(() -> sendHttp("http", "GET", "/v1/status", credentials.readOperatorToken()))
                .isInstanceOf(IOException.class);
    }

    @Test
    void respRequiresThePassword() throws IOException {
        try (Socket socket = credentials
                .createClientSslContext()
                .getSocketFactory()
                .createSocket(HOST, file.getNode("server-1").respPort())) {
            socket.getOutputStream()
                    .write(("SET a 1\r\nAUTH " + credentials.readRespPassword() + "\r\nPING\r\n").getBytes(UTF_8));
            BufferedReader reader = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
            assertThat(reader.readLine()).startsWith("-NOAUTH");
            assertThat(reader.readLine()).isEqualTo("+OK");
            assertThat(reader.readLine()).isEqualTo("+PONG");
        }
    }

    @Test
    void rollingRestartExitsCleanlyAndKeepsTheRows() throws Exception {
        try (ShardfenceClient client = ShardfenceClient.connect(file, Duration.ofMinutes(1))) {
            for (NodeEntry node : file.getNodes(NodeEntry.Role.SERVER)) {
                byte[] key = node.name().getBytes(UTF_8);
                client.set(key, key).join();
                PROCESSES.get(node.name()).destroy();
                assertThat(PROCESSES.get(node.name()).waitFor()).isZero();
                PROCESSES.put(node.name(), launchNode(node, node.name()));
                waitUntilListening(node.name());
                assertThat(client.get(key).join())
                        .hasValueSatisfying(value -> assertThat(value).isEqualTo(key));
            }
        }
    }

    @Test
    void secondProcessOfANodeIsRefused() throws Exception {
        assertThat(launchNode(file.getNode("server-1"), "duplicate").waitFor()).isEqualTo(1);
        assertThat(readLog("duplicate")).contains("is in use by another process");
    }

    @Test
    void nodeRefusesAListenerBeyondLoopbackWithoutCredentials() throws IOException {
        String text = Files.readString(file.path())
                .replace("credentials_directory: credentials\n", "")
                .replace("host: " + HOST, "listen_host: 0.0.0.0, host: " + HOST);
        Path path = Files.writeString(directory.resolve("insecure.yaml"), text);
        assertThat(Cli.runCommand("server", "--node", "server-1", "--cluster", path.toString())
                        .expectExitCode(2)
                        .err())
                .contains("without TLS and credentials");
    }

    private static Process launchNode(NodeEntry node, String logName) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                executable.toString(),
                node.role().toString(),
                "--node",
                node.name(),
                "--cluster",
                file.path().toString()));
        if (node.role() == NodeEntry.Role.COORDINATOR) {
            command.add("--bootstrap");
        }
        return new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve(logName + ".log").toFile())
                .start();
    }

    private static void waitUntilListening(String name) {
        waitUntil(name + " listens", () -> {
            assertThat(PROCESSES.get(name).isAlive())
                    .as("%s is alive; its log: %s", name, readLog(name))
                    .isTrue();
            return readLog(name).contains("is listening");
        });
    }

    private static String readLog(String name) throws IOException {
        return Files.readString(directory.resolve(name + ".log"));
    }

    private static int sendHttp(String scheme, String method, String target, String token) throws Exception {
        NodeEntry node = file.getNode("coordinator-1");
        HttpRequest request = HttpRequest.newBuilder(
                        URI.create(scheme + "://" + node.formatAddress(node.httpPort()) + target))
                .header("Authorization", "Bearer " + token)
                .method(method, HttpRequest.BodyPublishers.noBody())
                .build();
        return HttpClient.newBuilder()
                .sslContext(credentials.createClientSslContext())
                .proxy(HttpClient.Builder.NO_PROXY)
                .build()
                .send(request, HttpResponse.BodyHandlers.discarding())
                .statusCode();
    }
}
