package io.shardfence.cli.query;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.api.admin.AdminException;
import io.shardfence.cli.job.JobText;
import io.shardfence.cli.support.ClusterCommand;
import io.shardfence.cli.support.Durations;
import io.shardfence.cli.support.ExitCodes;
import io.shardfence.cli.support.HoldText;
import io.shardfence.cli.support.OutcomeText;
import io.shardfence.cli.support.ShardLists;
import io.shardfence.cli.support.Sizes;
import io.shardfence.cli.support.Text;
import io.shardfence.config.NodeEntry;
import io.shardfence.protocol.Groups;
import io.shardfence.protocol.RecoveryAdvice;
import io.shardfence.protocol.Restores;
import io.shardfence.protocol.wire.BackupScheduleState;
import io.shardfence.protocol.wire.ClockOffset;
import io.shardfence.protocol.wire.ErrorReply;
import io.shardfence.protocol.wire.Hold;
import io.shardfence.protocol.wire.NodeReply;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.Severity;
import io.shardfence.protocol.wire.StatusReply;
import io.shardfence.protocol.wire.WaitingGroup;
import java.time.Duration;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Stream;
import picocli.CommandLine.Command;

@Command(description = "Show unavailable groups and unusable replicas, the leader, holds, moves and jobs.")
public final class StatusCommand extends ClusterCommand {
    /** After each such interval without a leader, ask the coordinators whether their group waits for recovery. */
    private static final Duration DIAGNOSIS_INTERVAL = Duration.ofSeconds(5);

    private static final int MAX_LISTED_NODE_COUNT = 10;

    private static final String NO_MAJORITY_REMEDY =
            "A majority of the coordinators must run. If the disks of most are lost for good, name them in "
                    + RecoveryAdvice.formatLostNodesCommand(List.of("NAME,...")) + ".";

    @Override
    protected int runCommand(AdminClient admin) {
        long deadlineNs = System.nanoTime() + getTimeout().toNanos();
        while (true) {
            Duration remaining = Duration.ofNanos(deadlineNs - System.nanoTime());
            boolean isLastAttempt = remaining.compareTo(DIAGNOSIS_INTERVAL) <= 0;
            try {
                StatusReply status = admin.withTimeout(isLastAttempt ? remaining : DIAGNOSIS_INTERVAL)
                        .getStatus();
                printResult(status, () -> describeStatus(status));
                return ExitCodes.OK;
            } catch (AdminException e) {
                if (e.getOutcome().getStatus() != OutcomeStatus.OUTCOME_STATUS_RETRYABLE) {
                    throw e;
                }
                List<NodeEntry> coordinators = getClusterFile().getNodes(NodeEntry.Role.COORDINATOR);
                List<NodeReply> replies = WaitingGroups.getNodeReplies(admin, coordinators);
                List<WaitingGroup> groups = WaitingGroups.listGroups(replies);
                if (isLastAttempt || !groups.isEmpty()) {
                    return reportNoLeader(e.getOutcome(), groups, 2 * replies.size() > coordinators.size());
                }
            }
        }
    }

    private int reportNoLeader(Outcome outcome, List<WaitingGroup> groups, boolean isMajorityRunning) {
        // The remedy of an empty replica names --bootstrap, because the replica does not know of the servers' history.
        boolean listsGroups = !groups.isEmpty() && !outcome.getReason().contains(RecoveryAdvice.COORDINATORS_COMMAND);
        printResult(
                ErrorReply.newBuilder()
                        .setOutcome(outcome)
                        .addAllWaitingGroups(RecoveryAdvice.replaceBootstrapAdvice(groups, outcome.getReason()))
                        .build(),
                () -> OutcomeText.describeOutcome(outcome)
                        + (listsGroups ? "\n" + WaitingGroups.describeGroups(groups) : "")
                        + (isMajorityRunning ? "" : "\n" + NO_MAJORITY_REMEDY));
        return ExitCodes.RETRYABLE;
    }

    private static String describeDownNodes(List<String> names) {
        if (names.isEmpty()) {
            return "all up";
        }
        List<String> listedNames = names.subList(0, Math.min(names.size(), MAX_LISTED_NODE_COUNT));
        return names.size() + " down: " + Text.escapeUnprintable(String.join(", ", listedNames))
                + (listedNames.size() < names.size() ? ", ..." : "");
    }

    private static String describeSlowNode(String name, String cause) {
        return "Slow:     " + Text.escapeUnprintable(name) + " has " + cause
                + ", and leads only if no other replica can";
    }

    /** Returns whether no shard has served yet, as in the first seconds of a new cluster. */
    private static boolean isForming(StatusReply status) {
        return status.getUnavailableShardCount() == status.getShardCount()
                && status.getProblemsList().stream()
                        .anyMatch(problem -> problem.getReason().startsWith(Groups.FORMING_REASON))
                && status.getProblemsList().stream()
                        .filter(problem -> problem.getSeverity() == Severity.SEVERITY_UNAVAILABLE)
                        .allMatch(problem -> problem.getReason().startsWith(Groups.FORMING_REASON));
    }

    /** A new shard has no disk that could be outdated, and its problem names the servers for which it waits. */
    static List<WaitingGroup> listWaitingGroups(StatusReply status) {
        boolean isForming = isForming(status);
        return status.getWaitingGroupsList().stream()
                .filter(group -> !(isForming && group.getGroup().startsWith("shard ")))
                .toList();
    }

