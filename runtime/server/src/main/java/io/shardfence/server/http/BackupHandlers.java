package io.shardfence.server.http;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_ID_CONFLICT;
import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_INVALID;
import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_RETRYABLE;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.shardfence.config.ClusterFile;
import io.shardfence.coordinator.state.OperationIds;
import io.shardfence.httpapi.BackupOperation;
import io.shardfence.httpapi.InvalidInputException;
import io.shardfence.httpapi.ProtoBinder;
import io.shardfence.httpapi.RequestFields;
import io.shardfence.httpapi.SelectorFields;
import io.shardfence.protocol.BackupOperationIds;
import io.shardfence.protocol.wire.BackupOperationRequest;
import io.shardfence.protocol.wire.BeginBackupOperationRecord;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The routes of {@link BackupOperation}. An operation outlasts its request, so the caller polls by repeating the id. */
final class BackupHandlers {
    static final String ID_CONFLICT_REASON = "the id was used with other arguments";

    private static final int MAX_RUNNING_COUNT = 2;
    private static final int MAX_RETAINED_COUNT = 100;

    private final ClusterFile clusterFile;

    private final Executor executor;
    private final CommandRunner commandRunner;
    private final BackupOperationLog log;
    /** Oldest first. Only the event loop uses it. */
    private final Map<String, Task> tasksById = new LinkedHashMap<>();

    /** {@code hasStarted} is true once the coordinators have given the id to this task, which proves its arguments. */
    private record Task(
            BeginBackupOperationRecord operation, AtomicBoolean hasStarted, CompletableFuture<Response> response) {
        /** After a 400, another node may still begin the operation. */
        boolean isFinal() {
            return response.isDone()
                    && !response.isCompletedExceptionally()
                    && response.join().status() != 400
                    && response.join().status() != 503;
        }
    }

    BackupHandlers(ClusterFile clusterFile, Executor executor, CommandRunner commandRunner, BackupOperationLog log) {

        this.commandRunner = commandRunner;
        this.clusterFile = clusterFile;

        this.executor = executor;
        this.log = log;
    }

    List<Route> createRoutes() {
        return Stream.of(BackupOperation.values())
                .map(operation -> new Route(
                        "POST",
                        operation.getPath(),
                        Route.Access.OPERATOR,
                        request -> handleRequest(operation, request)))
                .toList();
    }

    private CompletableFuture<Response> handleRequest(BackupOperation operation, Request request) {
        Map<String, @Nullable Object> fields = request.parseFields();
        SelectorFields.requireAllValues(fields);
        fields.values().removeIf(Objects::isNull);
        BackupOperationRequest parsed = ProtoBinder.STRICT
                .bindFields(fields, BackupOperationRequest.newBuilder())
                .build();
        checkFields(operation, fields);
        BackupProcess process = BackupProcess.create(operation, parsed, fields.keySet());
        Map<String, @Nullable Object> arguments = new TreeMap<>(fields);
        arguments.keySet().removeAll(List.of("id", "timeout_ms"));
        // An argument has the same digest in the query and in the body.
        arguments.replaceAll((name, value) ->
                parsed.getField(BackupOperationRequest.getDescriptor().findFieldByName(name)));
        BeginBackupOperationRecord record = BackupOperationLog.describeOperation(
                parsed.getId(), operation.getPath().template(), arguments);
        tasksById.values().removeIf(other -> other.response().isDone() && !other.isFinal());
        Task task = tasksById.get(parsed.getId());
        if (task != null && !task.operation().equals(record)) {
            if (task.hasStarted().get()) {
                return completedFuture(Response.createError(OUTCOME_STATUS_ID_CONFLICT, ID_CONFLICT_REASON));
            } else if (!task.response().isDone()) {
                return completedFuture(createRunningResponse(task.operation()));
            }
            // Only the coordinators know which arguments came first.
            tasksById.remove(parsed.getId());
            task = null;
        }
        if (task == null) {
            if (tasksById.values().stream()
                            .filter(other -> !other.response().isDone())
                            .count()
                    >= MAX_RUNNING_COUNT) {
                return completedFuture(Response.createError(
                        OUTCOME_STATUS_RETRYABLE,
                        "this node already runs " + MAX_RUNNING_COUNT + " backup operations"));
            }
            task = startTask(record, request.caller(), process);
            tasksById
                    .values()
                    .removeIf(other -> tasksById.size() >= MAX_RETAINED_COUNT
                            && other.response().isDone());
            tasksById.put(parsed.getId(), task);
        }
        return task.response()
                .copy()
                .completeOnTimeout(
                        createRunningResponse(record),
                        RequestTimeouts.getTimeoutMs(parsed.getTimeoutMs(), true),
                        TimeUnit.MILLISECONDS);
    }

    /** A node that cannot run {@code process} still answers for an operation that another node has begun. */
    private Task startTask(BeginBackupOperationRecord record, HttpCaller caller, BackupProcess process) {
        AtomicBoolean hasStarted = new AtomicBoolean();
        Supplier<CompletableFuture<Response>> runner = () -> {
            hasStarted.set(true);
            return CompletableFuture.supplyAsync(
                    () -> process.runCommand(clusterFile, commandRunner, caller.token(), log::createLease), executor);
        };
        Supplier<CompletableFuture<Response>> loggedRunner =
                () -> process.operation().isJob()
                        ? log.runUntilRecorded(record, caller.formatCaller(""), runner)
                        : log.runOnce(record, caller.formatCaller(""), runner);
        String nodeError = process.nodeError();
        return new Task(
                record,
                hasStarted,
                nodeError == null
                        ? loggedRunner.get()
                        : log.isRecorded(record)
                                .thenCompose(isRecorded -> isRecorded
                                        ? loggedRunner.get()
                                        : completedFuture(Response.createError(OUTCOME_STATUS_INVALID, nodeError))));
    }

    private static Response createRunningResponse(BeginBackupOperationRecord operation) {
        String job = OperationIds.JOB_PATHS.contains(operation.getPath())
                ? " as job " + BackupOperationIds.getJobId(operation.getId())
                : "";
        return Response.createError(
                OUTCOME_STATUS_RETRYABLE,
                "the operation is running" + job + ", or waits for the coordinators; send the same request again");
    }

    private static void checkFields(BackupOperation operation, Map<String, @Nullable Object> fields) {
        for (String name : fields.keySet()) {
            if (!operation.getFields().contains(name)) {
                throw new InvalidInputException("field '" + name + "' is not one of " + operation.getFields());
            }
        }
        RequestFields.requireFields(fields, operation.getRequiredFields());
    }
}
