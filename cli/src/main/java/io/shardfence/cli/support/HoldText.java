package io.shardfence.cli.support;

import io.shardfence.protocol.wire.Hold;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.UnaryOperator;

/** Describes holds for a terminal. */
public final class HoldText {
    private HoldText() {}

    /** Returns each hold with its age at the cluster time {@code nowUs} and the command that releases it. */
    public static String describeHolds(List<Hold> holds, long nowUs, UnaryOperator<String> commandFormatter) {
        StringJoiner text = new StringJoiner("\n");
        for (Hold hold : holds) {
            text.add(Text.escapeUnprintable("  " + hold.getName() + ": placed "
                    + Durations.formatMillis((nowUs - hold.getSinceUs()) / 1_000) + " ago"
                    + (hold.getCaller().isEmpty() ? "" : " by " + hold.getCaller())
                    + (hold.getAcknowledged() || hold.hasUnsafeReason() ? "" : ", not yet acknowledged")
                    + (hold.getReason().isEmpty() ? "" : " (" + hold.getReason() + ")")));
            if (hold.hasUnsafeReason()) {
                text.add("    not safe: " + Text.escapeUnprintable(hold.getUnsafeReason()));
            }
            if (hold.getVolumeSnapshots().hasProblem()) {
                text.add("    volumes: "
                        + Text.escapeUnprintable(hold.getVolumeSnapshots().getProblem()));
            }
            text.add("    release: " + commandFormatter.apply(formatReleaseArguments(hold.getStopId())));
        }
        return text.toString();
    }

    public static String formatReleaseArguments(String stopId) {
        return "start --stop-id" + (stopId.startsWith("-") ? "=" : " ") + Text.quoteForShell(stopId);
    }
}
