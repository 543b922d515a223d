package io.shardfence.coordinator.repository;

import io.shardfence.coordinator.context.DriverRecords;
import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.coordinator.move.WaitReasons;
import io.shardfence.coordinator.state.LoadJobActions;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.wire.JobProgress;
import io.shardfence.protocol.wire.JobResult;
import io.shardfence.protocol.wire.JobStep;
import io.shardfence.protocol.wire.LoadProgress;
import io.shardfence.protocol.wire.LoadReport;
import io.shardfence.protocol.wire.LoadSpec;
import io.shardfence.protocol.wire.RepositoryJobState;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/**
 * Ends a restore or an import. The shards do the work by themselves, from their directives, and keep their progress in their own logs.
 * This adds up their reports, commits the job once all are complete, and fails it if none advances.
 */
final class LoadJobDriver implements RepositoryJobDriver {
    /** The job fails once no shard has advanced for this multiple of its timeout. */
    private static final int STALL_TIMEOUT_FACTOR = 4;
    /** A pause of one shard is shown as a wait from this length on, if there is a reason for it. */
    private static final long MIN_WAIT_MS = 2_000;
    /** Bounds the share of the leader's time that summing the reports takes. */
    private static final int SHARDS_PER_MS = 50;

    private static final String IDLE_RECORD = "idle";
    private static final String FENCE_RECORD = "fence";

    private final RunningJob job;
    private final LeaderContext context;
    private final DriverRecords records;
    private final LoadSpec spec;
    private final PinReleaser pinReleaser;
    /** The last step count that each shard has reported to this leader. It falls if the disks of the shard are rolled back. */
    private final Int2LongLinkedOpenHashMap stepCounts = new Int2LongLinkedOpenHashMap();

    private final Int2LongLinkedOpenHashMap advanceTimesMs = new Int2LongLinkedOpenHashMap();

    /** Whether this leader has seen a shard advance since the last sum. */
    private boolean hasAdvanced;

    private long nextSumMs = Long.MIN_VALUE;

    LoadJobDriver(RunningJob job, ServerCalls calls) {
        pinReleaser = new PinReleaser(job, calls);
        this.job = job;
        context = job.getContext();
        spec = LoadJobActions.getSpec(job.getRecord().getCommand());
        records = job.getRecords();
        // A shard that this leader has not seen advance has paused for at least as long as the job.
        advanceTimesMs.defaultReturnValue(context.getNowMs() - records.getElapsedMs(IDLE_RECORD));
    }

    @Override
    public void advanceJob() {
        advanceIfDue(true);
    }

    /** A job that lacks its secrets or the witness shards also ends in time. */
    @Override
    public void onBlocked() {
        if (job.getRecord().getCommitTimeUs() == 0) {
            advanceIfDue(false);
        }
    }

    @Override
    public void close() {
        pinReleaser.close();
    }

    private void advanceIfDue(boolean mayCommit) {
        int shardCount = context.state().getTopology().getShardsCount();
        if (context.getNowMs() < nextSumMs || job.hasUnappliedStep()) {
            return;
        }
        nextSumMs = context.getNowMs() + shardCount / SHARDS_PER_MS;
        if (job.getRecord().getCommitTimeUs() == 0) {
            advanceLoad(shardCount, mayCommit);
        } else {
            awaitLiftedFence(shardCount);
        }
    }

    private void advanceLoad(int shardCount, boolean mayCommit) {
        LoadProgress.Builder totals = LoadProgress.newBuilder();
        boolean isComplete = mayCommit;
        String problem = "";
        String pendingWork = "";
        long stepCount = 0;
        for (int shard = 0; shard < shardCount; shard++) {
            LoadReport report = findReport(shard);
            addReport(totals, shard, report);
            stepCount += report.getProgress().getStepCount();
            if (report.getRejected()) {
                job.failJob(Outcomes.createRejected("shard " + shard + " cannot be loaded: " + report.getProblem()));
                return;
            } else if (!isLoaded(shard, report)) {
                isComplete = false;
                boolean waits =
                        context.getNowMs() - advanceTimesMs.get(shard) >= Math.min(MIN_WAIT_MS, getStallTimeoutMs());
                problem = waits && problem.isEmpty() ? describeProblem(shard, report) : problem;
                if (waits && pendingWork.isEmpty() && !report.getPendingWork().isEmpty()) {
                    pendingWork = "shard " + shard + ": " + report.getPendingWork();
                }
            }
        }
        JobProgress progress = describeProgress(totals);
        job.setProgress(progress);
        long idleMs = records.measureIdleMs(IDLE_RECORD, stepCount, hasAdvanced);
        hasAdvanced = false;
        job.setWaitReason(problem.isEmpty() ? pendingWork : problem);
        if (isComplete && spec.hasExpectedRowCount() && totals.getRowCount() != spec.getExpectedRowCount()) {
            job.failJob(Outcomes.createRejected("the shards have loaded " + totals.getRowCount()
                    + " rows, but the backup has " + spec.getExpectedRowCount()));
        } else if (isComplete) {
            records.removeStageRecords();
            job.logStepAndRecords(JobStep.newBuilder()
                    .setCommits(true)
                    .setProgress(progress)
                    .setState(RepositoryJobState.newBuilder()
                            .setStage("finishing")
                            .setLoadTotals(totals)));
        } else if (idleMs >= getStallTimeoutMs()) {
            String reason = job.describeJob().getWaitingFor();
            job.failJob(Outcomes.createRetryable("no shard has advanced for " + getStallTimeoutMs() + " ms"
                    + (reason.isEmpty() ? "" : ", waiting for " + reason)));
        }
    }

