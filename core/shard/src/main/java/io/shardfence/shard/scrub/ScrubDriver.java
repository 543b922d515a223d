package io.shardfence.shard.scrub;

import io.shardfence.protocol.Disputes;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.env.VersionRange;
import io.shardfence.protocol.wire.Dispute;
import io.shardfence.protocol.wire.DisputeState;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.MemberHealth;
import io.shardfence.protocol.wire.ReplicaComparison;
import io.shardfence.protocol.wire.ReplicaState;
import io.shardfence.protocol.wire.RowCursor;
import io.shardfence.protocol.wire.ScrubDigest;
import io.shardfence.protocol.wire.ScrubMessage;
import io.shardfence.protocol.wire.ScrubProgress;
import io.shardfence.protocol.wire.ScrubResult;
import io.shardfence.protocol.wire.ScrubStep;
import io.shardfence.protocol.wire.ShardEntry;
import io.shardfence.raft.Replica;
import io.shardfence.shard.context.Proposals;
import io.shardfence.shard.context.ServerContext;
import io.shardfence.shard.state.ShardProbe;
import io.shardfence.shard.state.ShardState;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A shard leader's part of the scrub: it logs a step, compares the voters' digests, and logs the result. A range in which they differ becomes a
 * dispute, whose steps precede those of the pass. See journal/decisions/scrub.md. */
public final class ScrubDriver {
    private static final Logger LOG = LoggerFactory.getLogger(ScrubDriver.class);
    private static final int MAX_EXTENT_COUNT = 256;
    private static final long POLL_INTERVAL_MS = 50;
    private static final long RETRY_DELAY_MS = 1_000;
    /** How often one undecided range is compared again, in case an operator has written the right rows. */
    private static final long RECHECK_INTERVAL_MS = 5_000;
    /** No scheduled step runs for this part of the period after a replica opens, which is 10 minutes of a week. */
    private static final int START_DELAYS_PER_PERIOD = 1_008;

    private final ServerContext server;
    private final ShardState state;
    private final Replica replica;
    private final Proposals proposals;
    private final ScrubReader reader;
    private final LearnerComparison learners;
    private final CopyComparison comparison;
    private final long scheduleStartMs;
    /** The differences that copies have found, and that are not in the log yet. */
    private final Set<Dispute> copyMismatches = new LinkedHashSet<>();

    private @Nullable Step step;

    private long recheckTimeMs = Long.MIN_VALUE;
    private int recheckCount;

    private boolean proposing;
    private long nextActionMs = Long.MIN_VALUE;
    private int pageCount;

    /** {@code dispute} is null in a step of a pass or a comparison. {@code nodes} are the members that must answer. */
    private record Step(
            long index,
            RowCursor from,
            @Nullable Dispute dispute,
            boolean comparesRange,
            List<Integer> voters,
            List<Integer> nodes,
            Map<Integer, ScrubMessage> answers) {}

    public ScrubDriver(
            ServerContext server, ShardState state, Replica replica, Proposals proposals, ScrubReader reader) {
        this.server = server;
        this.state = state;
        this.replica = replica;
        this.proposals = proposals;
        this.reader = reader;
        comparison = new CopyComparison(
                state,
                replica,
                (long) server.rules().getScrubPageCount() * server.rules().getMaxPageBytes());
        learners = new LearnerComparison(state, replica, comparison, server::getNowMs);
        scheduleStartMs = server.getNowMs() + server.rules().getScrubPeriodMs() / START_DELAYS_PER_PERIOD;
        pageCount = server.rules().getScrubPageCount();
    }

    /** Runs only on the leader. */
    public void onTick(long nowMs) {
        learners.onTick();
        if (!proposing && !copyMismatches.isEmpty()) {
            proposeCopyMismatches();
        }
        if (proposing || nowMs < nextActionMs || (step == null && !isStepDue(nowMs))) {
            return;
        }
        nextActionMs = nowMs + POLL_INTERVAL_MS;
        if (step == null ? findDueDispute(nowMs) == null && advanceComparison() : step.comparesRange()) {
            superviseComparisonStep();
            return;
        }
        List<Integer> nodes = listParticipants(step == null ? findDueDispute(nowMs) : step.dispute());
        if (nodes.size() < 2) {
            abandonStep();
            handOverIfWrong();
        } else if (step == null) {
            proposeNextStep(nowMs, nodes);
        } else if (!step.voters().equals(replica.getVoters()) || !step.nodes().equals(nodes)) {
            abandonStep();
        } else if (step.answers().size() == step.nodes().size()) {
            proposeResult(step);
        } else {
            requestDigests(step);
        }
    }

