package io.shardfence.shard.backup;

import io.shardfence.protocol.env.BackupWorkers;
import io.shardfence.protocol.env.Scheduler;
import io.shardfence.protocol.wire.BackupReply;
import io.shardfence.protocol.wire.JobReply;
import io.shardfence.protocol.wire.RepositoryTask;
import io.shardfence.protocol.wire.ResultCode;
import io.shardfence.protocol.wire.TaskResult;
import io.shardfence.protocol.wire.WorkProgress;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/**
 * The repository tasks that this server runs for the coordinator's leader, or whose results it still has. A later leader asks for the
 * result of each task of its job's stage, which may last for hours. So a result stays until it is cancelled, or its slot is needed.
 */
public final class ServerTasks {
    /** An unfinished task that nobody polls for this long, as when no leader is elected, is cancelled and forgotten. */
    private static final long IDLE_TIMEOUT_MS = 30_000;

    private static final int MAX_TASK_COUNT = 1_024;

    private final Scheduler scheduler;
    private final BackupWork backupWork;
    /** In the order of their starts. */
    private final Map<Long, Task> tasksById = new LinkedHashMap<>();

    private static final class Task {
        final JobReply.Builder reply = JobReply.newBuilder().setCode(ResultCode.RESULT_CODE_OK);
        Scheduler.Cancellable work = () -> {};
        Scheduler.Cancellable idleTimer = () -> {};

        boolean isComplete() {
            return reply.getBackup().getProgress().getComplete();
        }

        void recordEnd(WorkProgress progress, TaskResult result) {
            reply.setResult(result).setBackup(BackupReply.newBuilder().setProgress(progress));
            // The work refers to its request, which has the job's secrets.
            work = () -> {};
            if (isComplete()) {
                idleTimer.cancel();
            }
        }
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
        } else if (tasksById.size() == MAX_TASK_COUNT && !tasksById.containsKey(request.getId()) && !evictResult()) {
            return JobReply.newBuilder().setCode(ResultCode.RESULT_CODE_OVERLOADED);
        }
        Task task = tasksById.computeIfAbsent(request.getId(), id -> {
            Task started = new Task();
            started.work = workers.get().startTask(request, started::recordEnd);
            return started;
        });
        task.idleTimer.cancel();
        if (!task.reply.getBackup().getProgress().getFailure().isEmpty()) {
            tasksById.remove(request.getId());
        } else if (!task.isComplete()) {
            long id = request.getId();
            task.idleTimer = scheduler.schedule(IDLE_TIMEOUT_MS, () -> cancelTask(id));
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

    /** Forgets the oldest complete task, and returns whether there was one. */
    private boolean evictResult() {
        Optional<Long> oldestId = tasksById.entrySet().stream()
                .filter(entry -> entry.getValue().isComplete())
                .map(Map.Entry::getKey)
                .findFirst();
        oldestId.ifPresent(this::cancelTask);
        return oldestId.isPresent();
    }
}