    /** A shard that is down has its rows, and lifts its fence when it returns. */
    private void awaitLiftedFence(int shardCount) {
        if (!pinReleaser.advanceRelease() && records.getElapsedMs(FENCE_RECORD) < getStallTimeoutMs()) {
            job.setWaitReason("a server to release the backup's pin");
            return;
        }
        OptionalInt fencedShard = IntStream.range(0, shardCount)
                .filter(shard -> job.getRecord().getCommand().hasRestore()
                        && ownsChunks(shard)
                        && !context.hasAcceptedSettings(shard, job.getRecord().getCommitTimeUs()))
                .findFirst();
        if (fencedShard.isPresent() && records.getElapsedMs(FENCE_RECORD) < getStallTimeoutMs()) {
            job.setWaitReason("shard " + fencedShard.getAsInt() + " to lift its fence");
            return;
        }
        fencedShard.ifPresent(shard ->
                job.addNotice("warning: shard " + shard + " has its rows, but does not report that it serves them"));
        LoadProgress totals = job.getRecord().getState().getLoadTotals();
        job.finishJob(JobResult.newBuilder()
                .setRowCount(totals.getRowCount())
                .setByteCount(totals.getByteCount())
                .setKeptRowCount(totals.getKeptRowCount()));
    }

    /** Returns the default instance unless the shard's last report is of this job. */
    private LoadReport findReport(int shard) {
        LoadReport report = context.reports().getReport(shard).getLoad();
        return report.getJob().equals(job.getId()) ? report : LoadReport.getDefaultInstance();
    }

    /** A report counts only while its sender is connected, because a shard whose disks are rolled back restarts. */
    private boolean isLoaded(int shard, LoadReport report) {
        return !ownsChunks(shard)
                || (report.getComplete()
                        && report.getProgress().getChunkCount()
                                == context.state().map.getChunkCount(shard)
                        && context.reports().getLeaderNode(shard) != 0
                        && context.hasAcceptedDirective(shard, 0));
    }

    private boolean ownsChunks(int shard) {
        return context.state().map.getChunkCount(shard) > 0;
    }

    private void addReport(LoadProgress.Builder totals, int shard, LoadReport report) {
        LoadProgress progress = report.getProgress();
        if (progress.getLoadId() != 0) {
            if (stepCounts.containsKey(shard) && progress.getStepCount() != stepCounts.get(shard)) {
                hasAdvanced = true;
                advanceTimesMs.put(shard, context.getNowMs());
            }
            stepCounts.put(shard, progress.getStepCount());
        }
        hasAdvanced |= report.getAdvancesBetweenSteps() && context.reports().getLeaderNode(shard) != 0;
        totals.setChunkCount(totals.getChunkCount() + progress.getChunkCount())
                .setRowCount(totals.getRowCount() + progress.getRowCount() + report.getStagedRowCount())
                .setByteCount(totals.getByteCount() + progress.getByteCount() + report.getStagedByteCount())
                .setKeptRowCount(totals.getKeptRowCount() + progress.getKeptRowCount());
    }

    private String describeProblem(int shard, LoadReport report) {
        return WaitReasons.explainShards(context, List.of(shard)).orElseGet(() -> {
            if (!report.getProblem().isEmpty()) {
                return "shard " + shard + ": " + report.getProblem();
            }
            return report.getComplete()
                    ? "shard " + shard + ", which has loaded "
                            + report.getProgress().getChunkCount() + " chunks, but should own "
                            + context.state().map.getChunkCount(shard)
                    : "";
        });
    }

    private JobProgress describeProgress(LoadProgress.Builder totals) {
        return JobProgress.newBuilder()
                .setChunksTotal(context.state().getTopology().getChunkCount())
                .setChunksDone(totals.getChunkCount())
                .setBytesDone(totals.getByteCount())
                .setRowsDone(totals.getRowCount())
                .build();
    }

    private long getStallTimeoutMs() {
        return STALL_TIMEOUT_FACTOR * job.getTimeoutMs();
    }
}
