package io.shardfence.api.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.shardfence.api.local.Ports;
import io.shardfence.config.ClusterFile;
import io.shardfence.config.ClusterFileBuilder;
import io.shardfence.config.NodeEntry;
import io.shardfence.httpapi.Json;
import io.shardfence.protocol.Defaults;
import io.shardfence.protocol.Users;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.CommandReply;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.RotateUserCommand;
import io.shardfence.protocol.wire.StepDownRequest;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the client against three scripted coordinators. One that is not started refuses connections. */
class AdminClientTest {
    private static final Reply OK = new Reply(
            200, "{\"id\":\"a\",\"replayed\":false,\"safe_to_snapshot\":true,\"outcome\":{\"status\":\"ok\"}}");
    private static final Reply BLOCKED = new Reply(
            503,
            "{\"id\":\"a\",\"replayed\":false,"
                    + "\"outcome\":{\"status\":\"retryable\",\"blockers\":[{\"move\":7,\"shards\":[1]}]}}");
    private static final Reply NO_LEADER = new Reply(503, "{\"outcome\":{\"status\":\"retryable\"}}");
    private static final Reply DENIED =
            new Reply(401, "{\"outcome\":{\"status\":\"rejected\",\"reason\":\"wrong token\"}}");
    private static final Reply SILENCE = new Reply(0, "");

    private final int basePort = Ports.findFreeRange(9);
    private final List<HttpServer> servers = new ArrayList<>();
    private final List<Received> requests = new CopyOnWriteArrayList<>();
    private final AdminClient admin = AdminClient.connect(createClusterFile(Path.of("unsaved.yaml")));

    private record Reply(int status, String body) {}

    private record Received(int coordinator, String path, int clientPort, Map<String, Object> body) {}

    @AfterEach
    void stopServers() {
        admin.close();
        servers.forEach(server -> server.stop(0));
    }

    @Test
    void failsOverPastRefusedAndSilentCoordinators() throws IOException {
        startCoordinator(1, request -> SILENCE);
        startCoordinator(2, request -> OK);

        assertThat(admin.stop("a").getSafeToSnapshot()).isTrue();
    }

    @Test
    void largestTimeoutDoesNotOverflow() throws IOException {
        startCoordinator(0, request -> OK);

        assertThat(admin.withTimeout(Duration.ofMillis(Long.MAX_VALUE))
                        .stop("a")
                        .getSafeToSnapshot())
                .isTrue();
    }

    @Test
    void retriesWithOneIdAndOneInvocation() throws IOException {
        startCoordinator(0, request -> requests.size() < 4 ? NO_LEADER : OK);

        assertThat(admin.stop("a").getOutcome().getStatus()).isEqualTo(OutcomeStatus.OUTCOME_STATUS_OK);
        assertThat(requests)
                .hasSize(4)
                .allMatch(request -> request.body().get("id").equals("a"));
        assertThat(requests.stream()
                        .map(request -> request.body().get("invocation"))
                        .distinct())
                .hasSize(1);
    }

    @Test
    void everyAttemptOfARotationSetsThePasswordThatTheReplyHas() throws IOException {
        startCoordinator(0, request -> requests.size() < 3 ? NO_LEADER : OK);

        CommandReply reply = admin.executeCommand(Command.newBuilder()
                .setId("a")
                .setRotateUser(RotateUserCommand.newBuilder().setName("ada"))
                .build());

        assertThat(requests)
                .hasSize(3)
                .extracting(request -> request.body().get("password_sha256"))
                .containsOnly(Users.hashPassword(reply.getPassword().getBytes(UTF_8)));
    }

    @Test
    void rotationWithAnUnknownOutcomeReturnsItsPassword() throws IOException {
        startCoordinator(0, request -> NO_LEADER);

        CommandReply reply = admin.withTimeout(Duration.ofMillis(100))
                .executeCommand(Command.newBuilder()
                        .setId("a")
                        .setRotateUser(RotateUserCommand.newBuilder().setName("ada"))
                        .build());

        assertThat(reply.getOutcome().getStatus()).isEqualTo(OutcomeStatus.OUTCOME_STATUS_RETRYABLE);
        assertThat(reply.getPassword()).hasSize(64);
    }

    @Test
    void refusedTokenIsTriedAtTheOtherCoordinators() throws IOException {
        startCoordinator(0, request -> DENIED);
        startCoordinator(1, request -> DENIED);
        startCoordinator(2, request -> OK);

        assertThat(admin.stop("a").getSafeToSnapshot()).isTrue();
    }

    @Test
    void stepDownWithARefusedTokenIsTriedAtTheOtherCoordinators() throws IOException {
        startCoordinator(0, request -> DENIED);
        startCoordinator(1, request -> DENIED);
        startCoordinator(2, request -> DENIED);

        AdminReply reply = admin.sendRequest(AdminRequest.newBuilder()
                .setStepDown(StepDownRequest.getDefaultInstance())
                .build());

        assertThat(reply.getError().getStatus()).isEqualTo(OutcomeStatus.OUTCOME_STATUS_REJECTED);
        assertThat(requests).hasSize(3);
    }

