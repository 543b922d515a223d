package io.shardfence.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shardfence.httpapi.Json;
import io.shardfence.protocol.BackupOperationIds;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.BackupOperationResponse;
import io.shardfence.protocol.wire.BeginBackupOperationRecord;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.OutcomeStatus;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Runs each backup operation at most once in the cluster, by recording its id and its response at the coordinators. */
final class BackupOperationLog {
    /** A command may have 256 KiB. */
    private static final int MAX_RECORDED_BODY_BYTES = 192 << 10;

    private final int nodeId;
    private final Executor eventLoop;
    private final LongSupplier clockMs;
    private final CommandOutbox outbox;
    /** When this process first learned of each node's removal. Node ids are never reused. */
    private final Map<Integer, Long> removalTimesMs = new HashMap<>();
    /** No operation starts before this is complete, because the recovery would end a new one with a saved id. */
    private final CompletableFuture<?> recovery;

    /** Ends the operations of {@code savedCommands}, which an earlier process left. */
    BackupOperationLog(
            int nodeId, Executor eventLoop, LongSupplier clockMs, CommandOutbox outbox, List<Command> savedCommands) {
        this.nodeId = nodeId;
        this.eventLoop = eventLoop;
        this.clockMs = clockMs;
        this.outbox = outbox;
        CompletableFuture<?> previous = CompletableFuture.completedFuture(null);
        // A saved response goes first, or its operation would count as interrupted.
        for (Command command : savedCommands.stream()
                .sorted(Comparator.comparing(Command::hasBeginBackupOperation))
                .toList()) {
            previous = previous.thenComposeAsync(unused -> recoverCommand(command), eventLoop);
        }
        recovery = previous;
    }

    static BeginBackupOperationRecord describeOperation(String id, String path, Map<String, ?> sortedArguments) {
        return BeginBackupOperationRecord.newBuilder()
                .setId(id)
                .setPath(path)
                .setArgumentsDigest(BackupOperationIds.computeDigest(Json.formatText(sortedArguments)))
                .build();
    }

    /**
     * Returns the operation's final response, or a 503 while another node runs it. It runs on the event loop, and must
     * not be called again for the same id before its result is complete.
     */
    CompletableFuture<Response> runOnce(
            BeginBackupOperationRecord operation, String caller, Supplier<CompletableFuture<Response>> runner) {
        Command begin = createBegin(operation, caller);
        // The coordinators may record the command even if this process ends before their reply.
        return recovery.thenCompose(unused -> outbox.saveCommand(begin))
                .thenComposeAsync(unused -> beginOperation(begin, runner), eventLoop);
    }

    /**
     * As {@link #runOnce}, for a command that is safe to repeat: every node that finds no recorded response runs it, and the first
     * response that describes the operation counts. See {@link #recordJobResponse}.
     */
    CompletableFuture<Response> runUntilRecorded(
            BeginBackupOperationRecord operation, String caller, Supplier<CompletableFuture<Response>> runner) {
        Command begin = createBegin(operation, caller);
        Command end = createEmptyEnd(begin);
        Supplier<CompletableFuture<Response>> recordingRunner = () -> runner.get()
                .thenComposeAsync(
                        response -> recordJobResponse(end, BackupOperationIds.getJobId(operation.getId()), response),
                        eventLoop);
        return sendCommand(begin)
                .thenCompose(reply -> Outcomes.getOutcome(reply).getStatus() == OutcomeStatus.OUTCOME_STATUS_OK
                        ? findRecordedResponse(end, recordingRunner)
                        : CompletableFuture.completedFuture(createRefusal(Outcomes.getOutcome(reply))));
    }

    /**
     * A failure may be only this node's, such as a missing key or an expired password, while another node submits the job. So it is first
     * recorded under {@code jobId}, which no job can then use. If the job has that id already, the job decides the response.
     */
    private CompletableFuture<Response> recordJobResponse(Command end, String jobId, Response response) {
        if (response.status() == 200) {
            return recordResponse(end, response);
        }
        return sendCommand(createEnd(end.toBuilder().setId(jobId).build(), response))
                .thenCompose(reply -> Outcomes.getOutcome(reply).getStatus() == OutcomeStatus.OUTCOME_STATUS_ID_CONFLICT
                        ? resolveFailure(jobId, response)
                        : CompletableFuture.completedFuture(response))
                .thenCompose(resolved -> resolved.status() == 503
                        ? CompletableFuture.completedFuture(resolved)
                        : recordResponse(end, resolved));
    }

