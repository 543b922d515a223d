package io.shardfence.cli.balancer;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.cli.support.ChangeCommand;
import io.shardfence.cli.support.ClusterCommand;
import io.shardfence.cli.support.CommandGroup;
import io.shardfence.cli.support.Durations;
import io.shardfence.cli.support.ExitCodes;
import io.shardfence.cli.support.LatencyBudgetOption;
import io.shardfence.cli.support.LatencyBudgets;
import io.shardfence.cli.support.Sizes;
import io.shardfence.cli.support.Text;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.DailyWindows;
import io.shardfence.protocol.wire.Settings;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@CommandLine.Command(
        description = "Show or change the balancer's settings.",
        subcommands = {BalancerCommand.Show.class, BalancerCommand.Change.class})
public final class BalancerCommand extends CommandGroup {
    @CommandLine.Command(name = "show", description = "Show the settings.")
    static final class Show extends ClusterCommand {
        @Override
        protected int runCommand(AdminClient admin) {
            Settings settings = admin.getStatus().getSettings();
            printResult(settings, () -> describeSettings(settings));
            return ExitCodes.OK;
        }

        private static String describeSettings(Settings settings) {
            DailyWindows schedule = settings.getSchedule();
            String windows = schedule.getWindowsCount() == 0
                    ? "always"
                    : String.join(",", schedule.getWindowsList()) + " " + schedule.getTimeZone();
            return String.join(
                    "\n",
                    "Concurrent moves: " + settings.getMaxConcurrentMoves(),
                    "Rate per server:  " + Sizes.formatRate(settings.getServerBytesPerSecond()),
                    "Latency budget:   " + LatencyBudgets.formatBudget(settings.getLatencyBudgetUs()),
                    "Windows:          " + Text.escapeUnprintable(windows),
                    "Split size:       "
                            + (settings.getSplitChunkBytes() == 0
                                    ? "unlimited"
                                    : Sizes.formatBytes(settings.getSplitChunkBytes())),
                    "Repair timeout:   " + Durations.formatMillis(settings.getRepairTimeoutMs()),
                    "Repair max lost:  " + settings.getRepairMaxLostPercent() + "%",
                    "Stop grace:       " + Durations.formatMillis(settings.getStopGraceMs()));
        }
    }

    @CommandLine.Command(name = "set", description = "Change the given settings, and keep the others.")
    static final class Change extends ChangeCommand {
        @Option(names = "--max-concurrent-moves", paramLabel = "N", description = "The chunks being copied at once.")
        private @Nullable Integer maxConcurrentMoves;

        @Option(
                names = "--server-rate",
                paramLabel = "RATE",
                converter = Sizes.class,
                description = "The copy rate into and out of each server, like 50MiB/s, or 'unlimited'.")
        private @Nullable Long serverBytesPerSecond;

        @Mixin
        private LatencyBudgetOption latencyBudget = new LatencyBudgetOption();

        @Option(
                names = "--windows",
                paramLabel = "HH:MM-HH:MM",
                split = ",",
                description = "The daily windows in which the balancer begins moves, or 'always'.")
        private @Nullable List<String> windows;

        @Option(
                names = "--time-zone",
                paramLabel = "ZONE",
                description = "The time zone of the windows (at first: UTC).")
        private @Nullable String timeZone;

        @Option(
                names = "--repair-timeout",
                paramLabel = "DURATION",
                converter = Durations.class,
                description = "How long a server may be silent before its replicas are rebuilt elsewhere.")
        private @Nullable Duration repairTimeout;

        @Option(
                names = "--repair-max-lost",
                paramLabel = "PERCENT",
                description =
                        "If more of the servers fall silent together, like 10%%, and more than two, their repair waits for `repair approve` or an hour.")
        private @Nullable String repairMaxLost;

        @Option(
                names = "--stop-grace",
                paramLabel = "DURATION",
                converter = Durations.AllowingZero.class,
                description = "How long a stop may wait for nearly finished moves, from 0ms to 1s.")
        private @Nullable Duration stopGrace;

        @Option(
                names = "--split-size",
                paramLabel = "SIZE",
                converter = Sizes.ByteCount.class,
                description =
                        "The mean chunk size above which all chunks split, like 96MiB, or 'unlimited' for no splits.")
        private @Nullable Long splitChunkBytes;

        @Override
        protected int runCommand(AdminClient admin) {
            Settings settings = createSettings();
            if (settings.equals(Settings.getDefaultInstance())) {
                throw new IllegalArgumentException("give at least one setting; see `shardfence balancer set --help`");
            }
            Command.Builder command = Command.newBuilder().setUpdateSettings(settings);
            if (timeZone != null && windows == null) {
                command.setKeepWindows(true);
            }
            return reportReply(submitCommand(admin, "settings", command), () -> "Changed the settings.");
        }

        private Settings createSettings() {
            Settings.Builder settings = Settings.newBuilder();
            if (maxConcurrentMoves != null) {
                settings.setMaxConcurrentMoves(maxConcurrentMoves);
            }
            if (serverBytesPerSecond != null) {
                settings.setServerBytesPerSecond(serverBytesPerSecond);
            }
            latencyBudget.findBudgetUs().ifPresent(settings::setLatencyBudgetUs);
            if (repairTimeout != null) {
                settings.setRepairTimeoutMs(repairTimeout.toMillis());
            }
            if (repairMaxLost != null) {
                if (!repairMaxLost.matches("(100|[0-9]{1,2})%")) {
                    throw new IllegalArgumentException(
                            "--repair-max-lost must be a whole percentage from 0% to 100%, but is '" + repairMaxLost
                                    + "'");
                }
                settings.setRepairMaxLostPercent(Integer.parseInt(repairMaxLost.replace("%", "")));
            }
            if (splitChunkBytes != null) {
                settings.setSplitChunkBytes(splitChunkBytes);
            }
            if (stopGrace != null) {
                settings.setStopGraceMs(stopGrace.toMillis());
            }
            if (windows != null) {
                settings.getScheduleBuilder().addAllWindows(windows.equals(List.of("always")) ? List.of() : windows);
            }
            if (timeZone != null) {
                if (timeZone.isEmpty()) {
                    throw new IllegalArgumentException("--time-zone must not be empty");
                }
                settings.getScheduleBuilder().setTimeZone(timeZone);
            }
            return settings.build();
        }
    }
}
