package io.shardfence.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.shardfence.cli.fixture.TestCluster;
import io.shardfence.config.NodeEntry;
import io.shardfence.httpapi.HttpApi;
import io.shardfence.protocol.wire.OutcomeStatus;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** The HTTP contract on real processes, as curl sees it. Every test leaves the cluster without a hold. */
class HttpApiTest {
    private static final int SHARD_COUNT = 3;
    private static final int CHUNK_COUNT = 24;
    private static final String NODE = "coordinator-2";

    @RegisterExtension
    static final TestCluster CLUSTER =
            new TestCluster(layout -> layout.setShardCount(SHARD_COUNT).setChunkCount(CHUNK_COUNT));

    @Test
    void everyCoordinatorReplaysAStopUntilAndAfterItsRelease() {
        String stop = "{\"id\":\"replayed\",\"hold\":\"nightly\",\"reason\":\"backup\"}";
        JsonNode first = CLUSTER.sendPost("coordinator-1", "/v1/stop", stop).expectJson(200);
        JsonNode replay = CLUSTER.sendPost("coordinator-2", "/v1/stop", stop).expectJson(200);
        JsonNode status = CLUSTER.sendGet("coordinator-3", "/v1/status").expectJson(200);
        JsonNode conflict =
                CLUSTER.sendPost(NODE, "/v1/stop", "{\"id\":\"replayed\"}").expectJson(409);
        CLUSTER.sendPost(
                        NODE,
                        "/v1/start",
                        "{\"id\":\"release\",\"hold\":\"nightly\",\"observed_holds\":{\"stop_ids\":[\"replayed\"]}}")
                .expectJson(200);
        JsonNode released = CLUSTER.sendPost("coordinator-3", "/v1/stop", stop).expectJson(409);

        assertThat(first.get("outcome").fieldNames())
                .toIterable()
                .containsExactly("status", "time_us", "map_version", "moves_aborted", "moves_drained");
        assertThat(first.at("/outcome/time_us").isIntegralNumber()).isTrue();
        assertThat(List.of(first, replay, released))
                .allMatch(reply -> reply.get("outcome").equals(first.get("outcome")))
                .extracting(reply -> reply.get("replayed") + " " + reply.get("safe_to_snapshot"))
                .containsExactly("false true", "true true", "true false");
        assertThat(status.at("/holds/0").toString())
                .startsWith("{\"name\":\"nightly\",\"stop_id\":\"replayed\",\"reason\":\"backup\",\"since_us\":");
        assertThat(conflict.at("/outcome/status").asText()).isEqualTo("id_conflict");
    }

    @Test
    void startThatWasAbandonedAtAPausedNodeReleasesNoLaterStop() throws IOException, InterruptedException {
        String response = delayStartUntilAfterStop("later", true);

        CLUSTER.sendPost(NODE, "/v1/start", "{\"id\":\"unbroken\",\"stop_id\":\"later\"}")
                .expectJson(200);
        assertThat(response).startsWith("HTTP/1.1 400").contains("observed_holds");
    }

    @Test
    void startThatWasAbandonedWithoutACloseReleasesNoLaterStop() throws IOException, InterruptedException {
        delayStartUntilAfterStop("next", false);

        OutcomeStatus release = CLUSTER.getAdmin()
                .releaseStop("release-next", "next")
                .getOutcome()
                .getStatus();
        assertThat(release).isEqualTo(OutcomeStatus.OUTCOME_STATUS_OK);
    }

    /** A half-close is what the node sees of a close, and lets the test wait for the response. */
    private static String delayStartUntilAfterStop(String stopId, boolean closesOutput)
            throws IOException, InterruptedException {
        NodeEntry server = CLUSTER.getFirstServer();
        String body = "{\"id\":\"before-" + stopId + "\"}";
        String request = "POST /v1/start HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nContent-Length: "
                + body.length() + "\r\n\r\n" + body;
        try (Socket socket = new Socket(server.host(), server.httpPort())) {
            socket.setSoTimeout(30_000);
            CLUSTER.pauseNode(server.name());
            try {
                socket.getOutputStream().write(request.getBytes(ISO_8859_1));
                if (closesOutput) {
                    socket.shutdownOutput();
                }
                CLUSTER.sendPost(NODE, "/v1/stop", "{\"id\":\"" + stopId + "\"}")
                        .expectJson(200);
            } finally {
                CLUSTER.signalNode(server.name(), "CONT");
            }
            return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
        }
    }

