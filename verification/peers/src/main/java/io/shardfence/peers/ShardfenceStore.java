package io.shardfence.peers;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.RedisClient;

/** Any version of Shardfence, with its default settings. The balancer moves half of the chunks. */
final class ShardfenceStore extends RespStore {
    private static final ObjectMapper JSON = new ObjectMapper();

    private final Workspace workspace;
    private final Path launcher;
    private final int chunkCount;
    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    ShardfenceStore(Scenario scenario, Workspace workspace, Path launcher) {
        super(scenario);
        this.workspace = workspace;
        this.launcher = launcher;
        chunkCount = scenario.rowsMib() / Rows.CHUNK_MIB;
    }

    @Override
    public String startCluster() throws IOException {
        String directory = "--dir=" + workspace.createDirectory("cluster");
        Workspace.runProgram(
                launcher,
                "local",
                "up",
                directory,
                "--servers=" + scenario.getServerCount(),
                "--shards=2",
                "--initial-shards=1",
                "--replicas=" + scenario.replicaCount(),
                "--chunks=" + chunkCount,
                "--base-port=" + scenario.basePort(),
                "--stopped");
        for (JsonNode node : JSON.readTree(Workspace.runProgram(launcher, "local", "nodes", directory, "--json"))
                .findParents("pid")) {
            workspace.addServer(ProcessHandle.of(node.get("pid").asLong()).orElseThrow());
            if (node.hasNonNull("resp")) {
                addClient(RedisClient.builder()
                        .hostAndPort(HostAndPort.from(node.get("resp").asText()))
                        .clientConfig(CLIENT_CONFIG)
                        .poolConfig(createPoolConfig())
                        .build());
            }
        }
        return Workspace.runProgram(launcher, "--version").strip();
    }

    @Override
    public double moveRows() throws Exception {
        sendRequest(createRequest("start")
                .POST(HttpRequest.BodyPublishers.ofString("{\"id\": \"move\", \"stop_id\": \"initial-stop\"}")));
        Polling.waitUntil("the balancer", () -> {
            int movedCount = countMovedChunks();
            return movedCount >= chunkCount / 2
                    || (movedCount == chunkCount / 2 - 1
                            && sendRequest(createRequest("status"))
                                    .get("balanced")
                                    .asBoolean());
        });
        return (double) countMovedChunks() / chunkCount;
    }

    private int countMovedChunks() throws Exception {
        return sendRequest(createRequest("shards")).at("/shards/1/chunk_count").asInt();
    }

    /** The first port of a local cluster is its first coordinator's HTTP port. */
    private HttpRequest.Builder createRequest(String path) {
        return HttpRequest.newBuilder(
                URI.create("http://" + Workspace.HOST + ":" + scenario.basePort() + "/v1/" + path));
    }

    private JsonNode sendRequest(HttpRequest.Builder request) throws Exception {
        HttpResponse<String> response = http.send(request.build(), HttpResponse.BodyHandlers.ofString());
        if (response.statusCode() != 200) {
            throw new IOException(response.uri() + " returned " + response.body());
        }
        return JSON.readTree(response.body());
    }
}
