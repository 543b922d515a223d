package io.shardfence.cli.membership;

import io.shardfence.cli.support.Text;
import io.shardfence.protocol.Groups;
import io.shardfence.protocol.wire.DataLoss;
import io.shardfence.protocol.wire.LostGroup;
import java.util.List;
import java.util.StringJoiner;

/** Describes the groups of {@code recover --lost-nodes} for a terminal. It lists all, because each may have lost data. */
final class LostNodesText {
    private LostNodesText() {}

    static String describeGroups(List<LostGroup> groups) {
        if (groups.isEmpty()) {
            return "No group needs a recovery now: each goes on without these nodes.";
        }
        StringJoiner text = new StringJoiner("\n");
        groups.forEach(group -> text.add(Text.escapeUnprintable(group.getGroup()
                + describeContinuation(group)
                + ". " + describeLoss(group) + ": " + group.getReason() + ".")));
        if (groups.stream().anyMatch(LostNodesText::mayLoseChunks)) {
            text.add(
                    "A shard that loses entries can also lose older rows of the chunks that were moving to it just then.");
        }
        return text.toString();
    }

    static String describeIncompleteRanges(List<String> ranges) {
        return ranges.isEmpty()
                ? ""
                : "These ranges were moving, and HAVE LOST some or all of their rows. First import their files `moved-FIRST-LAST-*` or `staged-FIRST-LAST-*` from the servers' saved-rows/, if any, and then their rows from a backup, with `export --range`. If the disk that saved them is older than that backup, import only the backup. Until you then run `repair accept-loss`, requests for their missing rows fail, and so do backups:\n  "
                        + String.join("\n  ", ranges) + "\n";
    }

    /** The record of an earlier command names no survivors. */
    private static String describeContinuation(LostGroup group) {
        if (group.getSurvivorsCount() > 0) {
            return " goes on from " + String.join(", ", group.getSurvivorsList());
        }
        return group.getDataLoss() == DataLoss.DATA_LOSS_POSSIBLE ? " has gone on" : " cannot go on";
    }

    private static boolean mayLoseChunks(LostGroup group) {
        return !group.getGroup().equals(Groups.formatName(Groups.COORDINATOR))
                && (group.getDataLoss() == DataLoss.DATA_LOSS_POSSIBLE
                        || group.getDataLoss() == DataLoss.DATA_LOSS_CERTAIN);
    }

    private static String describeLoss(LostGroup group) {
        String entry = group.getGroup().equals(Groups.formatName(Groups.COORDINATOR)) ? "command" : "write";
        return switch (group.getDataLoss()) {
            case DATA_LOSS_NONE -> "No acknowledged " + entry + " is lost";
            case DATA_LOSS_NONE_IF_DISKS_ARE_CURRENT ->
                "No acknowledged " + entry + " is lost, unless a survivor runs on an old disk";
            case DATA_LOSS_CERTAIN -> "Committed entries ARE LOST, and with them any " + entry + "s that they hold";
            case DATA_LOSS_TOTAL -> "All its data IS LOST";
            case DATA_LOSS_POSSIBLE, DATA_LOSS_UNSPECIFIED, UNRECOGNIZED -> "Acknowledged " + entry + "s MAY BE LOST";
        };
    }
}