    public void onAnswer(int node, ScrubMessage answer) {
        if (step == null || step.index() != answer.getIndex() || !step.nodes().contains(node)) {
            return;
        }
        if (answer.hasDigest()) {
            step.answers().put(node, answer);
            if (step.answers().size() == step.nodes().size()) {
                nextActionMs = Long.MIN_VALUE;
            }
        } else {
            server.env().tracer().hitProbe(ShardProbe.SCRUB_STEP_ABANDONED);
            if (step.comparesRange()) {
                comparison.onStepAbandoned();
            } else {
                // The pacer may be too slow for a step of this size.
                pageCount = Math.max(1, pageCount / 2);
            }
            abandonStep();
        }
    }

    /** Has the scrub find out which replica is wrong in {@code range}. */
    public void onCopyMismatch(Dispute range) {
        if (state.getScrub().getDisputesCount() + copyMismatches.size() < 2 * Disputes.MAX_COUNT) {
            copyMismatches.add(range);
        }
    }

    /** A replica has whatever was wrong or missing on its source, and has no vote of its own until it has been compared. */
    public void onRebuiltReplica(int node, long appliedIndex) {
        if (replica.isLeader()) {
            comparison.onRequest(node, appliedIndex);
        }
    }

    public boolean allowsPromotion(int learner, List<Integer> leavingVoters) {
        return learners.allowsPromotion(learner, leavingVoters);
    }

    /** Returns whether this replica leads, and every voter has been found equal to another since it was copied. */
    public boolean areAllVotersCompared() {
        return replica.areAllVotersUsable()
                && state.getScrub().getDisputesCount() == 0
                && replica.getVoters().stream().noneMatch(comparison::isUncomparedCopy);
    }

    public void resign() {
        learners.resign();
        comparison.resign();
        copyMismatches.clear();
        abandonStep();
    }

    /** Every voter must answer for a dispute, so no second replica is outvoted before the first has its state again. */
    private List<Integer> listParticipants(@Nullable Dispute dispute) {
        if (dispute == null && learners.isActive()) {
            return learners.listParticipants();
        }
        return replica.areAllVotersUsable() ? replica.getVoters() : List.of();
    }

    /** A wrong replica refuses reads until the verdict, which waits for the absent voter. A right one serves them. */
    private void handOverIfWrong() {
        List<Integer> wrongNodes = state.getScrub().getDisputesList().stream()
                .flatMap(dispute -> dispute.getWrongNodesList().stream())
                .toList();
        int self = server.env().nodeId();
        if (!wrongNodes.contains(self)) {
            return;
        }
        List<Integer> successors = replica.describeMembers().stream()
                .filter(member -> member.getVoter() && member.getState() == ReplicaState.REPLICA_STATE_USABLE)
                .map(MemberHealth::getNode)
                .filter(node -> node != self)
                .toList();
        // Two wrong replicas would take turns.
        if (successors.stream().anyMatch(node -> !wrongNodes.contains(node))) {
            replica.stepDownSuspendingPreference();
        }
    }

    private void abandonStep() {
        step = null;
        nextActionMs = server.getNowMs() + RETRY_DELAY_MS;
    }

    /** Proposes the next entry of a comparison, and returns false if none is running or can begin. */
    private boolean advanceComparison() {
        if (!comparison.isRunning()) {
            List<Integer> nodes = comparison.selectNodes(Stream.concat(
                            learners.listWaitingNodes().stream(),
                            comparison.listWaitingVoters().stream().filter(learners::isPresentMember))
                    .toList());
            if (nodes.isEmpty()) {
                return false;
            }
            learners.onComparisonBegun();
            proposeProgress(state.getScrub().toBuilder()
                    .setComparison(ReplicaComparison.newBuilder()
                            .addAllNodes(nodes)
                            .setCursor(RowCursor.getDefaultInstance())));
        } else if (comparison.takeTimeout()) {
            proposePassInsteadOfComparison();
        } else if (!comparison.getNodes().stream().allMatch(learners::isPresentMember)) {
            proposeProgress(state.getScrub().toBuilder().clearComparison());
        } else {
            proposeStep(comparison.createStep(), null);
        }
        return true;
    }