    static String describeHealth(StatusReply status) {
        String problems = ProblemText.describeProblems(status.getProblemsList(), status.getProblemCount());
        if (Restores.isUnfinished(status.getRestore())) {
            return "unavailable: a restore is unfinished" + problems;
        }
        if (status.getProblemCount() == 0) {
            return "every replica is usable";
        } else if (isForming(status)) {
            return "starting: the shards of a new cluster serve a few seconds after all their servers have started"
                    + problems;
        }
        if (status.getUnavailableShardCount() == 0
                && status.getProblemsList().stream().anyMatch(problem -> problem.getRefusesRows())) {
            return "partly unavailable: requests for some rows fail" + problems;
        }
        String summary = status.getUnavailableShardCount() > 0
                ? "unavailable: " + status.getUnavailableShardCount() + " of " + status.getShardCount()
                        + " shards cannot acknowledge a write"
                : "degraded: unusable replicas in " + Text.formatCount(status.getProblemCount(), "group");
        return summary + problems;
    }

    private static String describeSnapshotSafety(StatusReply status) {
        List<Hold> stops =
                status.getHoldsList().stream().filter(hold -> !hold.hasJob()).toList();
        if (stops.isEmpty()) {
            return "not safe to snapshot";
        } else if (stops.stream().anyMatch(hold -> !hold.getAcknowledged() || hold.hasUnsafeReason())) {
            return "not yet safe to snapshot";
        } else if (stops.stream().anyMatch(hold -> hold.getVolumeSnapshots().hasProblem())) {
            return "in effect, but volume snapshots may not fit together";
        }
        return status.getServingShardCount() < status.getShardCount()
                ? "in effect, but not every shard can serve a snapshot"
                : "safe to snapshot";
    }

    private String describeStatus(StatusReply status) {
        StringJoiner text = new StringJoiner("\n")
                .add("Health:   " + describeHealth(status))
                .add("Leader:   " + Text.escapeUnprintable(status.getLeader()) + ", term " + status.getTerm())
                .add("History:  " + Text.escapeUnprintable(status.getHistoryId()))
                .add("Nodes:    " + describeDownNodes(status.getDownNodesList()))
                .add("Map:      version " + status.getMapVersion() + ", " + status.getChunkCount() + " chunks, "
                        + status.getServingShardCount() + " of " + status.getShardCount() + " shards serving")
                .add("Moves:    " + status.getMovesInFlight() + " in flight, " + status.getMovesCommitted()
                        + " committed, " + Sizes.formatBytes(status.getBytesMoved()) + " moved")
                .add("Balanced: " + (status.getBalanced() ? "yes" : "no"));
        status.getSlowNetworkNodesList().forEach(node -> text.add(describeSlowNode(node, "a slow or lossy network")));
        status.getSlowDiskNodesList().forEach(node -> text.add(describeSlowNode(node, "a slow disk")));
        Stream.concat(status.getPendingReplicaWorkList().stream(), status.getPendingChunkWorkList().stream())
                .forEach(work -> text.add("Pending:  " + Text.escapeUnprintable(work)));
        status.getPlacementWarningsList().forEach(warning -> text.add("Warning:  " + Text.escapeUnprintable(warning)));
        ProblemText.describeWarnings(status.getWarningsList(), status.getNotesList())
                .forEach(text::add);
        if (status.hasReplicaForecast()) {
            text.add("Replicas: " + JobText.describeForecast(status.getReplicaForecast())
                    + (status.hasReplicaWaitingFor()
                            ? ", waiting for " + Text.escapeUnprintable(status.getReplicaWaitingFor())
                            : ""));
        }
        if (status.hasBalancerForecast()) {
            text.add("Balancer: " + JobText.describeForecast(status.getBalancerForecast())
                    + (status.hasBalancerWaitingFor() ? ", waiting for " + status.getBalancerWaitingFor() : ""));
        }
        for (ClockOffset offset : status.getClockOffsetsList()) {
            text.add("Warning:  the clock of " + Text.escapeUnprintable(offset.getNode()) + " is "
                    + Durations.formatMillis(Math.abs(offset.getOffsetMs()))
                    + (offset.getOffsetMs() > 0 ? " ahead of" : " behind") + " the cluster time, "
                    + Text.formatTime(status.getTimeUs()));
        }
        if (status.hasIdleReason()) {
            text.add("Idle:     " + Text.escapeUnprintable(status.getIdleReason()));
        }
        text.add("Witness:  shards " + ShardLists.formatShards(status.getWitnessShardsList()));
        text.add(ScrubText.describeScrub(status));
        if (status.getHoldsCount() == 0) {
            text.add("Holds:    none");
        } else {
            text.add("Holds:    " + status.getHoldsCount() + ", " + describeSnapshotSafety(status))
                    .add(HoldText.describeHolds(status.getHoldsList(), status.getTimeUs(), this::formatCommand));
        }
        if (status.hasBackupSchedule()) {
            BackupScheduleState schedule = status.getBackupSchedule();
            text.add("")
                    .add("Backups to "
                            + Text.escapeUnprintable(
                                    schedule.getSchedule().getRepository().getLocation()) + " every "
                            + Durations.formatMillis(schedule.getSchedule().getEveryMs()) + "; newest cut: "
                            + (schedule.getCutTimeUs() == 0 ? "none" : Text.formatTime(schedule.getCutTimeUs())));
            schedule.getProblemsList()
                    .forEach(problem -> text.add("warning: backup schedule: " + Text.escapeUnprintable(problem)));
        }
        if (status.getActiveJobsCount() > 0) {
            text.add("").add(JobText.createTable(status.getActiveJobsList()).toString());
        }
        List<WaitingGroup> waitingGroups = listWaitingGroups(status);
        if (!waitingGroups.isEmpty()) {
            text.add("").add(WaitingGroups.describeGroups(waitingGroups));
        }
        return text.toString();
    }
}
