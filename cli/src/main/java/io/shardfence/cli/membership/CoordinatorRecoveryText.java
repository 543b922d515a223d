package io.shardfence.cli.membership;

import io.shardfence.cli.support.HoldText;
import io.shardfence.cli.support.Text;
import io.shardfence.protocol.Restores;
import io.shardfence.protocol.wire.RecoverCoordinatorsReply;
import java.util.List;
import java.util.function.UnaryOperator;

/** Describes the result of {@code recover --coordinators} for a terminal. */
final class CoordinatorRecoveryText {
    private CoordinatorRecoveryText() {}

    static String describeRecovery(RecoverCoordinatorsReply reply, UnaryOperator<String> commandFormatter) {
        if (!reply.getHeld()) {
            return "Nothing was changed: the coordinators are current. Their last recovery began history "
                    + reply.getHistoryId() + ", and its stop was released.";
        }
        return "Recovered the coordinators as history " + reply.getHistoryId() + " at map version "
                + reply.getMapVersion() + ": " + Text.formatCount(reply.getMovesCompleted(), "move") + " completed, "
                + reply.getMovesAborted() + " aborted."
                + describeRanges(
                        "Several shards owned these ranges. The latest owner keeps them, and the others save their rows as"
                                + " `moved-FIRST-LAST-*` in their servers' saved-rows/",
                        reply.getDisputedRangesList())
                + describeRanges(
                        "No shard owned these ranges. `status` names those that HAVE LOST rows",
                        reply.getUnownedRangesList())
                + (reply.getRestoreUnfinished() ? "\nWarning: " + Restores.UNFINISHED_REASON : "")
                + (reply.getUsersCount() == 0
                        ? ""
                        : "\nThese users came back; remove again any that were removed later: "
                                + String.join(", ", reply.getUsersList()))
                + (reply.getBackupScheduleSuspended()
                        ? "\nThe backup schedule is suspended until you run `backup schedule` again."
                        : "")
                + "\nEarlier holds, jobs and placement rules have ended, and settings may be outdated. Check them, and then"
                + " release the stop:\n  " + commandFormatter.apply(HoldText.formatReleaseArguments(reply.getStopId()));
    }

    private static String describeRanges(String heading, List<String> ranges) {
        return ranges.isEmpty() ? "" : "\n" + heading + ":\n  " + String.join("\n  ", ranges);
    }
}
