package io.shardfence.backup.job;

import io.shardfence.api.admin.AdminException;
import io.shardfence.backup.repository.Catalog;
import io.shardfence.backup.repository.JobMarkers;
import io.shardfence.backup.repository.PartWriter;
import io.shardfence.backup.repository.Repository;
import io.shardfence.backup.store.ObjectStore;
import io.shardfence.config.ClusterFile;
import io.shardfence.config.ConfigException;
import io.shardfence.protocol.env.BackupWorkers;
import io.shardfence.protocol.env.BackupWorkers.CutSource;
import io.shardfence.protocol.env.Scheduler;
import io.shardfence.protocol.env.TokenBucket;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.RepositoryAccess;
import io.shardfence.protocol.wire.RepositoryTask;
import io.shardfence.protocol.wire.TaskResult;
import io.shardfence.protocol.wire.WorkProgress;
import java.io.IOException;
import java.nio.file.InvalidPathException;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a server's uploads and probes on a few threads. No failure of theirs ends the server. */
public final class ServerWorkers implements BackupWorkers {
    static final int THREAD_COUNT = BackupWorkers.MAX_UPLOAD_COUNT;

    private static final Logger LOG = LoggerFactory.getLogger(ServerWorkers.class);
    /** Each upload holds up to three files in memory. */
    private static final int MAX_FILE_BYTES = 32 << 20;

    private static final String MISSING_MARKER =
            " lacks a file that the command has written; does this server see a copy?";

    private final ClusterFile clusterFile;
    private final Executor logicExecutor;

    private final ExecutorService threads = Executors.newFixedThreadPool(THREAD_COUNT, ServerWorkers::createThread);
    /** No upload waits for a verification. */
    private final ExecutorService verifyThreads =
            Executors.newFixedThreadPool(THREAD_COUNT, ServerWorkers::createThread);
    /** {@link #mergeSlots} bounds those that run. */
    private final ExecutorService mergeThreads = Executors.newCachedThreadPool(ServerWorkers::createThread);

    private final MergeSlots mergeSlots = new MergeSlots();

    /** For the other tasks, which must not wait for one that hangs on another repository. {@link #shareQueues} bounds the numerous kinds. They are short and have timeouts, so they run at normal priority. */
    private final ExecutorService taskThreads = Executors.newCachedThreadPool(ServerWorkers::createTaskThread);

    private final TaskQueues shareQueues;

    private final SharedRepository sharedRepository = new SharedRepository();

    private volatile @Nullable TokenBucket readLimit;

    private interface Work {
        WorkProgress.Builder run(Repository repository, Consumer<WorkProgress.Builder> reporter)
                throws IOException, InterruptedException;
    }

    public ServerWorkers(ClusterFile clusterFile, Executor logicExecutor) {
        this.clusterFile = clusterFile;
        this.logicExecutor = logicExecutor;
        shareQueues = new TaskQueues(logicExecutor);
    }

    @Override
    public void limitReads(TokenBucket limit) {
        readLimit = limit;
    }

    @Override
    public Scheduler.Cancellable startUpload(
            String backupId, RepositoryAccess access, CutSource source, Consumer<WorkProgress> listener) {
        CutSource forwarding = new CutSource(
                source.cut(),
                source.incremental(),
                source.deleteVersions(),
                (deleteVersion, from, onPage) ->
                        logicExecutor.execute(() -> source.reader().readPage(deleteVersion, from, onPage)),
                source.isFirstUpload());
        return startWork(access, listener, (repository, reporter) -> {
            // Another replica may have finished while the coordinator had no leader.
            if (source.isFirstUpload()
                    || new Catalog(repository)
                            .findPart(backupId, source.cut().getShard())
                            .isEmpty()) {
                new PartWriter(repository, backupId, forwarding, MAX_FILE_BYTES).writePart(reporter);
            }
            return WorkProgress.newBuilder();
        });
    }

