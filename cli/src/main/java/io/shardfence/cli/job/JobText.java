package io.shardfence.cli.job;

import io.shardfence.cli.support.Durations;
import io.shardfence.cli.support.LatencyBudgets;
import io.shardfence.cli.support.ShardLists;
import io.shardfence.cli.support.Sizes;
import io.shardfence.cli.support.Table;
import io.shardfence.cli.support.Text;
import io.shardfence.httpapi.ProtoTrees;
import io.shardfence.protocol.wire.Forecast;
import io.shardfence.protocol.wire.Job;
import io.shardfence.protocol.wire.JobProgress;
import java.util.List;

/** Describes jobs for a terminal. */
public final class JobText {
    private static final int BAR_WIDTH = 20;

    private JobText() {}

    public static Table createTable(List<Job> jobs) {
        Table table = new Table("JOB", "STATE", "WORK", "PROGRESS", "REMAINING", "WAITING FOR");
        for (Job job : jobs) {
            table.addRow(
                    job.getId(),
                    formatState(job),
                    describeWork(job),
                    describeProgress(job),
                    job.hasForecast() ? describeForecast(job.getForecast()) : "",
                    job.getWaitingFor());
        }
        return table;
    }

    static String describeJob(Job job) {
        String timing = job.hasEndTimeUs()
                ? "Duration: " + Durations.formatMillis((job.getEndTimeUs() - job.getBeginTimeUs()) / 1_000)
                : "Limits:   rate " + Sizes.formatRate(job.getBytesPerSecond()) + ", concurrent moves "
                        + (job.getMaxConcurrentMoves() == 0 ? "unlimited" : job.getMaxConcurrentMoves())
                        + (job.hasLatencyBudgetUs()
                                ? ", latency budget " + LatencyBudgets.formatBudget(job.getLatencyBudgetUs())
                                : "");
        return String.join(
                "\n",
                "Job " + Text.quoteForShell(job.getId()) + ": " + describeState(job),
                "Work:     " + Text.escapeUnprintable(describeWork(job)),
                "Progress: " + describeProgressAndForecast(job),
                "Began:    " + Text.formatTime(job.getBeginTimeUs()),
                timing);
    }

    static String formatProgressBar(Job job) {
        JobProgress progress = job.getProgress();
        int percent = (int)
                (progress.getBytesTotal() > 0
                        ? 100 * progress.getBytesDone() / progress.getBytesTotal()
                        : 100L
                                * (progress.getChunksDone() + progress.getItemsDone())
                                / Math.max(1, progress.getChunksTotal() + progress.getItemsTotal()));
        int filledWidth = Math.min(BAR_WIDTH, percent * BAR_WIDTH / 100);
        return "[" + "#".repeat(filledWidth) + "-".repeat(BAR_WIDTH - filledWidth) + "] " + percent + "% "
                + describeProgressAndForecast(job) + ", " + describeState(job);
    }

    public static String describeForecast(Forecast forecast) {
        return Sizes.formatBytes(forecast.getBytesRemaining()) + " left at "
                + Sizes.formatBytes(forecast.getBytesPerSecond()) + "/s"
                + (forecast.hasFinishTimeUs() ? ", until " + Text.formatTime(forecast.getFinishTimeUs()) : "");
    }

    private static String describeProgressAndForecast(Job job) {
        return describeProgress(job) + (job.hasForecast() ? ", " + describeForecast(job.getForecast()) : "");
    }

    private static String describeState(Job job) {
        return formatState(job)
                + (job.hasFailure()
                        ? ": " + Text.escapeUnprintable(job.getFailure().getReason())
                        : "")
                + (job.hasWaitingFor() ? ", waiting for " + Text.escapeUnprintable(job.getWaitingFor()) : "");
    }

    private static String formatState(Job job) {
        return ProtoTrees.formatEnum(job.getState());
    }

    private static String describeWork(Job job) {
        if (job.hasRepository()) {
            return job.getKind() + " " + job.getRepository() + (job.hasStage() ? " (" + job.getStage() + ")" : "");
        }
        if (job.hasNode()) {
            return job.getMoreNodesCount() == 0
                    ? "remove node " + job.getNode()
                    : "remove nodes " + job.getNode() + ", " + String.join(", ", job.getMoreNodesList());
        }
        return job.hasShard()
                ? "drain shard " + job.getShard()
                : "reshard " + job.getRange() + " to " + ShardLists.formatShards(job.getToList());
    }

    private static String describeProgress(Job job) {
        JobProgress progress = job.getProgress();
        if (job.hasRepository() && progress.getChunksTotal() == 0) {
            return progress.getItemsDone() + "/" + progress.getItemsTotal() + " items, "
                    + Sizes.formatBytes(progress.getBytesDone());
        }
        return (job.hasNode()
                        ? progress.getReplicasDone() + "/" + progress.getReplicasTotal() + " replicas, "
                        : progress.getChunksDone() + "/" + progress.getChunksTotal() + " chunks, ")
                + Sizes.formatBytes(progress.getBytesDone());
    }
}
