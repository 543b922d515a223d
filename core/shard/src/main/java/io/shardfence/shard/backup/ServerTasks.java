package io.shardfence.shard.backup;

import io.shardfence.protocol.env.BackupWorkers;
import io.shardfence.protocol.env.Scheduler;
import io.shardfence.protocol.wire.BackupReply;
import io.shardfence.protocol.wire.JobReply;
import io.shardfence.protocol.wire.RepositoryTask;
import io.shardfence.protocol.wire.ResultCode;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** The repository tasks that this server runs for the coordinator's leader, or whose results it still has. */
public final class ServerTasks {
    /** A task that nobody polls for this long, as when no leader is elected, is cancelled and forgotten. */
    private static final long IDLE_TIMEOUT_MS = 30_000;

    private static final int MAX_TASK_COUNT = 1_024;

    private final Scheduler scheduler;
    private final BackupWork backupWork;
    private final Map<Long, Task> tasksById = new TreeMap<>();

    private static final class Task {
        final JobReply.Builder reply = JobReply.newBuilder().setCode(ResultCode.RESULT_CODE_OK);
        Scheduler.Cancellable work = () -> {};
        Scheduler.Cancellable idleTimer = () -> {};
    }

    public ServerTasks(Scheduler scheduler, BackupWork backupWork) {
        this.scheduler = scheduler;
        this.backupWork = backupWork;
    }

    /** Starts the task unless it has started. A failure is reported once, and the next call tries again. */
    public JobReply.Builder pollTask(RepositoryTask request) {
        Optional<BackupWorkers> workers = backupWork.findWorkers();
        if (workers.isEmpty()) {
            return JobReply.newBuilder().setCode(ResultCode.RESULT_CODE_INVALID);
        } else if (tasksById.size() == MAX_TASK_COUNT && !tasksById.containsKey(request.getId())) {
            return JobReply.newBuilder().setCode(ResultCode.RESULT_CODE_OVERLOADED);
        }
        Task task = tasksById.computeIfAbsent(request.getId(), id -> {
            Task started = new Task();
            started.work = workers.get()
                    .startTask(
                            request,
                            (progress, result) -> started.reply
                                    .setResult(result)
                                    .setBackup(BackupReply.newBuilder().setProgress(progress)));
            return started;
        });
        task.idleTimer.cancel();
        if (task.reply.getBackup().getProgress().getFailure().isEmpty()) {
            task.idleTimer = scheduler.schedule(IDLE_TIMEOUT_MS, () -> cancelTask(request.getId()));
        } else {
            tasksById.remove(request.getId());
        }
        return task.reply.clone();
    }

    public void cancelTask(long id) {
        Task task = tasksById.remove(id);
        if (task != null) {
            task.idleTimer.cancel();
            task.work.cancel();
        }
    }
}
