package io.shardfence.server.http;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_ID_CONFLICT;
import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_RETRYABLE;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.shardfence.httpapi.BackupOperation;
import io.shardfence.httpapi.InvalidInputException;
import io.shardfence.httpapi.ProtoBinder;
import io.shardfence.httpapi.SelectorFields;
import io.shardfence.protocol.wire.BackupOperationRequest;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The routes of {@link BackupOperation}. An operation outlasts its request, so the caller polls by repeating the id. */
final class BackupHandlers {
    private static final int MAX_RUNNING_COUNT = 2;
    private static final int MAX_RETAINED_COUNT = 100;

    private final Path clusterFile;
    private final Executor executor;
    /** Oldest first. Only the event loop uses it. */
    private final Map<String, Task> tasksById = new LinkedHashMap<>();

    private record Task(BackupProcess process, CompletableFuture<Response> response) {}

    BackupHandlers(Path clusterFile, Executor executor) {
        this.clusterFile = clusterFile;
        this.executor = executor;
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
        SelectorFields.requireValues(fields);
        fields.values().removeIf(Objects::isNull);
        BackupOperationRequest parsed = ProtoBinder.STRICT
                .bindFields(fields, BackupOperationRequest.newBuilder())
                .build();
        checkFields(operation, fields);
        BackupProcess process = BackupProcess.create(operation, parsed, fields.keySet());
        Task task = tasksById.get(parsed.getId());
        if (task == null) {
            if (tasksById.values().stream()
                            .filter(other -> !other.response().isDone())
                            .count()
                    >= MAX_RUNNING_COUNT) {
                return completedFuture(Response.createError(
                        OUTCOME_STATUS_RETRYABLE,
                        "this node already runs " + MAX_RUNNING_COUNT + " backup operations"));
            }
            task = new Task(process, CompletableFuture.supplyAsync(() -> process.runCommand(clusterFile), executor));
            tasksById
                    .values()
                    .removeIf(other -> tasksById.size() >= MAX_RETAINED_COUNT
                            && other.response().isDone());
            tasksById.put(parsed.getId(), task);
        } else if (!task.process().equals(process)) {
            return completedFuture(
                    Response.createError(OUTCOME_STATUS_ID_CONFLICT, "the id was used with other arguments"));
        }
        Response running = Response.createError(
                OUTCOME_STATUS_RETRYABLE, "the operation is running; send the same request to this node again");
        return task.response()
                .copy()
                .completeOnTimeout(
                        running, RequestTimeouts.getTimeoutMs(parsed.getTimeoutMs(), true), TimeUnit.MILLISECONDS);
    }

    private static void checkFields(BackupOperation operation, Map<String, @Nullable Object> fields) {
        for (String name : fields.keySet()) {
            if (!operation.getFields().contains(name)) {
                throw new InvalidInputException("field '" + name + "' is not one of " + operation.getFields());
            }
        }
        for (String name : operation.getRequiredFields()) {
            if (Objects.equals(fields.getOrDefault(name, ""), "")) {
                throw new InvalidInputException("field '" + name + "' is required");
            }
        }
    }
}