    @Override
    public Scheduler.Cancellable startTask(RepositoryTask task, BiConsumer<WorkProgress, TaskResult> listener) {
        // A job sends these for all shards at once, so their number grows with the shards of a server.
        boolean checksShare = task.hasCollectParts()
                || (task.hasCheckLayers() && !task.getCheckLayers().getReadsRows());
        if (!checksShare) {
            return submitTask(task, listener);
        }
        return shareQueues.addTask(
                task.getRepository().getLocation(),
                onEnd -> submitTask(task, (progress, result) -> {
                    onEnd.run();
                    listener.accept(progress, result);
                }));
    }

    private Scheduler.Cancellable submitTask(RepositoryTask task, BiConsumer<WorkProgress, TaskResult> listener) {
        AtomicReference<TaskResult> result = new AtomicReference<>(TaskResult.getDefaultInstance());
        boolean verifies = task.hasVerifyItem() || task.getCheckLayers().getReadsRows();
        Work work = (repository, reporter) -> {
            TokenBucket limit = readLimit;
            if (limit != null && (verifies || task.hasMergeItem())) {
                repository.limitReads(limit);
            }
            result.set(
                    task.hasMergeItem() ? runMergeItem(repository, task) : RepositoryTasks.runForJob(repository, task));
            return WorkProgress.newBuilder();
        };
        return startTask(
                verifies ? verifyThreads : task.hasMergeItem() ? mergeThreads : taskThreads,
                task.getRepository(),
                progress -> listener.accept(progress, Objects.requireNonNull(result.get())),
                reporter -> {
                    WorkProgress.Builder progress = runWork(task.getRepository(), false, work, reporter);
                    // The command can be repeated with --local, so its job does not wait for a mount.
                    return progress.setRejected(progress.getLacksRepository()
                            && (task.hasPlanVerify() || task.hasPlanPrune() || task.hasPlanMerge()));
                });
    }

    private TaskResult runMergeItem(Repository repository, RepositoryTask task)
            throws IOException, InterruptedException {
        String merge = task.getMergeItem().getPlan().getDirectory();
        mergeSlots.acquireSlot(merge);
        try {
            return RepositoryTasks.runForJob(repository, task);
        } finally {
            mergeSlots.releaseSlot(merge);
        }
    }

    private Scheduler.Cancellable startWork(RepositoryAccess access, Consumer<WorkProgress> listener, Work work) {
        // A directory's mount can change between two uploads, and its check is cheap.
        boolean sharesRepository = access.getLocation().startsWith(ObjectStore.S3_SCHEME);
        return startTask(threads, access, listener, reporter -> runWork(access, sharesRepository, work, reporter));
    }

    private Scheduler.Cancellable startTask(
            ExecutorService executor,
            RepositoryAccess access,
            Consumer<WorkProgress> listener,
            Function<Consumer<WorkProgress.Builder>, WorkProgress.Builder> task) {
        AtomicBoolean cancelled = new AtomicBoolean();
        Consumer<WorkProgress.Builder> reporter = progress -> logicExecutor.execute(() -> {
            if (!cancelled.get()) {
                logFailure(access, progress.getFailure());
                listener.accept(progress.build());
            }
        });
        Future<?> future =
                executor.submit(() -> reporter.accept(findRefusal(access).orElseGet(() -> task.apply(reporter))));
        return () -> {
            cancelled.set(true);
            // An interrupt closes the thread's file, which waits for the repository.
            var unused = CompletableFuture.runAsync(() -> future.cancel(true));
        };
    }

    /** Work that a former leader has started can outlast its job, whose end deletes the marker. Only a running job can tell this from a copy, and reports it. */
    private static void logFailure(RepositoryAccess access, String failure) {
        if (failure.contains(MISSING_MARKER)) {
            LOG.info(
                    "skipped work on {}: the job has ended, or its marker file is not visible here",
                    access.getLocation());
        } else if (!failure.isEmpty()) {
            LOG.warn("work on a backup failed: {}", failure);
        }
    }

