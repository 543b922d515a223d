package io.shardfence.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shardfence.httpapi.Json;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.BackupOperationResponse;
import io.shardfence.protocol.wire.BeginBackupOperationRecord;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.server.node.NodeContext;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/** Runs each backup operation at most once in the cluster, by recording its id and its response at the coordinators. */
final class BackupOperationLog {
    /** A command may have 256 KiB. */
    private static final int MAX_RECORDED_BODY_BYTES = 192 << 10;

    private final NodeContext context;
    private final AuditOutbox outbox;

    BackupOperationLog(NodeContext context, AuditOutbox outbox) {
        this.context = context;
        this.outbox = outbox;
    }

    static BeginBackupOperationRecord describeOperation(String id, String path, Map<String, ?> sortedArguments) {
        return BeginBackupOperationRecord.newBuilder()
                .setId(id)
                .setPath(path)
                .setArgumentsDigest(computeDigest(Json.formatText(sortedArguments)))
                .build();
    }

    /**
     * Returns the operation's final response, or a 503 while another node runs it. It runs on the event loop, and must
     * not be called again for the same id before its result is complete.
     */
    CompletableFuture<Response> runOnce(
            BeginBackupOperationRecord operation, String caller, Supplier<CompletableFuture<Response>> runner) {
        String recordId = "backup-operation-" + computeDigest(operation.getId());
        Command begin = Command.newBuilder()
                .setId(recordId)
                .setCaller(caller)
                .setInvocation(ThreadLocalRandom.current().nextLong())
                .setBeginBackupOperation(
                        operation.toBuilder().setNodeId(context.node().id()))
                .build();
        Command end =
                Command.newBuilder().setId(recordId + "-end").setCaller(caller).build();
        return outbox.sendUntilAnswered(
                        AdminRequest.newBuilder().setCommand(begin).build())
                .thenCompose(reply -> {
                    Outcome outcome = Outcomes.getOutcome(reply);
                    if (outcome.getStatus() != OutcomeStatus.OUTCOME_STATUS_OK) {
                        return CompletableFuture.completedFuture(Response.createError(
                                outcome.getStatus(),
                                outcome.getStatus() == OutcomeStatus.OUTCOME_STATUS_ID_CONFLICT
                                        ? BackupHandlers.ID_CONFLICT_REASON
                                        : outcome.getReason()));
                    } else if (reply.getCommand().getReplayed()) {
                        return findResponse(end, outcome.getNodeId());
                    }
                    // The outbox sends this response after a restart, unless the real one has replaced it.
                    return outbox.saveCommand(createEnd(end, createInterruptedResponse()))
                            .thenCompose(unused -> runner.get())
                            .thenCompose(response -> recordResponse(end, response));
                });
    }

    private CompletableFuture<Response> findResponse(Command end, int runningNode) {
        AdminRequest.Builder query = AdminRequest.newBuilder();
        query.getOutcomeBuilder().setId(end.getId());
        return outbox.sendUntilAnswered(query.build()).thenCompose(reply -> {
            Outcome outcome = Outcomes.getOutcome(reply);
            if (outcome.hasBackupOperationResponse()) {
                BackupOperationResponse recorded = outcome.getBackupOperationResponse();
                return CompletableFuture.completedFuture(Response.create(
                        recorded.getHttpStatus(),
                        "application/json",
                        recorded.getBody().getBytes(UTF_8)));
            }
            boolean isOnAnotherNode = runningNode != context.node().id()
                    && context.topology().get().getNodesList().stream().anyMatch(node -> node.getId() == runningNode);
            if (isOnAnotherNode) {
                return CompletableFuture.completedFuture(Response.createError(
                        OutcomeStatus.OUTCOME_STATUS_RETRYABLE,
                        "the operation runs on the node with id " + runningNode
                                + ", or that node is down; send the same request again"));
            }
            // Its node has gone, or has lost the outbox's file. If a response is still on its way, the first one
            // counts.
            return outbox.sendUntilAnswered(AdminRequest.newBuilder()
                            .setCommand(createEnd(end, createInterruptedResponse()))
                            .build())
                    .thenCompose(unused -> findResponse(end, runningNode));
        });
    }

    private CompletableFuture<Response> recordResponse(Command end, Response response) {
        Command command = createEnd(end, response);
        CompletableFuture<Response> recorded = new CompletableFuture<>();
        return outbox.saveCommand(command)
                .thenComposeAsync(
                        unused -> {
                            outbox.sendCommand(command, () -> recorded.complete(response));
                            return recorded;
                        },
                        context.runtime());
    }

    private static Command createEnd(Command end, Response response) {
        Response recorded = response.body().length <= MAX_RECORDED_BODY_BYTES
                ? response
                : Response.createError(
                        response.status(),
                        response.status() == 200
                                ? OutcomeStatus.OUTCOME_STATUS_OK
                                : OutcomeStatus.OUTCOME_STATUS_REJECTED,
                        "the output had " + response.body().length + " bytes, and only " + MAX_RECORDED_BODY_BYTES
                                + " are recorded");
        return end.toBuilder()
                .setEndBackupOperation(BackupOperationResponse.newBuilder()
                        .setHttpStatus(recorded.status())
                        .setBody(new String(recorded.body(), UTF_8)))
                .build();
    }

    private static Response createInterruptedResponse() {
        return BackupProcess.createUnknownOutcome("the node that ran it has restarted or left the cluster");
    }

    private static String computeDigest(String text) {
        try {
            return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(text.getBytes(UTF_8)));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }
}
