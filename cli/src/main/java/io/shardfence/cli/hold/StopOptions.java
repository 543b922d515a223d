package io.shardfence.cli.hold;

import io.shardfence.protocol.wire.StopCommand;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The arguments of a stop. */
final class StopOptions {
    @Option(
            names = "--hold",
            paramLabel = "NAME",
            description = "The name of the hold, so that tools keep theirs apart.")
    private @Nullable String hold;

    @Option(names = "--reason", paramLabel = "TEXT", description = "Why; `status` and `audit` show it.")
    private String reason = "";

    @Option(
            names = "--wait-cleanup",
            description =
                    "Also wait until every shard has dropped the aborted moves, and paused or ended its optional replica move.")
    private boolean waitCleanup;

    StopCommand createStop(String defaultHold, boolean isForVolumeSnapshots) {
        StopCommand.Builder stop = StopCommand.newBuilder()
                .setHold(hold == null ? defaultHold : requireNotEmpty("--hold", hold))
                .setReason(reason)
                .setWaitCleanup(waitCleanup);
        return isForVolumeSnapshots ? stop.setVolumeSnapshots(true).build() : stop.build();
    }

    /** An unset shell variable must not select the default hold, which belongs to someone else. */
    static String requireNotEmpty(String option, String value) {
        if (value.isEmpty()) {
            throw new IllegalArgumentException(option + " must not be empty");
        }
        return value;
    }
}
