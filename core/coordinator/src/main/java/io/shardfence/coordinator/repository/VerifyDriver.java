package io.shardfence.coordinator.repository;

import io.shardfence.protocol.wire.JobProgress;
import io.shardfence.protocol.wire.JobResult;
import io.shardfence.protocol.wire.JobStep;
import io.shardfence.protocol.wire.RepositoryJobState;
import io.shardfence.protocol.wire.RepositoryTask;
import io.shardfence.protocol.wire.VerifyItem;
import io.shardfence.protocol.wire.VerifyPlan;
import io.shardfence.protocol.wire.VerifySpec;
import java.util.List;

/** Divides a verification among the servers. It changes no backup, so it can be aborted until it ends. */
final class VerifyDriver extends StagedDriver {
    private static final String READING = "reading";
    private static final String RECORDING = "recording";
    /** Each item reads the backup's layers again, so more items would cost more than a failover repeats. */
    static final int ITEMS_PER_SERVER = 4;

    /** Each item reads about 100 bytes for each shard and layer, so beyond this many, an item must have {@link #MIN_ITEM_BYTES} of files. */
    private static final int MAX_SMALL_ITEM_COUNT = 256;

    private static final long MIN_ITEM_BYTES = 16 << 20;

    private final VerifySpec spec;

    VerifyDriver(RunningJob job, ServerCalls calls) {
        super(job, calls);
        spec = job.getRecord().getCommand().getVerify();
    }

    @Override
    void startStage(RepositoryJobState state) {
        if (state.hasVerify()) {
            waitUntil(
                    "a live server",
                    () -> !listUsableServers().isEmpty(),
                    () -> runItems(state.getVerify(), state.getStage().equals(RECORDING)));
            return;
        }
        runTask(RepositoryTask.newBuilder().setPlanVerify(spec), planned -> {
            VerifyPlan.Builder plan = VerifyPlan.newBuilder()
                    .setBackup(planned.getResult().getBackup())
                    .setItemCount(countItems(
                            listUsableServers().size(),
                            planned.getResult().getBackup().getTotalByteCount()));
            endStage(
                    createStep(RepositoryJobState.newBuilder().setStage(READING).setVerify(plan)));
        });
    }

    static int countItems(int serverCount, long byteCount) {
        return (int) Math.min(
                ITEMS_PER_SERVER * Math.max(1L, serverCount),
                Math.max(MAX_SMALL_ITEM_COUNT, byteCount / MIN_ITEM_BYTES));
    }

    private void runItems(VerifyPlan plan, boolean records) {
        List<Integer> servers = listUsableServers();
        VerifyItem.Builder item = VerifyItem.newBuilder()
                .setSpec(spec.toBuilder().setBackup(plan.getBackup().getBackup()))
                .setItemCount(plan.getItemCount())
                .setRecords(records);
        WorkItems items = new WorkItems(this, plan.getItemCount(), index -> {}, () -> {
            if (records) {
                endStage(JobStep.newBuilder().setResult(plan.getResult()));
            } else {
                endReading(plan);
            }
        });
        items.startItems(index ->
                runItem(items, index, RepositoryTask.newBuilder().setVerifyItem(item.setIndex(index)), servers));
    }

    private void endReading(VerifyPlan plan) {
        JobProgress totals = job.getDescription().getProgress();
        JobResult.Builder result = JobResult.newBuilder().setBackup(plan.getBackup());
        if (!spec.getQuick()) {
            result.setRowCount(totals.getRowsDone()).setByteCount(totals.getBytesDone());
        }
        endStage(
                spec.getQuick() || spec.getOnlyNew()
                        ? JobStep.newBuilder().setResult(result)
                        : createStep(RepositoryJobState.newBuilder()
                                .setStage(RECORDING)
                                .setVerify(plan.toBuilder().setResult(result))));
    }
}
