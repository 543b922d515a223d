package io.shardfence.simulator.workload;

import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.env.BackupWorkers;
import io.shardfence.protocol.env.BackupWorkers.CutSource;
import io.shardfence.protocol.env.Scheduler;
import io.shardfence.protocol.wire.MarkRepository;
import io.shardfence.protocol.wire.RepositoryAccess;
import io.shardfence.protocol.wire.RepositoryTask;
import io.shardfence.protocol.wire.TaskResult;
import io.shardfence.protocol.wire.WorkProgress;
import io.shardfence.simulator.cluster.Violation;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** One server's copy of a {@link MemoryRepository}. It has every marker of a command, and those that servers had written by then. */
final class RepositoryCopy implements BackupWorkers {
    private static final WorkProgress COMPLETE =
            WorkProgress.newBuilder().setComplete(true).build();
    private static final WorkProgress FAILED =
            WorkProgress.newBuilder().setFailure("this is a copy").build();

    private final Scheduler scheduler;
    private final Set<String> markers;
    private final List<String> backupIds;

    RepositoryCopy(Scheduler scheduler, Set<String> markers, List<String> backupIds) {
        this.scheduler = scheduler;
        this.markers = new TreeSet<>(markers);
        this.backupIds = backupIds;
    }

    @Override
    public Scheduler.Cancellable startUpload(
            String backupId, RepositoryAccess repository, CutSource source, Consumer<WorkProgress> listener) {
        requireMissingMarker(repository);
        return scheduler.schedule(1, () -> listener.accept(FAILED));
    }

    @Override
    public Scheduler.Cancellable startTask(RepositoryTask task, BiConsumer<WorkProgress, TaskResult> listener) {
        MarkRepository mark = task.getMark();
        if (!task.hasMark()) {
            requireMissingMarker(task.getRepository());
        } else if (backupIds.stream().anyMatch(id -> id.compareTo(mark.getMinBackupId()) >= 0)) {
            if (mark.getWrites()) {
                markers.add(mark.getMarker());
            }
            TaskResult result = TaskResult.newBuilder()
                    .setOutcome(Outcomes.createOk())
                    .setHasMarker(markers.contains(mark.getMarker()))
                    .build();
            return scheduler.schedule(1, () -> listener.accept(COMPLETE, result));
        }
        return scheduler.schedule(1, () -> listener.accept(FAILED, TaskResult.getDefaultInstance()));
    }

    private void requireMissingMarker(RepositoryAccess access) {
        if (access.getKeepsMarker() || markers.contains(access.getMarker())) {
            throw new Violation("NoJobUsesACopy", "a server works in its copy with marker " + access.getMarker());
        }
    }
}
