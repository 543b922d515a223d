package io.shardfence.coordinator.volume;

import io.shardfence.coordinator.context.AdminCall;
import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.coordinator.context.Proposer;
import io.shardfence.coordinator.context.QueryTask;
import io.shardfence.coordinator.context.StopProgress;
import io.shardfence.coordinator.state.HoldActions;
import io.shardfence.coordinator.state.VolumeActions;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.CommandReply;
import io.shardfence.protocol.wire.CoordinatorAction;
import io.shardfence.protocol.wire.Hold;
import io.shardfence.protocol.wire.MarkerReport;
import io.shardfence.protocol.wire.NodeIds;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.StartCommand;
import io.shardfence.protocol.wire.VolumeMessage;
import io.shardfence.protocol.wire.WindowAction;
import io.shardfence.protocol.wire.WindowNotice;
import io.shardfence.raft.volume.MarkerKeeper;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The leader's part of a snapshot window. It holds back the OK of a stop for volume snapshots until the nodes have their markers, and
 * that of its start until they have deleted them. Before a start is logged, enough of them must confirm that they still have them. A new leader goes on from the log and from the nodes' reports.
 */
public final class SnapshotWindowDriver {
    private static final long NOTICE_INTERVAL_MS = 250;

    /** How long a working node that no group needs may delay a stop or a start. It is cluster time, because leaders may change more often. */
    private static final long STRAGGLER_TIMEOUT_US = 5_000_000;

    /** However old the window is, a new leader gives the nodes this long to answer its own notices. */
    private static final long MIN_REPORT_WAIT_MS = 1_000;

    /** With the start's id. The record begins when a leader first defers a start, and outlasts that start's timeout. */
    private static final String START_RECORD_PREFIX = "deferred-start-";

    private static final long START_RECORD_DURATION_MS = 2 * STRAGGLER_TIMEOUT_US / 1_000;

    private static final long SURVEY_INTERVAL_MS = 1_000;

    private final LeaderContext context;
    private final Proposer proposer;
    private final VolumeActions volumes;

    /** Only unanswered calls, which the router bounds. */
    private final Map<AdminCall, CommandReply> heldReplies = new LinkedHashMap<>();

    /** By node, the intact groups of its marker of the open window. */
    private final Map<Integer, List<Integer>> intactGroups = new TreeMap<>();

    /** The nodes that have reported the closed window as cleared, until that is logged. */
    private final Set<Integer> clearedNodes = new TreeSet<>();

    /** The servers whose claim is proposed, and not yet applied. */
    private final Set<Integer> claimingNodes = new TreeSet<>();

    /** The window as the log last showed it, and since when. */
    private WindowNotice notice = WindowNotice.getDefaultInstance();

    private MarkerSurvey survey;
    private long noticeTimeMs;
    private long nextNoticeMs;
    private boolean hasChangedGroups;
    private boolean isProposing;

    public SnapshotWindowDriver(LeaderContext context, Proposer proposer) {
        this.context = context;
        this.proposer = proposer;
        volumes = context.state().volumes;
        survey = new MarkerSurvey(context);
    }

    /** Returns the call to pass on in place of {@code call}. The results for one call are equal. */
    public AdminCall wrapCall(AdminCall call) {
        Command command = call.getRequest().getCommand();
        return command.getStop().getVolumeSnapshots() || command.hasStart() ? new WindowCall(this, call) : call;
    }