    private void superviseComparisonStep() {
        if (step == null) {
            return;
        } else if (!step.nodes().stream().allMatch(learners::isPresentMember)) {
            abandonStep();
            return;
        }
        ScrubVote vote = new ScrubVote(step.answers());
        if (step.answers().size() < step.nodes().size()) {
            requestDigests(step);
        } else if (vote.isClean() && !vote.hasSingleOrigin()) {
            // The nodes had two origins when they were selected, but a rebuild since then may have left only one.
            step = null;
            server.env().tracer().hitProbe(ShardProbe.NEW_REPLICA_COMPARED);
            comparison.onStepAgreed();
            ScrubDigest digest = vote.getShortestDigest();
            ReplicaComparison.Builder next = state.getScrub().getComparison().toBuilder();
            proposeScrubResult(createResult(vote, false)
                    .setProgress(state.getScrub().toBuilder()
                            .setComparison(digest.hasNext() ? next.setCursor(digest.getNext()) : next.clearCursor())));
        } else {
            step = null;
            proposePassInsteadOfComparison();
        }
    }

    private void proposePassInsteadOfComparison() {
        proposeProgress(createPass().setRequested(true).clearComparison());
    }

    private boolean hasNewRequest() {
        ScrubProgress progress = state.getScrub();
        return !comparison.listWaitingVoters().isEmpty()
                || learners.needsPass()
                || (progress.getLacksVoter() && !progress.hasCursor())
                || state.getFence().getScrubRequestCount() != progress.getRequestCount()
                || progress.getConflictCount() + progress.getCompletedConflictCount() > 0;
    }

    private boolean isStepDue(long nowMs) {
        return findDueDispute(nowMs) != null || comparison.isRunning() || isPassDue(nowMs);
    }

    private @Nullable Dispute findDueDispute(long nowMs) {
        List<Dispute> disputes = state.getScrub().getDisputesList();
        if (disputes.isEmpty()) {
            return null;
        }
        return disputes.stream()
                .filter(dispute -> !Disputes.isUndecided(dispute))
                .findFirst()
                .orElse(nowMs >= recheckTimeMs ? disputes.get(Math.floorMod(recheckCount, disputes.size())) : null);
    }

    private boolean isPassDue(long nowMs) {
        if (hasNewRequest() || state.getScrub().getRequested()) {
            return true;
        } else if (nowMs < scheduleStartMs || !state.isInitialized()) {
            return false;
        }
        long waitMs = (state.getScrub().getNextStepTimeUs() - getWallTimeUs()) / 1000;
        // A longer wait comes from a clock that was ahead.
        return waitMs <= 0 || waitMs > 2 * server.rules().getScrubPeriodMs();
    }

    private void proposeCopyMismatches() {
        step = null;
        // A copy that restarts again and again must not restart the pass each time.
        boolean needsPass = copyMismatches.contains(Disputes.UNKNOWN_RANGE)
                && !state.getScrub().getRequested();
        ScrubProgress.Builder progress = needsPass ? createPass().setRequested(true) : state.getScrub().toBuilder();
        copyMismatches.forEach(range -> Disputes.assignState(progress, range, DisputeState.DISPUTE_STATE_SUSPECTED));
        proposeProgress(progress.setCopyMismatchCount(progress.getCopyMismatchCount() + copyMismatches.size()));
        copyMismatches.clear();
    }

    private void proposeNextStep(long nowMs, List<Integer> nodes) {
        Dispute dispute = findDueDispute(nowMs);
        if (dispute == null && (hasNewRequest() || !state.getScrub().hasCursor())) {
            proposeProgress(createPass());
            return;
        }
        ScrubStep.Builder entry = ScrubStep.newBuilder()
                .setFrom(state.getScrub().getCursor())
                .setPageCount(pageCount)
                .setPageBytes(server.rules().getMaxPageBytes())
                .addAllNodes(nodes)
                .setExtentCount(MAX_EXTENT_COUNT);
        if (dispute != null) {
            // The additional page lets rows that have grown reach the end, so that all files cover the same range.
            entry.setChecksDispute(true)
                    .setFrom(dispute.getFrom())
                    .setSavesRows(awaitsVerdict(dispute))
                    .setPageCount(pageCount + 1);
            if (dispute.hasEnd()) {
                entry.setEnd(dispute.getEnd());
            }
        } else if (isBeforeUndecidedRow(entry.getFrom())) {
            // A step that differs becomes a dispute as a whole, so it must not include the chunks that have arrived
            // since.
            entry.setExtentCount(1);
        }
        proposeStep(entry, dispute);
    }

    private boolean isBeforeUndecidedRow(RowCursor cursor) {
        return Disputes.findRefusal(state.getScrub(), Disputes.createRange(cursor, null)) != null;
    }

    private void proposeStep(ScrubStep.Builder entry, @Nullable Dispute dispute) {
        proposeEntry(
                ShardEntry.newBuilder().setScrubStep(entry),
                () -> step = new Step(
                        replica.getAppliedIndex(),
                        entry.getFrom(),
                        dispute,
                        entry.getComparesRange(),
                        replica.getVoters(),
                        List.copyOf(entry.getNodesList()),
                        new TreeMap<>()));
    }

