package io.shardfence.shard.backup;

import io.shardfence.protocol.env.BackupWorkers;
import io.shardfence.protocol.env.Scheduler;
import io.shardfence.protocol.wire.BackupReply;
import io.shardfence.protocol.wire.CutId;
import io.shardfence.protocol.wire.ResultCode;
import io.shardfence.protocol.wire.ShardQueryReply;
import io.shardfence.protocol.wire.UploadCut;
import io.shardfence.protocol.wire.WorkProgress;
import io.shardfence.shard.context.JobSecrets;
import io.shardfence.shard.context.QueryReplies;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A server's access to backup repositories. */
public final class BackupWork {
    private final JobSecrets secrets;
    private final Set<PinnedCut> pinnedCuts = new LinkedHashSet<>();
    private @Nullable BackupWorkers workers;

    public BackupWork(Scheduler scheduler) {
        secrets = new JobSecrets(scheduler);
    }

    public JobSecrets getSecrets() {
        return secrets;
    }

    public void setWorkers(BackupWorkers newWorkers) {
        workers = newWorkers;
    }

    public List<CutId> listPinnedCuts() {
        return pinnedCuts.stream()
                .map(PinnedCut::getCut)
                .map(cut -> CutId.newBuilder()
                        .setShard(cut.getShard())
                        .setIndex(cut.getIndex())
                        .build())
                .toList();
    }

    void addPinnedCut(PinnedCut cut) {
        pinnedCuts.add(cut);
    }

    void removePinnedCut(PinnedCut cut) {
        pinnedCuts.remove(cut);
    }

    Optional<BackupWorkers> findWorkers() {
        return Optional.ofNullable(workers);
    }

    ShardQueryReply.Builder pollUpload(PinnedCut cut, UploadCut request) {
        return workers == null
                ? QueryReplies.createReply(ResultCode.RESULT_CODE_INVALID)
                : createReply(cut.pollUpload(workers, request));
    }

    private static ShardQueryReply.Builder createReply(WorkProgress progress) {
        return QueryReplies.createReply(ResultCode.RESULT_CODE_OK)
                .setBackup(BackupReply.newBuilder().setProgress(progress));
    }
}