    /**
     * Returns whether {@code call} is a start that must not be logged yet. The log decides that the volumes fit together unless it has a
     * problem, so each group first needs a majority that has confirmed its markers since the call arrived. A silent node does not
     * count, because its disk may have been replaced.
     */
    public boolean defersStart(AdminCall call) {
        Command command = call.getRequest().getCommand();
        if (!command.hasStart()
                || !isUsable()
                || !mayReleaseWindowHold(command.getStart())
                || context.state().findCommand(command.getId()) != null) {
            return false;
        }
        followWindow();
        Set<Integer> confirmedNodes = volumes.getMarkedNodes().stream()
                .filter(node -> survey.hasAnswerSince(node, call.getArrivalMs()))
                .collect(Collectors.toCollection(TreeSet::new));
        Optional<String> gaps = findGaps(confirmedNodes);
        if (gaps.isEmpty()) {
            return false;
        }
        if (survey.getSentMs() < call.getArrivalMs() || context.getNowMs() - survey.getSentMs() >= NOTICE_INTERVAL_MS) {
            survey.sendRequests(volumes.getMarkedNodes());
        }
        long waitMs = context.getNowMs() - Math.max(call.getArrivalMs(), noticeTimeMs);
        long totalWaitMs = Math.max(waitMs, measureDeferralMs(command.getId()));
        if (volumes.getMarkedNodes().stream()
                .noneMatch(node -> !confirmedNodes.contains(node) && mayAnswer(node, waitMs, totalWaitMs))) {
            proposeAction(WindowAction.newBuilder()
                    .setProblem(
                            "nodes are down or replicas were rebuilt, which leaves no majority of confirmed volumes in "
                                    + gaps.get()));
        }
        return true;
    }

    /** Forgets a call that has timed out, and returns what it was waiting for, if this class held it. */
    public @Nullable Outcome abandonCall(AdminCall call) {
        CommandReply reply = heldReplies.remove(call);
        if (reply == null) {
            return null;
        } else if (!reply.hasSafeToSnapshot()) {
            return Outcomes.createRetryable("waiting for the nodes to delete their volume markers");
        }
        return Outcomes.createRetryable("waiting for the nodes to write their volume markers"
                + findGaps(intactGroups.keySet())
                        .map(gaps -> "; no majority of the replicas is running and caught up in " + gaps)
                        .orElse(""));
    }

    public void onReport(int node, MarkerReport report) {
        followWindow();
        if (report.getVerdictId() != 0) {
            return;
        }
        boolean isOfOpenWindow = notice.getOpen() && report.getMarker().getWindowId() == notice.getWindowId();
        if (survey.recordAnswer(node, report) || isOfOpenWindow) {
            List<Integer> groups = isOfOpenWindow ? report.getMarker().getIntactGroupsList() : List.of();
            hasChangedGroups |= !groups.equals(intactGroups.put(node, groups));
        } else if (report.hasMarker()) {
            // The node may have written it on the notice of a deposed leader. It is of no window that is open.
            sendNotice(
                    node,
                    WindowNotice.newBuilder()
                            .setWindowId(notice.getWindowId() - (notice.getOpen() ? 1 : 0))
                            .build());
        } else if (!notice.getOpen()
                && report.getClearedWindowId() == notice.getWindowId()
                && volumes.getUnclearedNodes().contains(node)) {
            clearedNodes.add(node);
        }
    }

    /** Logs that the current disk of {@code node} has no unclaimed marker of {@code windowId}. A call during that proposal is dropped. */
    public void logClaim(int node, long windowId, Runnable onLogged) {
        if (!claimingNodes.add(node)) {
            return;
        }
        WindowAction.Builder action = WindowAction.newBuilder()
                .setWindowId(windowId)
                .setCleared(NodeIds.newBuilder().addNodes(node));
        proposer.submitAction(CoordinatorAction.newBuilder().setWindow(action), result -> {
            claimingNodes.remove(node);
            if (result.accepted()) {
                onLogged.run();
            }
        });
    }