    /** Returns the response of an operation whose command is recorded under {@code jobId}, although it ended here with {@code failure}. */
    private CompletableFuture<Response> resolveFailure(String jobId, Response failure) {
        AdminRequest.Builder outcomeQuery = AdminRequest.newBuilder();
        outcomeQuery.getOutcomeBuilder().setId(jobId);
        AdminRequest.Builder jobQuery = AdminRequest.newBuilder();
        jobQuery.getJobBuilder().setJob(jobId);
        return outbox.sendUntilAnswered(outcomeQuery.build()).thenCompose(recorded -> {
            Outcome outcome = Outcomes.getOutcome(recorded);
            if (outcome.hasBackupOperationResponse()) {
                return CompletableFuture.completedFuture(decodeResponse(outcome.getBackupOperationResponse()));
            } else if (outcome.getStatus() != OutcomeStatus.OUTCOME_STATUS_OK) {
                return CompletableFuture.completedFuture(BackupResponses.createFailure(outcome));
            }
            return outbox.sendUntilAnswered(jobQuery.build())
                    .thenApply(reply -> reply.hasJob()
                            ? BackupResponses.describeJob(reply.getJob(), failure)
                            : BackupResponses.describeSchedule(recorded.getCommand(), failure));
        });
    }

    private static Response decodeResponse(BackupOperationResponse recorded) {
        return Response.create(
                recorded.getHttpStatus(), "application/json", recorded.getBody().getBytes(UTF_8));
    }

    private Command createBegin(BeginBackupOperationRecord operation, String caller) {
        return Command.newBuilder()
                .setId(BackupOperationIds.getBeginId(operation.getId()))
                .setCaller(caller)
                .setInvocation(ThreadLocalRandom.current().nextLong())
                .setBeginBackupOperation(operation.toBuilder().setNodeId(nodeId))
                .build();
    }

    private static Command createEmptyEnd(Command begin) {
        return Command.newBuilder()
                .setId(BackupOperationIds.getEndId(
                        begin.getBeginBackupOperation().getId()))
                .setCaller(begin.getCaller())
                .build();
    }

    private static Response createRefusal(Outcome outcome) {
        return Response.createError(
                outcome.getStatus(),
                outcome.getStatus() == OutcomeStatus.OUTCOME_STATUS_ID_CONFLICT
                        ? BackupHandlers.ID_CONFLICT_REASON
                        : outcome.getReason());
    }

    /** Completes with whether any node has begun an operation with the id of {@code operation}. */
    CompletableFuture<Boolean> isRecorded(BeginBackupOperationRecord operation) {
        AdminRequest.Builder query = AdminRequest.newBuilder();
        query.getOutcomeBuilder().setId(BackupOperationIds.getBeginId(operation.getId()));
        return outbox.sendUntilAnswered(query.build())
                .thenApply(reply -> Outcomes.getOutcome(reply).getStatus() == OutcomeStatus.OUTCOME_STATUS_OK);
    }

    private CompletableFuture<?> recoverCommand(Command command) {
        return command.hasBeginBackupOperation()
                ? beginOperation(command, () -> CompletableFuture.completedFuture(createInterruptedResponse()))
                : sendCommand(command).thenRun(() -> outbox.deleteCommand(command));
    }

    private CompletableFuture<Response> beginOperation(Command begin, Supplier<CompletableFuture<Response>> runner) {
        Command end = createEmptyEnd(begin);
        return sendCommand(begin)
                .thenCompose(reply -> {
                    Outcome outcome = Outcomes.getOutcome(reply);
                    if (outcome.getStatus() != OutcomeStatus.OUTCOME_STATUS_OK) {
                        return CompletableFuture.completedFuture(createRefusal(outcome));
                    }
                    return reply.getCommand().getReplayed()
                            ? findResponse(end, outcome.getNodeId())
                            : runner.get().thenCompose(response -> recordResponse(end, response));
                })
                .thenApply(response -> {
                    outbox.deleteCommand(begin);
                    return response;
                });
    }

