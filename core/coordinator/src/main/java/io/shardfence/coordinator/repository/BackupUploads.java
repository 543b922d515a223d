package io.shardfence.coordinator.repository;

import io.shardfence.coordinator.context.PendingCuts;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.wire.BackupQuery;
import io.shardfence.protocol.wire.BackupState;
import io.shardfence.protocol.wire.CutAction;
import io.shardfence.protocol.wire.CutId;
import io.shardfence.protocol.wire.JobCall;
import io.shardfence.protocol.wire.JobReply;
import io.shardfence.protocol.wire.ResultCode;
import io.shardfence.protocol.wire.UploadCut;
import io.shardfence.protocol.wire.WorkProgress;
import java.nio.LongBuffer;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/** Has one replica of each shard upload its cut, and releases the cut once that is logged. */
final class BackupUploads {
    /** Ends uploads that hang without an error. One upload may wait that long for the others on its server. */
    private static final long STALL_TIMEOUT_MS = 600_000;

    private static final long STALL_CHECK_INTERVAL_MS = 250;

    private final BackupDriver driver;
    private final BackupState state;
    private final CallScope scope;
    private final LongBuffer cutIndexes;
    private final WorkItems items;
    private final UploadQueue queue = new UploadQueue(this::startUpload);

    BackupUploads(BackupDriver driver, BackupState state, Runnable onUploaded) {
        this.driver = driver;
        this.state = state;
        scope = driver.getScope();
        cutIndexes = state.getCutIndexes().asReadOnlyByteBuffer().asLongBuffer();
        items = new WorkItems(
                driver,
                cutIndexes.limit(),
                shard -> scope.notifyReplicas(state.getBackupId(), shard, CutAction.CUT_ACTION_RELEASE),
                onUploaded);
    }

    void start() {
        BitSet finished = driver.job.getFinishedItems();
        scope.forEachIndex(
                cutIndexes.limit(),
                shard -> RemoteWork.findServer(driver.records, WorkItems.getRecordId(shard))
                        .filter(server -> !finished.get(shard))
                        .ifPresent(server -> queue.continueShard(shard, server)),
                () -> items.startItems(shard -> queue.addShard(shard, listUploaders(shard)), queue::startIdleServers));
        scope.scheduleAction(STALL_CHECK_INTERVAL_MS, this::failIfStalled);
        new LostCutDetector(
                        scope,
                        state.getBackupId(),
                        cutIndexes,
                        queue::isQueued,
                        shard -> takeNewCut(shard, "replicas were restarted, moved or rebuilt"))
                .start();
    }

    private void takeNewCut(int shard, String reason) {
        driver.takeNewCut(state, "no two replicas of shard " + shard + " still have its cut (" + reason + ")");
    }

    private void failIfStalled() {
        int remainingCount = cutIndexes.limit() - driver.job.getFinishedItems().cardinality();
        if (remainingCount > 0 && items.measureIdleMs() >= STALL_TIMEOUT_MS) {
            driver.failJob(Outcomes.createRetryable("the uploads of " + remainingCount + " shards made no progress for "
                    + STALL_TIMEOUT_MS / 60_000 + " minutes"));
        } else {
            scope.scheduleAction(STALL_CHECK_INTERVAL_MS, this::failIfStalled);
        }
    }

    /** Returns the replicas that are alive and can open the repository, leader first, or else all. */
    private List<Integer> listUploaders(int shard) {
        List<Integer> usable =
                scope.listLiveReplicas(shard).stream().filter(driver::hasAccess).toList();
        return usable.isEmpty() ? scope.listReplicas(shard) : usable;
    }

    private void startUpload(int shard, int firstServer) {
        List<Integer> servers = scope.listReplicas(shard).stream()
                .sorted(Comparator.comparing((Integer server) -> server != firstServer)
                        .thenComparing(server -> !driver.hasAccess(server)))
                .toList();
        // A record that was lost with its leader is of an upload that had only just begun.
        boolean[] isFirstCall = {
            driver.job.logsRecords()
                    && driver.records.findRecord(WorkItems.getRecordId(shard)).isEmpty()
        };
        RemoteWork.startWork(
                scope,
                WorkItems.getRecordId(shard),
                servers,
                driver.job.getTimeoutMs(),
                () -> {
                    JobCall.Builder call = createCall(shard, isFirstCall[0]);
                    isFirstCall[0] = false;
                    return call;
                },
                new RemoteWork.Listener() {
                    private long byteCount;

                    @Override
                    public void onProgress(WorkProgress progress) {
                        byteCount = progress.getByteCount();
                        items.recordProgress(shard, byteCount);
                    }

                    @Override
                    public boolean mayHaveCut(int server) {
                        CutId cut = CutId.newBuilder()
                                .setShard(shard)
                                .setIndex(cutIndexes.get(shard))
                                .build();
                        return PendingCuts.mayHaveCut(driver.context, server, cut);
                    }

                    @Override
                    public void onComplete(JobReply reply) {
                        items.finishItem(shard, 0, byteCount);
                        queue.finishShard(shard);
                    }

                    @Override
                    public void onFailure(Collection<JobReply> failures, String reason) {
                        if (failures.stream()
                                .allMatch(failure -> RemoteWork.lacksCut(failure)
                                        || failure.getCode() != ResultCode.RESULT_CODE_OK)) {
                            takeNewCut(shard, reason);
                        } else {
                            driver.failJob(
                                    Outcomes.createRetryable("no replica could upload shard " + shard + ": " + reason));
                        }
                    }
                });
    }

    private JobCall.Builder createCall(int shard, boolean isFirstUpload) {
        UploadCut.Builder upload = UploadCut.newBuilder()
                .setIsFirstUpload(isFirstUpload)
                .setRepository(driver.job.getAccess())
                .setBaseRowVersion(state.getFullShardsList().contains(shard) ? 0 : state.getBaseRowVersion())
                .setIsSoleReplica(scope.listLiveReplicas(shard).size() == 1
                        && !driver.context.liveness().isStarting());
        return CallScope.createCall(
                shard,
                BackupQuery.newBuilder()
                        .setBackupId(state.getBackupId())
                        .setCutIndex(cutIndexes.get(shard))
                        .setUpload(upload));
    }
}
