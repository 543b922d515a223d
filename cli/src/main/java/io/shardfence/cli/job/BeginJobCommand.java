package io.shardfence.cli.job;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.cli.support.ChangeCommand;
import io.shardfence.cli.support.Durations;
import io.shardfence.cli.support.ExitCodes;
import io.shardfence.cli.support.LatencyBudgetOption;
import io.shardfence.cli.support.ShardLists;
import io.shardfence.cli.support.Sizes;
import io.shardfence.cli.support.Text;
import io.shardfence.httpapi.ProtoTrees;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.CommandReply;
import io.shardfence.protocol.wire.Job;
import io.shardfence.protocol.wire.JobState;
import io.shardfence.protocol.wire.PlacementRule;
import io.shardfence.protocol.wire.PlanReply;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What {@code reshard} and {@code drain} share. */
abstract class BeginJobCommand extends ChangeCommand {
    @Option(names = "--dry-run", description = "Show what would move, and change nothing.")
    private boolean dryRun;

    @Option(names = "--wait", description = "Show progress until the job ends; exit 3 if it ends aborted.")
    private boolean waitForEnd;

    @Option(
            names = "--rate",
            paramLabel = "RATE",
            converter = Sizes.class,
            description = "Begin throttled to this copy rate, like 50MiB/s.")
    private long bytesPerSecond;

    @Mixin
    private LatencyBudgetOption latencyBudget = new LatencyBudgetOption();

    abstract Command.Builder createJob();

    @Override
    protected final int runCommand(AdminClient admin) throws InterruptedException {
        Command.Builder command = createJob();
        if (bytesPerSecond != 0 && command.hasDrain()) {
            command.getDrainBuilder().setBytesPerSecond(bytesPerSecond);
        } else if (bytesPerSecond != 0) {
            command.getReshardBuilder().setBytesPerSecond(bytesPerSecond);
        }
        latencyBudget
                .findBudgetUs()
                .ifPresent(
                        command.hasDrain()
                                ? command.getDrainBuilder()::setLatencyBudgetUs
                                : command.getReshardBuilder()::setLatencyBudgetUs);
        if (dryRun) {
            PlanReply plan = admin.getPlan(command.build());
            printResult(plan, () -> describePlan(plan));
            return ExitCodes.OK;
        }
        CommandReply reply = submitCommand(admin, command.hasDrain() ? "drain" : "reshard", command);
        if (!waitForEnd || ExitCodes.getExitCode(reply) != ExitCodes.OK) {
            String job = Text.quoteForShell(reply.getId());
            return reportReply(
                    reply,
                    () -> "Began job " + job + ".\nFollow it: " + formatCommand("jobs " + job) + "\nAbort it:  "
                            + formatCommand("abort " + job));
        }
        Job job = new JobWatcher(admin, getErr()).awaitEnd(reply.getId());
        Map<String, @Nullable Object> result = ProtoTrees.toTree(reply);
        result.put("job", job);
        printResult(result, () -> JobText.describeJob(job));
        if (reply.getReplayed() && job.getState() == JobState.JOB_STATE_ABORTED) {
            printNotice("This id names an earlier job, which was aborted. To begin it again, use a new --id.");
        }
        return job.getState() == JobState.JOB_STATE_COMMITTED ? ExitCodes.OK : ExitCodes.REFUSED;
    }

    private static String describePlan(PlanReply plan) {
        return "Would move " + Text.formatCount(plan.getChunkCount(), "chunk") + ", about "
                + Sizes.formatBytes(plan.getEstimatedBytes()) + ", in about "
                + Durations.formatMillis(plan.getEstimatedDurationMs()) + ".\nFrom shards: "
                + ShardLists.formatShards(plan.getDonorsList()) + "\nTo shards:   "
                + ShardLists.formatShards(plan.getRecipientsList()) + "\nBased on:    " + plan.getEstimateBasis()
                + plan.getRulesList().stream()
                        .map(BeginJobCommand::describeRule)
                        .distinct()
                        .collect(Collectors.joining());
    }

    private static String describeRule(PlacementRule rule) {
        return "\nRule:        " + Text.escapeUnprintable(rule.getId()) + " sends its chunks only to shards "
                + ShardLists.formatShards(rule.getShardsList()) + ". To use all shards, first run `rules remove "
                + Text.quoteForShell(rule.getId()) + "`.";
    }
}