    @Test
    void reshardCommitsAndItsAbortIsTooLate() {
        CLUSTER.sendPost(NODE, "/v1/jobs", "{\"id\":\"a/b c\",\"kind\":\"reshard\",\"range\":\"0%..25%\",\"to\":[2]}")
                .expectJson(200);
        TestCluster.waitUntil(
                "the job commits",
                () -> readJson("/v1/jobs/a%2Fb%20c").get("state").asText().equals("committed"));

        JsonNode abort = CLUSTER.sendPost(NODE, "/v1/jobs/a%2Fb%20c/abort", "{\"id\":\"late\"}")
                .expectJson(409);
        JsonNode history = readJson("/v1/history?after_version=0&limit=1000");

        assertThat(abort.at("/outcome/status").asText()).isEqualTo("too_late");
        assertThat(history.get("next").isNull()).isTrue();
        assertThat(history.get("changes"))
                .anyMatch(change -> change.get("job").asText().equals("a/b c")
                        && change.get("start").asText().equals("0000000000000000")
                        && change.get("to").asInt() == 2);
    }

    @Test
    void shardsClaimExactlyTheChunksOfThePagedMap() {
        CLUSTER.sendPost(NODE, "/v1/stop", "{\"id\":\"compare\"}").expectJson(200);
        List<String> mapped = new ArrayList<>();
        for (String from = "0000000000000000"; from != null; ) {
            JsonNode page = readJson("/v1/map?limit=10&from=" + from);
            page.get("chunks")
                    .forEach(chunk ->
                            mapped.add(describeChunk(chunk, chunk.get("owner").asInt())));
            from = page.get("next").textValue();
        }
        List<String> claimed = new ArrayList<>();
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            for (JsonNode chunk : readJson("/v1/shards/" + shard + "/chunks").get("chunks")) {
                claimed.add(describeChunk(chunk, shard));
            }
        }
        CLUSTER.sendPost(NODE, "/v1/start", "{\"id\":\"compared\",\"stop_id\":\"compare\"}")
                .expectJson(200);

