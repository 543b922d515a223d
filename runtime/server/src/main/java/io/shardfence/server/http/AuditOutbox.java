package io.shardfence.server.http;

import io.shardfence.config.DurableFiles;
import io.shardfence.httpapi.InvalidInputException;
import io.shardfence.httpapi.Json;
import io.shardfence.httpapi.ProtoBinder;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.server.node.NodeContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings the commands that a node executes by itself into the audit log. The coordinators may have no quorum at that
 * time, so each stays in a file until they have recorded it.
 */
final class AuditOutbox implements CommandOutbox {
    private static final Logger LOG = LoggerFactory.getLogger(AuditOutbox.class);
    private static final String FILE_PREFIX = "unaudited-";
    private static final String FILE_SUFFIX = ".json";
    private static final long REQUEST_TIMEOUT_MS = 30_000;
    private static final long RETRY_DELAY_MS = 1_000;

    private final NodeContext context;
    private final Executor fileExecutor;
    private final Path directory;

    AuditOutbox(NodeContext context, Executor fileExecutor) {
        this.context = context;
        this.fileExecutor = fileExecutor;
        directory = context.clusterFile().getDataDirectory(context.node());
    }

    /** Returns what an earlier process left. It blocks, so it must not run on the event loop. */
    List<Command> readSavedCommands() {
        return readSavedCommands(directory);
    }

    static List<Command> readSavedCommands(Path directory) {
        List<Command> commands = new ArrayList<>();
        try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory, FILE_PREFIX + "*" + FILE_SUFFIX)) {
            for (Path path : paths) {
                try {
                    commands.add(ProtoBinder.LENIENT
                            .bindFields(Json.parseObject(Files.readAllBytes(path)), Command.newBuilder())
                            .build());
                } catch (IOException | InvalidInputException e) {
                    // The file stays as the only trace of its command, and a later start may be able to read it.
                    LOG.error("cannot read {}, so the audit log lacks its command: {}", path, e.toString());
                }
            }
            return commands;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public CompletableFuture<Void> saveCommand(Command command) {
        return CompletableFuture.runAsync(
                        () -> DurableFiles.replaceFile(getPath(command), Json.formatText(command)), fileExecutor)
                .exceptionally(failure -> {
                    LOG.warn(
                            "command {} reaches the audit log only if this process keeps running: {}",
                            command.getId(),
                            failure.toString());
                    return null;
                });
    }

    /** Retries until the coordinators have answered. It runs on the event loop. */
    void sendCommand(Command command, Runnable onRecorded) {
        sendUntilAnswered(AdminRequest.newBuilder().setCommand(command).build(), reply -> {
            deleteCommand(command);
            onRecorded.run();
        });
    }

    @Override
    public void deleteCommand(Command command) {
        fileExecutor.execute(() -> deleteFile(command));
    }

    @Override
    public CompletableFuture<AdminReply> sendUntilAnswered(AdminRequest request) {
        CompletableFuture<AdminReply> reply = new CompletableFuture<>();
        sendUntilAnswered(request, reply::complete);
        return reply;
    }

    private void sendUntilAnswered(AdminRequest request, Consumer<AdminReply> onAnswered) {
        context.client().sendAdminRequest(request, REQUEST_TIMEOUT_MS, reply -> {
            if (Outcomes.getOutcome(reply).getStatus() == OutcomeStatus.OUTCOME_STATUS_RETRYABLE) {
                context.runtime()
                        .getEnvironment()
                        .scheduler()
                        .schedule(RETRY_DELAY_MS, () -> sendUntilAnswered(request, onAnswered));
            } else {
                onAnswered.accept(reply);
            }
        });
    }

    private void deleteFile(Command command) {
        try {
            Files.deleteIfExists(getPath(command));
        } catch (IOException e) {
            LOG.warn("cannot delete {}: {}", getPath(command), e.toString());
        }
    }

    private Path getPath(Command command) {
        return directory.resolve(FILE_PREFIX + command.getId() + FILE_SUFFIX);
    }
}
