package io.shardfence.shard;

import io.shardfence.protocol.Limits;
import io.shardfence.protocol.env.BackupWorkers;
import io.shardfence.protocol.env.Scheduler;
import io.shardfence.protocol.wire.BackupQuery;
import io.shardfence.protocol.wire.BackupReply;
import io.shardfence.protocol.wire.ResultCode;
import io.shardfence.protocol.wire.ShardQueryReply;
import io.shardfence.protocol.wire.UploadCut;
import io.shardfence.protocol.wire.WorkProgress;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A server's access to backup repositories. */
final class BackupWork {
    /** A load that nobody polls for this long is cancelled and forgotten. */
    private static final long IDLE_TIMEOUT_MS = 30_000;

    private static final int MAX_LOAD_COUNT = 2 * Limits.MAX_SHARD_COUNT;

    private final Scheduler scheduler;
    private final JobSecrets secrets;
    private final Map<BackupQuery, Load> loads = new LinkedHashMap<>();
    private @Nullable BackupWorkers workers;

    private static final class Load {
        Scheduler.Cancellable work = () -> {};
        Scheduler.Cancellable idleTimer = () -> {};
        WorkProgress progress = WorkProgress.getDefaultInstance();
    }

    BackupWork(Scheduler scheduler) {
        this.scheduler = scheduler;
        secrets = new JobSecrets(scheduler);
    }

    JobSecrets getSecrets() {
        return secrets;
    }

    void setWorkers(BackupWorkers newWorkers) {
        workers = newWorkers;
    }

    ShardQueryReply.Builder pollUpload(PinnedCut cut, UploadCut request) {
        return workers == null
                ? QueryHandler.createReply(ResultCode.RESULT_CODE_INVALID)
                : createReply(cut.pollUpload(workers, request));
    }

    /** Starts the probe unless it has started. A failure is reported once, and the next call tries again. */
    ShardQueryReply.Builder pollLoad(BackupQuery query) {
        if (!loads.containsKey(query)) {
            if (workers == null || loads.size() == MAX_LOAD_COUNT) {
                return QueryHandler.createReply(ResultCode.RESULT_CODE_INVALID);
            }
            Load started = new Load();
            Consumer<WorkProgress> listener = update -> started.progress = update;
            started.work = workers.startProbe(query.getProbe(), listener);
            loads.put(query, started);
        }
        Load load = Objects.requireNonNull(loads.get(query));
        load.idleTimer.cancel();
        if (load.progress.getFailure().isEmpty()) {
            load.idleTimer = scheduler.schedule(IDLE_TIMEOUT_MS, () -> {
                load.work.cancel();
                loads.remove(query);
            });
        } else {
            loads.remove(query);
        }
        return createReply(load.progress);
    }

    private static ShardQueryReply.Builder createReply(WorkProgress progress) {
        return QueryHandler.createReply(ResultCode.RESULT_CODE_OK)
                .setBackup(BackupReply.newBuilder().setProgress(progress));
    }
}