        assertThat(mapped).hasSize(CHUNK_COUNT).containsExactlyInAnyOrderElementsOf(claimed);
        assertThat(mapped.get(CHUNK_COUNT - 1)).contains("-ffffffffffffffff");
    }

    @Test
    void stepDownWithoutABodyChangesTheLeader() {
        JsonNode reply = CLUSTER.sendPost(NODE, "/v1/step-down", "").expectJson(200);

        assertThat(reply.get("leader")).isNotEqualTo(reply.get("previous_leader"));
    }

    @Test
    void everyNodeServesHealthAndMetrics() {
        for (NodeEntry node : CLUSTER.getLocalCluster().getClusterFile().nodes()) {
            assertThat(CLUSTER.sendGet(node.name(), "/health")
                            .expectJson(200)
                            .get("node")
                            .asText())
                    .isEqualTo(node.name());
            assertEverySampleHasAType(CLUSTER.sendGet(node.name(), "/metrics").body());
        }
    }

    private static void assertEverySampleHasAType(String metrics) {
        List<String> declaredNames = new ArrayList<>();
        List<String> sampleNames = new ArrayList<>();
        for (String line : metrics.lines().toList()) {
            String[] fields = line.split("[ {]", -1);
            if (line.matches("# TYPE shardfence_\\w+ (gauge|counter)")) {
                declaredNames.add(fields[2]);
            } else if (line.matches("# TYPE shardfence_\\w+ histogram")) {
                declaredNames.addAll(List.of(fields[2] + "_bucket", fields[2] + "_count", fields[2] + "_sum"));
            } else if (!line.startsWith("#")) {
                sampleNames.add(fields[0]);
            }
        }
        assertThat(declaredNames).doesNotHaveDuplicates();
        assertThat(sampleNames).isNotEmpty().isSubsetOf(declaredNames);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
                    /v1/jobs/none            |                      | 404 | not_found
                    /v1/jobs/none/abort      | {"id":"abort-none"}  | 404 | not_found
                    /v1/shards/3/chunks      |                      | 404 | not_found
                    /v1/outcomes/none        |                      | 404 | not_found
                    /v2/status               |                      | 404 | not_found
                    /v1/stop                 |                      | 405 | invalid
                    /v1/stop                 | {"id":               | 400 | invalid
                    /v1/shards/-1/chunks     |                      | 400 | invalid
                    /v1/history?cursor=bogus |                      | 400 | invalid
                    /v1/recover              | {}                   | 400 | invalid
                    /v1/jobs                 | {"id":"j","kind":"reshard","range":"9%..1%","to":[0]} | 400 | invalid
                    /v1/start                | {"id":"s","stop_id":"none"} | 409 | rejected
                    """)
    void failureHasItsStatusAndReason(String target, String body, int expectedStatus, String expectedOutcome) {
        JsonNode reply = (body == null ? CLUSTER.sendGet(NODE, target) : CLUSTER.sendPost(NODE, target, body))
                .expectJson(expectedStatus);

        assertThat(reply.at("/outcome/status").asText()).isEqualTo(expectedOutcome);
        assertThat(reply.at("/outcome/reason").asText()).isNotEmpty();
    }

    static Stream<String> listMalformedRequests() {
        int oversize = HttpApi.MAX_BODY_BYTES + 1;
        return Stream.of(
                "\0\1\2 garbage\r\n\r\n",
                "GET /" + "a".repeat(10_000) + " HTTP/1.1\r\n\r\n",
                "GET /health HTTP/1.1\r\nX: " + "a".repeat(20_000) + "\r\n\r\n",
                "GET /v1/map?from=%zz HTTP/1.1\r\nConnection: close\r\n\r\n",
                "GET /v1/jobs/m%E4rz HTTP/1.1\r\nConnection: close\r\n\r\n",
                "GET /v1/jobs/märz HTTP/1.1\r\nConnection: close\r\n\r\n",
                "POST /v1/stop HTTP/1.1\r\nContent-Length: -5\r\n\r\n",
                "POST /v1/stop HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 9999999999\r\n\r\n",
                "POST /v1/stop HTTP/1.1\r\nContent-Length: " + oversize + "\r\n\r\n" + " ".repeat(oversize),
                "POST /v1/stop HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n" + Integer.toHexString(oversize) + "\r\n"
                        + " ".repeat(oversize));
    }

    @ParameterizedTest(name = "{index}")
    @MethodSource("listMalformedRequests")
    void malformedHttpIsInvalidAndTheNodeGoesOn(String request) throws IOException {
        assertThat(exchangeText(request)).startsWith("HTTP/1.1 400").contains("\"status\":\"invalid\"");
        CLUSTER.sendGet(NODE, "/v1/status").expectJson(200);
    }

    @Test
    void pageOfAnotherOriginCannotStop() throws IOException {
        String body = "{\"id\":\"from-page\"}";

        String response = exchangeText("POST /v1/stop HTTP/1.1\r\nHost: localhost\r\nOrigin: https://page.example\r\n"
                + "Connection: close\r\nContent-Length: " + body.length() + "\r\n\r\n" + body);

        assertThat(response).startsWith("HTTP/1.1 403");
        CLUSTER.sendGet(NODE, "/v1/outcomes/from-page").expectJson(404);
    }

    @Test
    void pipelinedRequestsAreAnsweredInOrder() throws IOException {
        String responses = exchangeText("GET /v1/rules HTTP/1.1\r\n\r\nGET /health HTTP/1.1\r\n\r\n");

        assertThat(responses).containsSubsequence("{\"rules\":", "{\"status\":\"ok\"");
    }

    private static JsonNode readJson(String target) {
        return CLUSTER.sendGet(NODE, target).expectJson(200);
    }

    private static String describeChunk(JsonNode chunk, int shard) {
        return chunk.get("start").asText() + "-" + chunk.get("end").asText() + " on " + shard;
    }

    /** Returns everything that the node sends until it closes the connection. */
    private static String exchangeText(String request) throws IOException {
        NodeEntry node = CLUSTER.getLocalCluster().getNode(NODE).entry();
        try (Socket socket = new Socket(node.host(), node.httpPort())) {
            socket.setSoTimeout(30_000);
            socket.getOutputStream().write(request.getBytes(ISO_8859_1));
            socket.shutdownOutput();
            return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
        }
    }
}