    private static boolean awaitsVerdict(Dispute dispute) {
        return dispute.getState() == DisputeState.DISPUTE_STATE_DECIDABLE
                || dispute.getState() == DisputeState.DISPUTE_STATE_SUSPECTED;
    }

    private ScrubProgress.Builder createPass() {
        return state.getScrub().toBuilder()
                .setRequestCount(state.getFence().getScrubRequestCount())
                .setRequested(hasNewRequest())
                .setCursor(RowCursor.getDefaultInstance())
                .setStartTimeUs(getWallTimeUs())
                .setNextStepTimeUs(getWallTimeUs())
                .setByteCount(0)
                .clearLearners()
                .addAllLearners(hasNewRequest() ? learners.listNextLearners() : List.of())
                .clearLacksVoter()
                .clearConflictCount()
                .clearCompletedConflictCount();
    }

    private void requestDigests(Step running) {
        int self = server.env().nodeId();
        ScrubMessage.Builder request = ScrubMessage.newBuilder()
                .setShard(state.getShard())
                .setIndex(running.index())
                .setRequest(true);
        running.nodes().stream()
                .filter(node -> node != self && !running.answers().containsKey(node))
                .forEach(node ->
                        server.send(node, Lane.DATA, Envelope.newBuilder().setScrub(request)));
        ScrubMessage answer = reader.findAnswer(running.index(), replica.getAppliedIndex());
        if (answer != null) {
            onAnswer(self, answer);
        }
    }

    private void proposeResult(Step finished) {
        step = null;
        pageCount = Math.min(server.rules().getScrubPageCount(), 2 * pageCount);
        ScrubVote vote = new ScrubVote(finished.answers()).selectNodes(finished.voters());
        ScrubDigest shortest = vote.getShortestDigest();
        Dispute range = Disputes.createRange(finished.from(), shortest.hasNext() ? shortest.getNext() : null);
        ScrubProgress.Builder progress = state.getScrub().toBuilder();
        Dispute dispute = finished.dispute();
        List<Integer> outvotedNodes = List.of();
        boolean hasSingleOrigin = finished.nodes().containsAll(finished.voters()) && vote.hasSingleOrigin();
        // A rebuild may have replaced the only replica with the right rows. An operator deletes their file after
        // judging it.
        boolean awaitsOperator = vote.isClean() && hasSingleOrigin && vote.hasSavedFile();
        if (awaitsOperator && dispute != null && dispute.getState() == DisputeState.DISPUTE_STATE_SUSPECTED) {
            recordVerdict(progress, range, List.of());
        } else if (vote.isClean() && !(awaitsOperator && dispute != null && Disputes.isUndecided(dispute))) {
            server.env().tracer().hitProbe(ShardProbe.SCRUB_STEP_AGREED);
            if (dispute != null || !awaitsOperator) {
                Disputes.assignState(progress, range, null);
            }
        } else if (dispute != null && Disputes.isUndecided(dispute)) {
            recheckCount++;
            recheckTimeMs = server.getNowMs() + RECHECK_INTERVAL_MS;
            return;
        } else if (dispute == null || !awaitsVerdict(dispute) || !vote.hasCommonEnd()) {
            boolean listsWrongNodes = state.getClusterVersion() >= VersionRange.VERSION_9;
            Disputes.assignState(
                    progress,
                    range.toBuilder()
                            .addAllWrongNodes(listsWrongNodes ? vote.listWrongNodes() : List.of())
                            .build(),
                    vote.listWrongNodes().isEmpty()
                            ? DisputeState.DISPUTE_STATE_SUSPECTED
                            : DisputeState.DISPUTE_STATE_DECIDABLE);
        } else {
            outvotedNodes = vote.listOutvotedNodes();
            recordVerdict(progress, range, outvotedNodes);
        }
        if (dispute == null) {
            outvotedNodes = recordLearnerResult(progress, finished, range, vote);
            advancePass(progress, shortest);
        }
        if (hasSingleOrigin && state.getClusterVersion() >= VersionRange.VERSION_9) {
            progress.setSingleOriginStepCount(progress.getSingleOriginStepCount() + 1);
        }
        proposeScrubResult(createResult(new ScrubVote(finished.answers()), hasSingleOrigin)
                .setProgress(progress)
                .addAllOutvotedNodes(outvotedNodes));
    }

