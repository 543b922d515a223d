package io.shardfence.cli.backup;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.api.admin.AdminException;
import io.shardfence.cli.support.HoldText;
import io.shardfence.cli.support.Text;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.Restores;
import io.shardfence.protocol.Users;
import io.shardfence.protocol.VolumeRestores;
import io.shardfence.protocol.wire.CommandReply;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.RestoreVolumesCommand;
import io.shardfence.protocol.wire.StatusReply;
import io.shardfence.protocol.wire.UserTable;
import java.time.Duration;
import java.util.StringJoiner;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import picocli.CommandLine.Option;

/** {@code restore --volumes}. */
final class VolumeRestoreOptions {
    private static final long POLL_INTERVAL_MS = 200;

    @Option(
            names = "--volumes",
            description =
                    "In place of a backup: begin a new history on nodes that were started on their volume snapshots.")
    private boolean volumes;

    @Option(
            names = "--unmarked",
            description =
                    "With --volumes: take every running member as it is, also without the marker that `hold-while` and"
                            + " `stop --volume-snapshots` write. Such volumes are refused only if a shard shows that they do not fit together.")
    private boolean unmarked;

    boolean isPresent() {
        if (unmarked && !volumes) {
            throw new IllegalArgumentException("--unmarked needs --volumes");
        }
        return volumes;
    }

    /** Returns an OK only once every shard serves. */
    CommandReply restoreVolumes(
            AdminClient admin, String id, boolean acceptsDataLoss, Duration timeout, Consumer<String> notices)
            throws InterruptedException {
        CommandReply reply = admin.restoreVolumes(
                id,
                RestoreVolumesCommand.newBuilder()
                        .setUnmarked(unmarked)
                        .setAcceptDataLoss(acceptsDataLoss)
                        .build());
        if (reply.getOutcome().getStatus() != OutcomeStatus.OUTCOME_STATUS_OK) {
            return reply;
        }
        notices.accept("history " + reply.getOutcome().getHistoryId() + " has begun; waiting for the shards");
        long deadlineNs = System.nanoTime() + timeout.toNanos();
        StatusReply status = admin.getStatus();
        while (status.getUnavailableShardCount() > 0
                && !status.getRolledBack()
                && !Restores.isUnfinished(status.getRestore())) {
            if (System.nanoTime() - deadlineNs >= 0) {
                throw new AdminException(Outcomes.createRetryable("the new history has begun, but "
                        + status.getUnavailableShardCount() + " of " + status.getShardCount()
                        + " shards do not serve yet; `status` says why"));
            }
            Thread.sleep(POLL_INTERVAL_MS);
            status = admin.getStatus();
        }
        if (status.getRolledBack()) {
            throw new AdminException(Outcomes.createRejected(VolumeRestores.ROLLBACK_REFUSAL));
        }
        return reply;
    }

    /** Below cluster version 9, the reply lists no users if the volumes have no user table. They then bring back every credential file. */
    static CommandReply addFileUsers(CommandReply reply) {
        Outcome outcome = reply.getOutcome();
        return outcome.getStatus() == OutcomeStatus.OUTCOME_STATUS_OK && outcome.getUsersCount() == 0
                ? reply.toBuilder()
                        .setOutcome(outcome.toBuilder().addAllUsers(Users.listNames(UserTable.getDefaultInstance())))
                        .build()
                : reply;
    }

    static String describeOutcome(Outcome outcome, UnaryOperator<String> commandFormatter) {
        StringJoiner text = new StringJoiner("\n")
                .add("Restored the volumes. The cluster serves in history " + outcome.getHistoryId() + ".");
        if (outcome.getExcludedNodesCount() > 0) {
            text.add(
                    "Not restored: " + String.join(", ", outcome.getExcludedNodesList())
                            + ". Start each on its volume of these snapshots if that has a marker, and otherwise on an empty directory.");
        }
        if (outcome.getUsersCount() > 0) {
            text.add("These users came back; remove again any that were removed later: "
                    + String.join(", ", outcome.getUsersList()));
        }
        outcome.getPausedJobsList()
                .forEach(job ->
                        text.add("Job " + Text.escapeUnprintable(job) + " is paused. Abort it, or resume it with: "
                                + commandFormatter.apply("job resume " + Text.quoteForShell(job))));
        if (outcome.getRemainingHoldsCount() > 0) {
            text.add("Holds that came back with the volumes:")
                    .add(HoldText.describeHolds(
                            outcome.getRemainingHoldsList(), outcome.getTimeUs(), commandFormatter));
        }
        return text.toString();
    }
}
