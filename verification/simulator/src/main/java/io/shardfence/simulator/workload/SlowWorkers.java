package io.shardfence.simulator.workload;

import io.shardfence.protocol.env.BackupWorkers;
import io.shardfence.protocol.env.Scheduler;
import io.shardfence.protocol.wire.RepositoryAccess;
import io.shardfence.protocol.wire.RepositoryTask;
import io.shardfence.protocol.wire.TaskResult;
import io.shardfence.protocol.wire.WorkProgress;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Delays the end of each task and upload of other workers, or replaces it with a failure. */
public record SlowWorkers(Scheduler scheduler, BackupWorkers workers, Behavior behavior) implements BackupWorkers {
    private static final long PROGRESS_INTERVAL_MS = 20_000;
    private static final WorkProgress FAILURE =
            WorkProgress.newBuilder().setFailure("the store refuses").build();

    public interface Behavior {
        Work startTask(RepositoryTask task);

        Work startUpload(String backupId, int shard);
    }

    /** {@code onComplete} runs unless the work fails or is cancelled. An upload that {@code advances} reports more bytes now and then. */
    public record Work(long durationMs, boolean advances, boolean fails, Runnable onComplete) {}

    @Override
    public Scheduler.Cancellable startUpload(
            String backupId, RepositoryAccess repository, CutSource source, Consumer<WorkProgress> listener) {
        Work work = behavior.startUpload(backupId, source.cut().getShard());
        AtomicBoolean cancelled = new AtomicBoolean();
        Consumer<WorkProgress> reporter = progress -> {
            if (!cancelled.get()) {
                if (progress.getComplete()) {
                    work.onComplete().run();
                }
                listener.accept(progress);
            }
        };
        // The rows are read at once, because the server may have crashed by the end of the delay.
        Scheduler.Cancellable upload = work.fails()
                ? scheduler.schedule(work.durationMs(), () -> reporter.accept(FAILURE))
                : workers.startUpload(backupId, repository, source, end -> reportProgress(work, 0, end, reporter));
        return () -> {
            cancelled.set(true);
            upload.cancel();
        };
    }

    @Override
    public Scheduler.Cancellable startTask(RepositoryTask task, BiConsumer<WorkProgress, TaskResult> listener) {
        Work work = behavior.startTask(task);
        Scheduler.Cancellable[] current = {() -> {}};
        current[0] = scheduler.schedule(work.durationMs(), () -> {
            if (work.fails()) {
                listener.accept(FAILURE, TaskResult.getDefaultInstance());
            } else {
                current[0] = workers.startTask(task, (progress, result) -> {
                    work.onComplete().run();
                    listener.accept(progress, result);
                });
            }
        });
        return () -> current[0].cancel();
    }

    private void reportProgress(Work work, long elapsedMs, WorkProgress end, Consumer<WorkProgress> reporter) {
        if (elapsedMs >= work.durationMs()) {
            reporter.accept(end);
            return;
        }
        reporter.accept(WorkProgress.newBuilder()
                .setByteCount(work.advances() ? 1 + elapsedMs : 0)
                .build());
        long delayMs = Math.min(PROGRESS_INTERVAL_MS, work.durationMs() - elapsedMs);
        scheduler.schedule(delayMs, () -> reportProgress(work, elapsedMs + delayMs, end, reporter));
    }
}