    private CompletableFuture<Response> findRecordedResponse(
            Command end, Supplier<CompletableFuture<Response>> fallback) {
        AdminRequest.Builder query = AdminRequest.newBuilder();
        query.getOutcomeBuilder().setId(end.getId());
        return outbox.sendUntilAnswered(query.build()).thenCompose(reply -> {
            Outcome outcome = Outcomes.getOutcome(reply);
            if (outcome.hasBackupOperationResponse()) {
                return CompletableFuture.completedFuture(decodeResponse(outcome.getBackupOperationResponse()));
            }
            return fallback.get();
        });
    }

    private CompletableFuture<Response> findResponse(Command end, int runningNode) {
        return findRecordedResponse(
                end,
                () -> mayBeRunningOn(runningNode).thenCompose(mayBeRunning -> {
                    if (mayBeRunning) {
                        return CompletableFuture.completedFuture(Response.createError(
                                OutcomeStatus.OUTCOME_STATUS_RETRYABLE,
                                "the operation runs on the node with id " + runningNode
                                        + ", or that node is down or has just left; send the same request again"));
                    }
                    // If a response is still on its way, the first one counts.
                    return sendCommand(createEnd(end, createInterruptedResponse()))
                            .thenCompose(unused -> findResponse(end, runningNode));
                }));
    }

    BackupLease createLease() {
        return new BackupLease(
                this::checkOwnMembership, BackupLease.DURATION, BackupLease.EXIT_TIMEOUT, this::exitNode);
    }

    /** An exception on the event loop ends the process. */
    private void exitNode() {
        eventLoop.execute(() -> {
            throw new UncheckedIOException(
                    "an HTTP restore, export or import still runs " + BackupLease.EXIT_TIMEOUT.toSeconds()
                            + " s after the end of its lease; check whether its file system hangs",
                    new InterruptedIOException());
        });
    }

    /** Completes with whether the leader confirms that this node is a member. Any thread may call it. */
    CompletableFuture<Boolean> checkOwnMembership() {
        return CompletableFuture.completedFuture(nodeId)
                .thenComposeAsync(id -> checkMembership(id, /* resultOnError= */ false), eventLoop);
    }

    private CompletableFuture<Boolean> mayBeRunningOn(int runningNode) {
        if (runningNode == nodeId) {
            return CompletableFuture.completedFuture(false);
        }
        return checkMembership(runningNode, /* resultOnError= */ true)
                .thenApply(isMember -> isMember
                        || clockMs.getAsLong()
                                        - removalTimesMs.computeIfAbsent(runningNode, unused -> clockMs.getAsLong())
                                < BackupLease.REMOVAL_DELAY.toMillis());
    }

    /** Asks the leader, because a cached topology may predate the addition or the removal of {@code checkedNode}. */
    private CompletableFuture<Boolean> checkMembership(int checkedNode, boolean resultOnError) {
        AdminRequest.Builder query = AdminRequest.newBuilder();
        query.getTopologyBuilder().setLinearizable(true);
        return outbox.sendUntilAnswered(query.build())
                .thenApply(reply -> !reply.hasTopology()
                        ? resultOnError
                        : reply.getTopology().getNodesList().stream().anyMatch(node -> node.getId() == checkedNode));
    }

    /** Completes with {@code response}, unless another one was recorded first. */
    private CompletableFuture<Response> recordResponse(Command end, Response response) {
        Command command = createEnd(end, response);
        return outbox.saveCommand(command)
                .thenComposeAsync(unused -> sendCommand(command), eventLoop)
                .thenComposeAsync(
                        reply -> {
                            outbox.deleteCommand(command);
                            return Outcomes.getOutcome(reply).getStatus() == OutcomeStatus.OUTCOME_STATUS_ID_CONFLICT
                                    ? findResponse(end, nodeId)
                                    : CompletableFuture.completedFuture(response);
                        },
                        eventLoop);
    }

    private CompletableFuture<AdminReply> sendCommand(Command command) {
        return outbox.sendUntilAnswered(
                AdminRequest.newBuilder().setCommand(command).build());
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
        return BackupResponses.createUnknownOutcome("the node that ran it has restarted or left the cluster");
    }
}
