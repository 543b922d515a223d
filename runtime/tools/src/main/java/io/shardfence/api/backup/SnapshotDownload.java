package io.shardfence.api.backup;

import io.shardfence.api.admin.AdminException;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.config.DurableFiles;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.Row;
import io.shardfence.routing.SnapshotSink;
import io.shardfence.routing.SnapshotSink.Header;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** Streams one shard's snapshot into a file. The client requests a bounded number of pages ahead of the writer. */
public final class SnapshotDownload {
    /** A snapshot lives on one replica, so losing that replica means starting again on the next leader. */
    private static final int MAX_ATTEMPT_COUNT = 4;

    private final SnapshotWriter writer;
    private final BlockingQueue<Step> steps = new LinkedBlockingQueue<>();
    private SnapshotSink.@Nullable Header header;
    private boolean isComplete;

    /** Work that the event loop hands to the writing thread. */
    private interface Step {
        void run() throws IOException;
    }

    private SnapshotDownload(SnapshotWriter writer) {
        this.writer = writer;
    }

    /**
     * Blocks until {@code output} is complete and durable. On failure an existing {@code output} is untouched.
     *
     * @throws AdminException {@code rejected} if no acknowledged stop is in effect, {@code invalid} or {@code retryable}
     */
    public static SnapshotInfo downloadSnapshot(ShardfenceClient client, int shard, Path output, FinalCheck finalCheck)
            throws IOException, InterruptedException {
        // The file replaces a symbolic link, and not its target, so only the checks count.
        DurableFiles.resolveReplaceableFile(output);
        DurableFiles.createDirectories(
                Objects.requireNonNull(output.toAbsolutePath().getParent()));
        return downloadIntoExistingDirectory(
                (sink, attempt) -> client.streamSnapshot(shard, sink), 1, output, finalCheck);
    }

    /** {@code starter} gets the number of the attempt, from 1, and can choose among {@code sourceCount} sources by it. */
    static SnapshotInfo downloadIntoExistingDirectory(
            ObjIntConsumer<SnapshotSink> starter, int sourceCount, Path output, FinalCheck finalCheck)
            throws IOException, InterruptedException {
        for (int attempt = 1; ; attempt++) {
            try (SnapshotWriter writer = new SnapshotWriter(output)) {
                SnapshotDownload download = new SnapshotDownload(writer);
                try {
                    starter.accept(download.new QueueingSink(), attempt);
                    download.runSteps();
                } catch (AdminException e) {
                    // Before the cut, the client has already retried for its whole timeout.
                    boolean wasInterrupted = (download.header != null || attempt < sourceCount)
                            && e.getOutcome().getStatus() == OutcomeStatus.OUTCOME_STATUS_RETRYABLE;
                    if (!wasInterrupted || attempt == MAX_ATTEMPT_COUNT) {
                        throw e;
                    }
                    continue;
                }
                finalCheck.run();
                return writer.commitFile(Objects.requireNonNull(download.header));
            }
        }
    }

    private void runSteps() throws IOException, InterruptedException {
        while (!isComplete) {
            steps.take().run();
        }
    }

    private final class QueueingSink implements SnapshotSink {
        @Override
        public void onOpen(Header opened) {
            steps.add(() -> {
                header = opened;
                writer.writeHeader(opened);
            });
        }

        @Override
        public void onRows(List<Row> rows, Runnable resume) {
            steps.add(() -> {
                resume.run();
                writer.writeRows(rows);
            });
        }

        @Override
        public void onComplete() {
            steps.add(() -> isComplete = true);
        }

        @Override
        public void onFailure(Outcome outcome) {
            steps.add(() -> {
                throw new AdminException(outcome);
            });
        }
    }
}
