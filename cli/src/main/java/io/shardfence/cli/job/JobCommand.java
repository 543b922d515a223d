package io.shardfence.cli.job;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.cli.support.ChangeCommand;
import io.shardfence.cli.support.CommandGroup;
import io.shardfence.cli.support.LatencyBudgetOption;
import io.shardfence.cli.support.Sizes;
import io.shardfence.cli.support.Text;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.UpdateJobCommand;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@CommandLine.Command(
        description = "Pause, resume or throttle a job.",
        subcommands = {JobCommand.Pause.class, JobCommand.Resume.class, JobCommand.Throttle.class})
public final class JobCommand extends CommandGroup {
    private abstract static class Update extends ChangeCommand {
        @Parameters(paramLabel = "JOB", description = "The job id.")
        private String job;

        final int updateJob(AdminClient admin, UpdateJobCommand.Builder update, String pastTense) {
            Command.Builder command = Command.newBuilder().setUpdateJob(update.setJob(job));
            return reportReply(
                    submitCommand(admin, "job", command), () -> pastTense + " job " + Text.quoteForShell(job) + ".");
        }
    }

    @CommandLine.Command(name = "pause", description = "Pause a job. It keeps what it has copied.")
    static final class Pause extends Update {
        @Override
        protected int runCommand(AdminClient admin) {
            return updateJob(admin, UpdateJobCommand.newBuilder().setPaused(true), "Paused");
        }
    }

    @CommandLine.Command(name = "resume", description = "Resume a paused job.")
    static final class Resume extends Update {
        @Override
        protected int runCommand(AdminClient admin) {
            return updateJob(admin, UpdateJobCommand.newBuilder().setPaused(false), "Resumed");
        }
    }

    @CommandLine.Command(name = "throttle", description = "Change the limits of a job while it runs.")
    static final class Throttle extends Update {
        @Option(
                names = "--rate",
                paramLabel = "RATE",
                converter = Sizes.class,
                description = "The job's copy rate, like 50MiB/s, or 'unlimited'.")
        private @Nullable Long bytesPerSecond;

        @Option(
                names = "--max-concurrent-moves",
                paramLabel = "N",
                description = "The chunks that the job copies at once; 0 removes the limit.")
        private @Nullable Integer maxConcurrentMoves;

        @Mixin
        private LatencyBudgetOption latencyBudget = new LatencyBudgetOption();

        @Override
        protected int runCommand(AdminClient admin) {
            if (bytesPerSecond == null
                    && maxConcurrentMoves == null
                    && latencyBudget.findBudgetUs().isEmpty()) {
                throw new IllegalArgumentException(
                        "give at least one of --rate, --max-concurrent-moves and --latency-budget");
            }
            UpdateJobCommand.Builder update = UpdateJobCommand.newBuilder();
            if (bytesPerSecond != null) {
                update.setBytesPerSecond(bytesPerSecond);
            }
            if (maxConcurrentMoves != null) {
                update.setMaxConcurrentMoves(maxConcurrentMoves);
            }
            latencyBudget.findBudgetUs().ifPresent(update::setLatencyBudgetUs);
            return updateJob(admin, update, "Changed the limits of");
        }
    }
}
