package io.shardfence.backup.load;

import com.google.protobuf.ByteString;
import io.shardfence.api.admin.AdminException;
import io.shardfence.api.backup.Failures;
import io.shardfence.backup.repository.BackupReader;
import io.shardfence.backup.repository.BlobReader;
import io.shardfence.backup.repository.Catalog;
import io.shardfence.backup.repository.ReaderThreads;
import io.shardfence.backup.repository.Repository;
import io.shardfence.config.ClusterFile;
import io.shardfence.config.ConfigException;
import io.shardfence.protocol.Protos;
import io.shardfence.protocol.env.LoadWorkers;
import io.shardfence.protocol.wire.BackupManifest;
import io.shardfence.protocol.wire.FileRange;
import io.shardfence.protocol.wire.LoadSource;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.RepositoryAccess;
import io.shardfence.protocol.wire.ServeFiles;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a server's builds of table files on a few threads, and keeps their source open. No failure of theirs ends the server. */
public final class SourceReaders implements LoadWorkers {
    private static final Logger LOG = LoggerFactory.getLogger(SourceReaders.class);

    /** Also on a machine with fewer cores, because the threads wait for the repository. */
    private static final int THREAD_COUNT = 8;

    private static final long IDLE_TIMEOUT_SECONDS = 30;

    private final ClusterFile clusterFile;
    private final Executor logicExecutor;
    private final ThreadPoolExecutor threads = new ThreadPoolExecutor(
            THREAD_COUNT,
            THREAD_COUNT,
            IDLE_TIMEOUT_SECONDS,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            SourceReaders::createThread);
    private final CommandFiles commandFiles = new CommandFiles(System::nanoTime);
    private final LongAdder readRowCount = new LongAdder();

    /** The source of the latest task, unless it has failed or is idle. Only the logic thread uses it. */
    private @Nullable OpenSource current;

    private String loggedFailure = "";

    /** A source that its first task opens. The counts belong to the logic thread. */
    private final class OpenSource {
        final LoadSource source;
        final RepositoryAccess access;
        int runningCount;
        long startedCount;
        private @Nullable Repository repository;
        private @Nullable BackupReader reader;
        private @Nullable Semaphore taskPermits;

        OpenSource(LoadSource source, RepositoryAccess access) {
            this.source = source;
            this.access = access;
        }

        synchronized BackupReader getReader() throws IOException {
            if (reader == null && source.getServedManifest().isEmpty()) {
                repository = repository != null ? repository : openRepository(access);
                reader = new BackupReader(
                        repository, new Catalog(repository).readManifestForRestore(source.getBackupId()));
            } else if (reader == null) {
                BackupManifest manifest = BackupManifest.parseFrom(source.getServedManifest());
                reader = new BackupReader(
                        BlobReader.createUnencrypted((file, offset, maxBytes) ->
                                commandFiles.readRange(manifest.getRepositoryId(), file, offset, maxBytes)),
                        manifest);
            }
            return reader;
        }

        /** Each running task holds blocks of every layer, so a backup of many layers gets fewer threads. */
        synchronized Semaphore getTaskPermits() throws IOException {
            if (taskPermits == null) {
                taskPermits = new Semaphore(
                        ReaderThreads.getThreadCount(
                                Runtime.getRuntime().maxMemory(), getReader().getLayerCount(), 0),
                        /* fair= */ true);
            }
            return taskPermits;
        }

        synchronized void close() {
            if (repository != null) {
                repository.close();
            }
        }
    }

    /** Counts the rows that {@code rows} supplies. */
    private record CountingReader(RowReader rows, LongAdder rowCount) implements RowReader {
        @Override
        public boolean readRows(long firstPosition, long lastPosition, RowVisitor visitor) throws IOException {
            return readRows(firstPosition, ByteString.EMPTY, lastPosition, visitor);
        }

        @Override
        public boolean readRows(long firstPosition, ByteString firstKey, long lastPosition, RowVisitor visitor)
                throws IOException {
            return rows.readRows(firstPosition, firstKey, lastPosition, (position, row) -> {
                rowCount.increment();
                return visitor.visitRow(position, row);
            });
        }
    }

    public SourceReaders(ClusterFile clusterFile, Executor logicExecutor) {
        this.clusterFile = clusterFile;
        this.logicExecutor = logicExecutor;
        threads.allowCoreThreadTimeOut(true);
    }