    public void onTick() {
        followWindow();
        if (context.getNowMs() >= nextNoticeMs) {
            nextNoticeMs = context.getNowMs() + NOTICE_INTERVAL_MS;
            listAwaitedNodes().forEach(node -> sendNotice(node, notice));
        }
        if (isUsable() && context.getNowMs() - survey.getSentMs() >= SURVEY_INTERVAL_MS) {
            survey.sendRequests(volumes.getMarkedNodes().stream()
                    .filter(context.liveness()::isAlive)
                    .toList());
        }
        if (!clearedNodes.isEmpty()) {
            proposeAction(
                    WindowAction.newBuilder().setCleared(NodeIds.newBuilder().addAllNodes(clearedNodes)));
        } else if (notice.getOpen() && volumes.getMarkedNodes().isEmpty()) {
            markReadyIfComplete();
        } else if (notice.getOpen() && hasChangedGroups && !isProposing && !volumes.hasProblem()) {
            Optional<String> gaps = findGaps(new TreeSet<>(volumes.getMarkedNodes()));
            hasChangedGroups = gaps.isPresent();
            gaps.ifPresent(text -> proposeAction(WindowAction.newBuilder()
                    .setProblem("replicas were rebuilt, which leaves no majority of usable volumes in " + text)));
        }
        List.copyOf(heldReplies.entrySet()).forEach(held -> answerIfDue(held.getKey(), held.getValue()));
    }

    private void followWindow() {
        if (notice.getWindowId() != volumes.getWindowId() || notice.getOpen() != volumes.isOpen()) {
            notice = WindowNotice.newBuilder()
                    .setWindowId(volumes.getWindowId())
                    .setOpen(volumes.isOpen())
                    .build();
            noticeTimeMs = context.getNowMs();
            nextNoticeMs = 0;
            survey = new MarkerSurvey(context);
            intactGroups.clear();
            clearedNodes.clear();
        }
    }

    /** Returns whether a window is ready, and the log has nothing against its volumes. */
    private boolean isUsable() {
        return !volumes.getMarkedNodes().isEmpty()
                && !volumes.hasProblem()
                && !context.state().isRolledBack();
    }

    private boolean mayReleaseWindowHold(StartCommand start) {
        return volumes.listWindowHolds().stream().anyMatch(hold -> HoldActions.mayRelease(start, hold));
    }

    /** Returns for how long this leader and its predecessors have deferred the start {@code commandId}. */
    private long measureDeferralMs(String commandId) {
        String id = START_RECORD_PREFIX + commandId;
        if (context.timers().findRecord(id).isEmpty()) {
            context.timers().putExpiringRecord(id, 0, START_RECORD_DURATION_MS);
        }
        return context.timers().getElapsedMs(id);
    }

    /** {@code waitMs} is this leader's part of {@code totalWaitMs}. Every coordinator times a node's absence. */
    private boolean mayAnswer(int node, long waitMs, long totalWaitMs) {
        long timeoutMs = STRAGGLER_TIMEOUT_US / 1_000;
        return waitMs < MIN_REPORT_WAIT_MS
                || (totalWaitMs < timeoutMs
                        && (context.liveness().isWorking(node)
                                || context.liveness().getUnsteadyMs(node) < timeoutMs));
    }

    /** Until the window is ready every node gets notices, because each lets it add the replicas that have recovered meanwhile. */
    private List<Integer> listAwaitedNodes() {
        return !volumes.getMarkedNodes().isEmpty()
                ? List.of()
                : volumes.getUnclearedNodes().stream()
                        .filter(context.liveness()::isAlive)
                        .toList();
    }

    private void markReadyIfComplete() {
        boolean awaitsNode =
                (mayAwaitStragglers(notice.getWindowId()) || context.getNowMs() - noticeTimeMs < MIN_REPORT_WAIT_MS)
                        && (context.awaitsFirstReports()
                                || listAwaitedNodes().stream()
                                        .anyMatch(node ->
                                                context.liveness().isWorking(node) && !intactGroups.containsKey(node)));
        // A window with a problem is of no use for a restore, so the command that it holds up may as well run.
        if (!awaitsNode
                && !intactGroups.isEmpty()
                && (volumes.hasProblem() || findGaps(intactGroups.keySet()).isEmpty())) {
            proposeAction(
                    WindowAction.newBuilder().setReady(NodeIds.newBuilder().addAllNodes(intactGroups.keySet())));
        }
    }