    /** A full backup needs no delete record, so doubtful ones are dropped without a verdict on who is wrong. See journal/bugs/known-14.md. */
    private ScrubResult.Builder createResult(ScrubVote vote, boolean hasSingleOrigin) {
        ScrubResult.Builder result = ScrubResult.newBuilder().setHasSingleOrigin(hasSingleOrigin);
        if (state.getClusterVersion() < VersionRange.VERSION_9) {
            return result;
        } else if (vote.hasDifferingDeleteRecords()) {
            LOG.warn(
                    "the replicas of shard={} differ in their records of deletes, so its next backup uploads all rows; check their disks and memory",
                    state.getShard());
        } else if (!hasSingleOrigin) {
            return result;
        }
        return result.setMinDeleteVersion(state.getMaxDeleteVersion() + 1);
    }

    /** Returns the learners that are rebuilt, because they differ from what every voter has. After any difference a learner needs a new pass. */
    private static List<Integer> recordLearnerResult(
            ScrubProgress.Builder progress, Step finished, Dispute range, ScrubVote voterVote) {
        boolean hasAllVoters = finished.nodes().containsAll(finished.voters());
        List<Integer> differingNodes =
                new ScrubVote(finished.answers()).listDifferingNodes(voterVote.getShortestDigest());
        progress.setLacksVoter(progress.getLacksVoter() || !hasAllVoters);
        if (!voterVote.isClean()) {
            progress.clearLearners();
            return List.of();
        }
        List<Integer> equalLearners = progress.getLearnersList().stream()
                .filter(node -> finished.nodes().contains(node) && !differingNodes.contains(node))
                .toList();
        progress.clearLearners().addAllLearners(equalLearners);
        if (hasAllVoters) {
            progress.setOutvotedCount(progress.getOutvotedCount() + differingNodes.size());
            return differingNodes;
        } else if (!differingNodes.isEmpty()) {
            // The learner may be a copy of the absent voter, and the only other replica with the right row.
            Disputes.assignState(progress, range, DisputeState.DISPUTE_STATE_DECIDABLE);
        }
        return List.of();
    }

    private void recordVerdict(ScrubProgress.Builder progress, Dispute range, List<Integer> outvotedNodes) {
        progress.setOutvotedCount(progress.getOutvotedCount() + outvotedNodes.size());
        Disputes.assignState(
                progress,
                range,
                outvotedNodes.isEmpty() ? DisputeState.DISPUTE_STATE_UNDECIDED : DisputeState.DISPUTE_STATE_REPAIRING);
        if (outvotedNodes.isEmpty()) {
            LOG.error(
                    "shard={} refuses reads after position {}, because its replicas differ there and nothing shows which is right, or one"
                            + " has no space to save the rows; nothing is discarded",
                    state.getShard(),
                    Positions.formatHex(range.getFrom().getPosition()));
        }
    }

    private void proposeProgress(ScrubProgress.Builder progress) {
        proposeScrubResult(ScrubResult.newBuilder().setProgress(progress));
    }

    private void proposeScrubResult(ScrubResult.Builder result) {
        proposeEntry(ShardEntry.newBuilder().setScrubResult(result), comparison::onResultApplied);
    }

    /** Each step gets the share of the period that it has of the shard's bytes. */
    private void advancePass(ScrubProgress.Builder progress, ScrubDigest digest) {
        long periodUs = 1000 * server.rules().getScrubPeriodMs();
        progress.setByteCount(progress.getByteCount() + digest.getByteCount());
        if (digest.hasNext()) {
            double share = Math.min(1, (double) progress.getByteCount() / Math.max(1, state.getByteCount()));
            progress.setCursor(digest.getNext())
                    .setNextStepTimeUs(progress.getStartTimeUs() + (long) (share * periodUs));
        } else {
            progress.clearCursor()
                    .setRequested(false)
                    .setCompletionTimeUs(progress.getLacksVoter() ? progress.getCompletionTimeUs() : getWallTimeUs())
                    // The next pass forgets the learners of this one, so their promotion needs time.
                    .setNextStepTimeUs(Math.max(
                            progress.getStartTimeUs() + periodUs,
                            progress.getLearnersCount() == 0 ? 0 : getWallTimeUs() + 1000 * RETRY_DELAY_MS));
        }
    }

    private void proposeEntry(ShardEntry.Builder entry, Runnable onApplied) {
        proposing = proposals.proposeEntry(entry, new Proposals.Listener() {
            @Override
            public void onEntryApplied(boolean accepted) {
                proposing = false;
                nextActionMs = Long.MIN_VALUE;
                onApplied.run();
            }

            @Override
            public void onLeadershipLost() {
                proposing = false;
            }
        });
    }

    private long getWallTimeUs() {
        return server.env().scheduler().getWallTimeUs();
    }
}