    @SuppressWarnings("ThreadPriorityCheck") // Compression must not delay the logic thread on a busy core.
    private static Thread createThread(Runnable task) {
        Thread thread = createTaskThread(task);
        thread.setPriority(Thread.MIN_PRIORITY);
        return thread;
    }

    private static Thread createTaskThread(Runnable task) {
        Thread thread = new Thread(task, "shardfence-backup");
        thread.setDaemon(true);
        return thread;
    }

    /** Reads the cluster file again, so that a change of its list needs no restart. */
    private Optional<WorkProgress.Builder> findRefusal(RepositoryAccess access) {
        try {
            return clusterFile
                    .readCurrentFile()
                    .findRepositoryRefusal(access.getLocation(), access.getS3Endpoint())
                    .map(reason -> WorkProgress.newBuilder()
                            .setFailure(reason)
                            .setRejected(true)
                            .setRefusesLocation(true));
        } catch (ConfigException e) {
            // This is no rejection, so that one server's invalid file leaves the work to the other replicas.
            return Optional.of(
                    WorkProgress.newBuilder().setFailure("cannot check allowed_repositories: " + e.getMessage()));
        } catch (InvalidPathException e) {
            return Optional.of(createFailure(e));
        }
    }

    private static WorkProgress.Builder createFailure(Throwable cause) {
        return WorkProgress.newBuilder()
                .setFailure(
                        cause.getClass() == IOException.class ? String.valueOf(cause.getMessage()) : cause.toString());
    }

    private WorkProgress.Builder runWork(
            RepositoryAccess access, boolean sharesRepository, Work work, Consumer<WorkProgress.Builder> reporter) {
        try {
            Optional<SharedRepository.Entry> shared =
                    sharesRepository ? sharedRepository.acquireEntry(access) : Optional.empty();
            SharedRepository.Entry entry;
            try {
                entry = shared.isPresent()
                        ? shared.get()
                        : sharedRepository.createEntry(access, openRepository(access));
            } catch (AdminException e) {
                return createMissingRepository(e.getOutcome().getReason())
                        .setRefusesLocation(Repository.hasAnyBackup(access));
            }
            boolean hasFailed = true;
            try {
                if (shared.isEmpty()
                        && !access.getMarker().isEmpty()
                        && !JobMarkers.hasMarker(entry.repository, access.getMarker())) {
                    return createMissingRepository(access.getLocation() + MISSING_MARKER);
                } else if (shared.isEmpty() && sharesRepository) {
                    entry.share();
                }
                WorkProgress.Builder progress = work.run(entry.repository, reporter);
                hasFailed = false;
                return progress.setComplete(true);
            } finally {
                entry.release(hasFailed);
            }
        } catch (AdminException e) {
            return WorkProgress.newBuilder()
                    .setFailure(e.getOutcome().getReason())
                    .setRejected(e.getOutcome().getStatus() == OutcomeStatus.OUTCOME_STATUS_REJECTED);
        } catch (IOException | InterruptedException | RuntimeException | LinkageError e) {
            WorkProgress.Builder failure = createFailure(e);
            return failure.getFailure().contains("ExpiredToken")
                    ? failure.setExpiredTokenHash(access.getS3SessionToken().hashCode())
                    : failure;
        }
    }

    private static Repository openRepository(RepositoryAccess access) throws IOException {
        return Repository.open(
                access.getUsesServerKey()
                        ? Repository.bindAccess(
                                access.toBuilder()
                                        .setKey(RepositoryAccesses.readConfiguredKey())
                                        .build(),
                                access.getRepositoryId())
                        : access);
    }

    private static WorkProgress.Builder createMissingRepository(String reason) {
        return WorkProgress.newBuilder()
                .setFailure(reason + "; every server must see the same repository at that location")
                .setLacksRepository(true);
    }
}