    @Test
    void refusedTokenIsNotDefiniteWhileAnotherAttemptMayTakeEffect() throws IOException {
        startCoordinator(0, request -> SILENCE);
        startCoordinator(1, request -> DENIED);
        startCoordinator(2, request -> DENIED);

        CommandReply reply = admin.withTimeout(Duration.ofSeconds(2)).stop("a");

        assertThat(reply.getOutcome().getStatus()).isEqualTo(OutcomeStatus.OUTCOME_STATUS_RETRYABLE);
    }

    @Test
    void refusedTokenIsNotDefiniteAfterAnAttemptWithAnUnknownOutcome() throws IOException {
        startCoordinator(0, request -> requests.size() == 1 ? NO_LEADER : DENIED);

        CommandReply reply = admin.withTimeout(Duration.ofSeconds(2)).stop("a");

        assertThat(reply.getOutcome().getStatus()).isEqualTo(OutcomeStatus.OUTCOME_STATUS_RETRYABLE);
    }

    @Test
    void refusedTokenIsDefiniteIfNoOtherCoordinatorWasReached() throws IOException {
        startCoordinator(1, request -> DENIED);

        CommandReply reply = admin.stop("a");

        assertThat(reply.getOutcome().getStatus()).isEqualTo(OutcomeStatus.OUTCOME_STATUS_REJECTED);
        assertThat(requests).hasSize(1);
    }

    @Test
    void keepsItsConnectionAlive() throws IOException {
        startCoordinator(0, request -> OK);

        admin.stop("a");
        admin.stop("a");

        assertThat(requests).hasSize(2);
        assertThat(requests.get(1).clientPort()).isEqualTo(requests.get(0).clientPort());
    }

    @Test
    void timeoutReturnsTheReplyThatNamesBlockers() throws IOException {
        startCoordinator(0, request -> BLOCKED);
        startCoordinator(1, request -> NO_LEADER);
        startCoordinator(2, request -> SILENCE);

        CommandReply reply = admin.withTimeout(Duration.ofSeconds(2)).stop("a");

        assertThat(reply.getOutcome().getStatus()).isEqualTo(OutcomeStatus.OUTCOME_STATUS_RETRYABLE);
        assertThat(reply.getOutcome().getBlockers(0).getMove()).isEqualTo(7);
    }

    @Test
    void timeoutNamesTheSilentCoordinatorAndNotADeadOne() throws IOException {
        startCoordinator(2, request -> SILENCE);

        CommandReply reply = admin.withTimeout(Duration.ofSeconds(2)).stop("a");

        assertThat(reply.getOutcome().getReason()).startsWith("no reply from coordinator-3");
    }

    @Test
    void outcomeQueryReturnsEvenARetryableOutcomeAtOnce() throws IOException {
        startCoordinator(0, request -> new Reply(200, BLOCKED.body()));

        assertThat(admin.getOutcome("a").getOutcome().getBlockersCount()).isEqualTo(1);
        assertThat(requests).hasSize(1);
    }

    @Test
    void foreignResponseIsNeverTakenForAnOutcome() throws IOException {
        startCoordinator(0, request -> new Reply(200, "{}"));
        startCoordinator(1, request -> new Reply(200, "<html>"));
        startCoordinator(2, request -> new Reply(421, OK.body()));

        CommandReply reply = admin.withTimeout(Duration.ofMillis(500)).stop("a");

        assertThat(reply.getId()).isEqualTo("a");
        assertThat(reply.getOutcome().getStatus()).isEqualTo(OutcomeStatus.OUTCOME_STATUS_RETRYABLE);
    }

    @Test
    void startReleasesOnlyTheHoldsThatItRead() throws IOException {
        Reply status = new Reply(
                200,
                "{\"holds\":[{\"name\":\"default\",\"stop_id\":\"mine\",\"age_us\":3600000000},{\"name\":\"other\",\"stop_id\":\"theirs\"}]}");
        startCoordinator(0, request -> request.path().equals("/v1/status") ? status : OK);

        admin.start("a", Defaults.HOLD_NAME);

        assertThat(requests.get(1).body()).containsEntry("observed_holds", Map.of("stop_ids", List.of("mine")));
    }

    /** The later hold is placed when the first read arrives, and so after the start has begun. */
    @Test
    void delayedStartDoesNotNameAHoldThatIsYoungerThanItself() throws IOException {
        startCoordinator(0, request -> {
            if (!request.path().equals("/v1/status")) {
                return OK;
            }
            return requests.size() == 1
                    ? NO_LEADER
                    : new Reply(200, "{\"holds\":[{\"name\":\"default\",\"stop_id\":\"later\",\"age_us\":1}]}");
        });

        admin.start("a");

        assertThat(requests.get(requests.size() - 1).body())
                .containsEntry("observed_holds", Map.of("stop_ids", List.of()));
    }