    @Override
    public void startTask(LoadSource source, RepositoryAccess access, Task task, Consumer<@Nullable Failure> onEnd) {
        if (current == null || !current.source.equals(source) || !current.access.equals(access)) {
            replaceSource(new OpenSource(source, access));
        }
        OpenSource opened = Objects.requireNonNull(current);
        opened.runningCount++;
        opened.startedCount++;
        threads.execute(() -> {
            Failure failure = runTask(opened, task);
            logicExecutor.execute(() -> {
                endTask(opened, failure);
                onEnd.accept(failure);
            });
        });
    }

    /** The bytes count too, because a build needs a block of each of an import's many runs before its first row. */
    @Override
    public long getReadCount() {
        return readRowCount.sum() + commandFiles.getReceivedByteCount();
    }

    @Override
    public void serveFiles(ServeFiles answers, Consumer<List<FileRange>> onReads) {
        commandFiles.addPoll(answers, reads -> logicExecutor.execute(() -> onReads.accept(reads)));
    }

    @Override
    public void probeCommand(LoadSource source, Consumer<@Nullable Failure> onEnd) {
        String sourceId = Protos.parseAliased(BackupManifest.parser(), source.getServedManifest())
                .getRepositoryId();
        var unused = commandFiles
                .sendProbe(sourceId)
                .whenComplete((answer, timeout) -> logicExecutor.execute(
                        () -> onEnd.accept(timeout == null ? null : new Failure(CommandFiles.SILENCE_MESSAGE, false))));
    }

    private @Nullable Failure runTask(OpenSource opened, Task task) {
        try {
            Semaphore permits = opened.getTaskPermits();
            permits.acquireUninterruptibly();
            try {
                task.runTask(new CountingReader(opened.getReader().createRowReader(), readRowCount));
            } finally {
                permits.release();
            }
            return null;
        } catch (AdminException e) {
            return new Failure(
                    e.getOutcome().getReason(), e.getOutcome().getStatus() == OutcomeStatus.OUTCOME_STATUS_REJECTED);
        } catch (IOException | RuntimeException | LinkageError e) {
            return new Failure(
                    e.getClass() == IOException.class ? String.valueOf(e.getMessage()) : e.toString(), false);
        }
    }

    /** After a failure the source is opened again, because the operator may have mounted it or changed the cluster file. */
    private void endTask(OpenSource opened, @Nullable Failure failure) {
        opened.runningCount--;
        if (failure != null && !failure.reason().equals(loggedFailure)) {
            loggedFailure = failure.reason();
            LOG.warn("cannot build a table file for job {}: {}", opened.source.getJob(), failure.reason());
        }
        if (!opened.equals(current)) {
            closeIfUnused(opened);
        } else if (failure != null) {
            replaceSource(null);
        } else if (opened.runningCount == 0) {
            long startedCount = opened.startedCount;
            CompletableFuture.delayedExecutor(IDLE_TIMEOUT_SECONDS, TimeUnit.SECONDS, logicExecutor)
                    .execute(() -> {
                        if (opened.equals(current) && opened.startedCount == startedCount) {
                            replaceSource(null);
                        }
                    });
        }
    }

    private void replaceSource(@Nullable OpenSource replacement) {
        if (current != null) {
            closeIfUnused(current);
        }
        current = replacement;
    }

    private void closeIfUnused(OpenSource opened) {
        if (opened.runningCount == 0) {
            threads.execute(opened::close);
        }
    }

    /** Reads the cluster file again, so that a change of its list needs no restart. A server that sees no repository rejects nothing. */
    private Repository openRepository(RepositoryAccess access) throws IOException {
        Optional<String> refusal;
        try {
            refusal = clusterFile.readCurrentFile().findRepositoryRefusal(access.getLocation(), access.getS3Endpoint());
        } catch (ConfigException e) {
            throw new IOException("cannot check allowed_repositories: " + e.getMessage(), e);
        }
        if (refusal.isPresent()) {
            throw Failures.createRejected(refusal.get());
        }
        try {
            return Repository.open(access);
        } catch (AdminException e) {
            throw new IOException(
                    e.getOutcome().getReason() + "; every server must see the same repository at that location", e);
        }
    }

    @SuppressWarnings("ThreadPriorityCheck") // Compression must not delay the logic thread on a busy core.
    private static Thread createThread(Runnable task) {
        Thread thread = new Thread(task, "shardfence-load");
        thread.setDaemon(true);
        thread.setPriority(Thread.MIN_PRIORITY);
        return thread;
    }
}