    private boolean mayAwaitStragglers(long sinceUs) {
        return context.getNowUs() - sinceUs < STRAGGLER_TIMEOUT_US;
    }

    /** A node that an earlier leader has found marked counts with all its replicas until it reports to this one. */
    private Optional<String> findGaps(Set<Integer> markedNodes) {
        return MarkedQuorums.findGaps(
                context.state().getTopology(),
                (node, group) -> markedNodes.contains(node)
                        && intactGroups.getOrDefault(node, List.of(group)).contains(group),
                context.liveness()::getNodeName);
    }

    private void holdReply(AdminCall call, AdminReply.Builder reply) {
        CommandReply command = reply.getCommand();
        if (!call.isAnswered()
                && (command.getSafeToSnapshot() || command.getOutcome().hasVolumesConsistent())) {
            heldReplies.put(call, command);
            followWindow();
            answerIfDue(call, command);
        } else {
            call.reply(reply);
        }
    }

    private void answerIfDue(AdminCall call, CommandReply reply) {
        Hold hold = context.state().holds.findHold(reply.getId());
        CommandReply.Builder answer = reply.toBuilder();
        if (!reply.hasSafeToSnapshot()) {
            if (!notice.getOpen()
                    && mayAwaitStragglers(reply.getOutcome().getTimeUs())
                    && listAwaitedNodes().stream().anyMatch(context.liveness()::isWorking)) {
                return;
            }
        } else if (hold == null || !hold.hasVolumeSnapshots()) {
            answer.setSafeToSnapshot(false).setReplayed(true);
        } else if (!hold.getVolumeSnapshots().hasWindowId()) {
            proposeAction(WindowAction.newBuilder()
                    .setOpenForStop(hold.getStopId())
                    .setCoordinatorsSettled(context.replica().hasTargetMembers()));
            return;
        } else if (StopProgress.awaitsMarkers(hold)) {
            return;
        }
        heldReplies.remove(call);
        call.reply(AdminReply.newBuilder().setCommand(answer));
    }

    private void proposeAction(WindowAction.Builder action) {
        if (isProposing) {
            return;
        }
        isProposing = true;
        proposer.submitAction(
                CoordinatorAction.newBuilder().setWindow(action.setWindowId(notice.getWindowId())), result -> {
                    isProposing = false;
                    action.getCleared().getNodesList().forEach(clearedNodes::remove);
                });
    }

    private void sendNotice(int node, WindowNotice sent) {
        boolean awaitsWitnesses =
                !context.isLeadershipWitnessed() && !context.state().isRolledBack();
        MarkerKeeper.sendMessage(
                context.env(),
                node,
                VolumeMessage.newBuilder().setNotice(sent.toBuilder().setAwaitsWitnesses(awaitsWitnesses)));
    }

    /** Passes the reply through the driver. A stop for volume snapshots always waits for the cleanup first. */
    private record WindowCall(SnapshotWindowDriver driver, AdminCall call) implements AdminCall {
        @Override
        public AdminRequest getRequest() {
            if (!call.getRequest().getCommand().hasStop()) {
                return call.getRequest();
            }
            AdminRequest.Builder request = call.getRequest().toBuilder();
            request.getCommandBuilder().getStopBuilder().setWaitCleanup(true);
            return request.build();
        }

        @Override
        public long getArrivalMs() {
            return call.getArrivalMs();
        }

        @Override
        public boolean isAnswered() {
            return call.isAnswered();
        }

        @Override
        public void answerInSteps(QueryTask task) {
            call.answerInSteps(task);
        }

        @Override
        public void reply(AdminReply.Builder reply) {
            driver.holdReply(call, reply);
        }
    }
}