    @ParameterizedTest
    @CsvSource({"nightly, OUTCOME_STATUS_REJECTED", "other, OUTCOME_STATUS_OK"})
    void startThatReleasesNothingIsRejectedIfAHoldOfItsNameRemains(String name, OutcomeStatus expectedStatus)
            throws IOException {
        String holds = "[{\"name\":\"nightly\",\"stop_id\":\"later\",\"age_us\":1}]";
        startCoordinator(
                0,
                request -> new Reply(
                        200,
                        request.path().equals("/v1/status")
                                ? "{\"holds\":" + holds + "}"
                                : "{\"outcome\":{\"status\":\"ok\",\"remaining_holds\":" + holds + "}}"));

        CommandReply reply = admin.releaseOlderHolds("a", name, Duration.ofSeconds(1));

        assertThat(reply.getOutcome().getStatus()).isEqualTo(expectedStatus);
    }

    @ParameterizedTest
    @CsvSource({"nightly, OUTCOME_STATUS_REJECTED", "other, OUTCOME_STATUS_OK"})
    void outcomeOfAStartThatReleasedNothingIsThatOfItsRepetition(String name, OutcomeStatus expectedStatus)
            throws IOException {
        startCoordinator(
                0,
                request -> new Reply(
                        200,
                        request.path().equals("/v1/audit")
                                ? "{\"commands\":[{\"command\":{\"id\":\"a\",\"start\":{\"hold\":\"" + name + "\"}}}]}"
                                : "{\"replayed\":true,\"outcome\":{\"status\":\"ok\",\"remaining_holds\":[{\"name\":\"nightly\"}]}}"));

        assertThat(admin.getOutcome("a").getOutcome().getStatus()).isEqualTo(expectedStatus);
    }

    @Test
    void stepDownIsNeitherHedgedNorRetried() throws IOException {
        for (int index = 0; index < 3; index++) {
            startCoordinator(index, request -> request.path().equals("/v1/status") ? new Reply(200, "{}") : NO_LEADER);
        }

        assertThatThrownBy(admin::stepDown).isInstanceOf(AdminException.class);
        assertThat(requests)
                .filteredOn(request -> request.path().equals("/v1/step-down"))
                .hasSize(1);
    }

    @Test
    void stepDownIsNotResentWhenItsConnectionClosesBeforeTheResponse() throws IOException {
        startCoordinator(0, request -> {
            if (request.path().equals("/v1/status")) {
                return new Reply(200, "{}");
            }
            throw new IllegalStateException("the server closes the connection of a handler that throws");
        });

        assertThatThrownBy(admin::stepDown).isInstanceOf(AdminException.class);

        assertThat(requests)
                .filteredOn(request -> request.path().equals("/v1/step-down"))
                .hasSize(1);
    }

    @Test
    void emptyStopIdIsRefusedBeforeItCanReleaseTheDefaultHold() {
        assertThatThrownBy(() -> admin.releaseStop("a", "")).isInstanceOf(IllegalArgumentException.class);
    }

    @Test
    void retryFindsTheCoordinatorThatWasAddedToTheClusterFile(@TempDir Path directory) throws IOException {
        ClusterFile file = createClusterFile(directory.resolve("cluster.yaml"));
        startCoordinator(2, request -> OK);
        try (AdminClient running =
                AdminClient.connect(file.withoutNode("coordinator-3").save())) {
            assertThat(running.withTimeout(Duration.ofMillis(100)).stop("a").getSafeToSnapshot())
                    .isFalse();
            file.save();

            assertThat(running.stop("a").getSafeToSnapshot()).isTrue();
        }
    }

    private ClusterFile createClusterFile(Path path) {
        ClusterFileBuilder builder = new ClusterFileBuilder(path).setReplicaCount(1);
        for (int index = 0; index < 3; index++) {
            builder.addNode(
                    NodeEntry.Role.COORDINATOR, Ports.LOOPBACK_HOST, "", basePort + 3 + index, basePort + index, 0);
        }
        builder.addNode(NodeEntry.Role.SERVER, Ports.LOOPBACK_HOST, "", basePort + 6, basePort + 7, basePort + 8);
        return builder.build();
    }

    private void startCoordinator(int index, Function<Received, Reply> script) throws IOException {
        HttpServer server =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), basePort + index), 0);
        server.createContext("/", exchange -> sendReply(exchange, script.apply(recordRequest(index, exchange))));
        server.start();
        servers.add(server);
    }

    private Received recordRequest(int index, HttpExchange exchange) throws IOException {
        byte[] body = exchange.getRequestBody().readAllBytes();
        Received request = new Received(
                index,
                exchange.getRequestURI().getPath(),
                exchange.getRemoteAddress().getPort(),
                body.length == 0 ? Map.of() : Json.parseObject(body));
        requests.add(request);
        return request;
    }

    private static void sendReply(HttpExchange exchange, Reply reply) throws IOException {
        if (!reply.equals(SILENCE)) {
            byte[] body = reply.body().getBytes(UTF_8);
            exchange.sendResponseHeaders(reply.status(), body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        }
    }
}
