package io.shardfence.bench;

import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.StatusReply;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Prints a phase's current rates. It never waits for the coordinator, so it also prints during an outage. */
final class ProgressLine {
    private final RunContext run;
    private final Phase phase;
    private final LoadStatistics load;
    private CompletableFuture<AdminReply> pendingStatus;
    private long lastPrintNs = RunClock.getNowNs();
    private long lastWriteCount;

    ProgressLine(RunContext run, Phase phase, LoadStatistics load) {
        this.run = run;
        this.phase = phase;
        this.load = load;
        lastWriteCount = load.getAcknowledgedWriteCount();
        pendingStatus = CompletableFuture.completedFuture(AdminReply.getDefaultInstance());
    }

    void printProgress() {
        long writeCount = load.getAcknowledgedWriteCount();
        double p99Ms = load.getLastWindowP99Ms();
        String loadText = String.format(
                Locale.ROOT,
                "%s: %,.0f writes/s%s, %d errors",
                phase.name(),
                (writeCount - lastWriteCount) / RunClock.getSecondsSince(lastPrintNs),
                Double.isNaN(p99Ms) ? "" : String.format(Locale.ROOT, ", p99 %.1f ms", p99Ms),
                load.getErrorCounts().values().stream()
                        .mapToLong(count -> count)
                        .sum());
        lastWriteCount = writeCount;
        lastPrintNs = RunClock.getNowNs();
        // A status visits every shard, so one loader's queries are enough.
        if (!run.share().isOperator()) {
            run.progress().accept(loadText);
            return;
        }
        if (!pendingStatus.isDone()) {
            run.progress().accept(loadText + "; the coordinator has not answered");
            return;
        }
        pendingStatus = run.control()
                .sendRequestAsync(ControlConnection.createStatusRequest().build())
                .whenComplete((reply, error) -> run.progress().accept(loadText + "; " + describeStatus(reply)));
    }

    private static String describeStatus(@Nullable AdminReply reply) {
        if (reply == null || !reply.hasStatus()) {
            return "no status";
        }
        StatusReply status = reply.getStatus();
        return String.format(
                        Locale.ROOT,
                        "leader %s, term %d; %d moves in flight, %,d committed",
                        status.getLeader(),
                        status.getTerm(),
                        status.getMovesInFlight(),
                        status.getMovesCommitted())
                + (status.getHoldsCount() > 0 ? "; stopped" : status.getBalanced() ? "; balanced" : "")
                + status.getActiveJobsList().stream()
                        .map(job -> "; reshard " + job.getProgress().getChunksDone() + "/"
                                + job.getProgress().getChunksTotal())
                        .collect(Collectors.joining());
    }
}
