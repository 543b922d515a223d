package io.shardfence.shard;

import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.RowCursor;
import io.shardfence.protocol.wire.ScrubDigest;
import io.shardfence.protocol.wire.ScrubMessage;
import io.shardfence.protocol.wire.ScrubProgress;
import io.shardfence.protocol.wire.ScrubResult;
import io.shardfence.protocol.wire.ScrubStep;
import io.shardfence.protocol.wire.ShardEntry;
import io.shardfence.raft.Replica;
import io.shardfence.shard.state.ShardProbe;
import io.shardfence.shard.state.ShardState;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A shard leader's part of the scrub: it logs a step, compares the voters' digests, and logs the result. See journal/decisions/scrub.md. */
final class ScrubDriver {
    private static final Logger LOG = LoggerFactory.getLogger(ScrubDriver.class);
    private static final int MAX_EXTENT_COUNT = 256;
    private static final long POLL_INTERVAL_MS = 50;
    private static final long RETRY_DELAY_MS = 1_000;
    /** No scheduled step runs for this part of the period after a replica opens, which is 10 minutes of a week. */
    private static final int START_DELAYS_PER_PERIOD = 1_008;

    private final ServerContext server;
    private final ShardState state;
    private final Replica replica;
    private final Proposals proposals;
    private final ScrubReader reader;
    private final long scheduleStartMs;
    private @Nullable Step step;
    private boolean proposing;
    private long nextActionMs = Long.MIN_VALUE;
    private int pageCount;

    private record Step(long index, ScrubProgress progress, List<Integer> voters, Map<Integer, ScrubMessage> answers) {}

    ScrubDriver(ServerContext server, ShardState state, Replica replica, Proposals proposals, ScrubReader reader) {
        this.server = server;
        this.state = state;
        this.replica = replica;
        this.proposals = proposals;
        this.reader = reader;
        scheduleStartMs = server.getNowMs() + server.rules().getScrubPeriodMs() / START_DELAYS_PER_PERIOD;
        pageCount = server.rules().getScrubPageCount();
    }

    /** Runs only on the leader. */
    void onTick(long nowMs) {
        if (proposing || nowMs < nextActionMs || (step == null && !isStepDue(nowMs))) {
            return;
        }
        nextActionMs = nowMs + POLL_INTERVAL_MS;
        // Every voter must answer, so no second replica is outvoted before the first has its state again.
        if (replica.getVoters().size() < 2 || !replica.areAllVotersUsable()) {
            abandonStep();
        } else if (step == null) {
            proposeStep();
        } else if (!step.voters().equals(replica.getVoters())) {
            abandonStep();
        } else if (step.answers().size() == step.voters().size()) {
            proposeResult(step);
        } else {
            requestDigests(step);
        }
    }

    void onAnswer(int node, ScrubMessage answer) {
        if (step == null || step.index() != answer.getIndex() || !step.voters().contains(node)) {
            return;
        }
        if (answer.hasDigest()) {
            step.answers().put(node, answer);
            if (step.answers().size() == step.voters().size()) {
                nextActionMs = Long.MIN_VALUE;
            }
        } else {
            server.env().tracer().hitProbe(ShardProbe.SCRUB_STEP_ABANDONED);
            // The pacer may be too slow for a step of this size.
            pageCount = Math.max(1, pageCount / 2);
            abandonStep();
        }
    }

    void abandonStep() {
        step = null;
        nextActionMs = server.getNowMs() + RETRY_DELAY_MS;
    }

    private boolean hasNewRequest() {
        return state.getFence().getScrubRequestCount() != state.getScrub().getRequestCount();
    }

    private boolean isStepDue(long nowMs) {
        if (hasNewRequest() || state.getScrub().getRequested()) {
            return true;
        } else if (nowMs < scheduleStartMs || !state.isInitialized()) {
            return false;
        }
        long waitMs = (state.getScrub().getNextStepTimeUs() - getWallTimeUs()) / 1000;
        // A longer wait comes from a clock that was ahead.
        return waitMs <= 0 || waitMs > 2 * server.rules().getScrubPeriodMs();
    }

    private void proposeStep() {
        ScrubProgress progress = state.getScrub().hasCursor() && !hasNewRequest() ? state.getScrub() : createPass();
        ScrubStep.Builder entry = ScrubStep.newBuilder()
                .setFrom(progress.getCursor())
                .setPageCount(pageCount)
                .setPageBytes(server.rules().getMaxPageBytes())
                .setExtentCount(MAX_EXTENT_COUNT)
                .setSavesRows(progress.getFoundDifference());
        if (progress.hasDifferenceEnd()) {
            // The additional page lets rows that have grown reach the end, so that all files cover the same range.
            entry.setEnd(progress.getDifferenceEnd()).setPageCount(pageCount + 1);
        }
        proposeEntry(
                ShardEntry.newBuilder().setScrubStep(entry),
                () -> step = new Step(replica.getAppliedIndex(), progress, replica.getVoters(), new TreeMap<>()));
    }

    private ScrubProgress createPass() {
        ScrubProgress last = state.getScrub();
        return last.toBuilder()
                .setRequestCount(state.getFence().getScrubRequestCount())
                .setRequested(hasNewRequest())
                .setCursor(RowCursor.getDefaultInstance())
                .setStartTimeUs(getWallTimeUs())
                .setByteCount(0)
                .clearFoundDifference()
                .clearDifferenceEnd()
                .setConflictCount(0)
                .setCompletedConflictCount(Math.max(last.getCompletedConflictCount(), last.getConflictCount()))
                .build();
    }

    private void requestDigests(Step running) {
        int self = server.env().nodeId();
        ScrubMessage.Builder request = ScrubMessage.newBuilder()
                .setShard(state.getShard())
                .setIndex(running.index())
                .setRequest(true);
        running.voters().stream()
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
        ScrubVote vote = new ScrubVote(finished.answers());
        ScrubDigest shortest = vote.getShortestDigest();
        ScrubProgress.Builder progress =
                finished.progress().toBuilder().clearFoundDifference().clearDifferenceEnd();
        ScrubResult.Builder result = ScrubResult.newBuilder().addAllOutvotedNodes(vote.listOutvotedNodes());
        if (vote.isClean()) {
            server.env().tracer().hitProbe(ShardProbe.SCRUB_STEP_AGREED);
            advancePass(progress, shortest);
        } else if (!finished.progress().getFoundDifference()) {
            progress.setFoundDifference(true);
            if (shortest.hasNext()) {
                progress.setDifferenceEnd(shortest.getNext());
            }
        } else if (result.getOutvotedNodesCount() > 0) {
            // The cursor stays, so the step is repeated with the rebuilt replicas.
            progress.setOutvotedCount(progress.getOutvotedCount() + result.getOutvotedNodesCount());
        } else {
            LOG.error(
                    "shard={} has replicas that differ or have rows at wrong positions after position {}, without a majority of valid, independent replicas or"
                            + " without space to save the rows; nothing is discarded",
                    state.getShard(),
                    HexFormat.of().toHexDigits(progress.getCursor().getPosition()));
            progress.setConflictCount(progress.getConflictCount() + 1)
                    .setConflictPosition(progress.getCursor().getPosition());
            advancePass(progress, shortest);
        }
        proposeEntry(ShardEntry.newBuilder().setScrubResult(result.setProgress(progress)), () -> {});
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
                    .setCompletedConflictCount(progress.getConflictCount())
                    .setConflictCount(0)
                    .setCompletionTimeUs(getWallTimeUs())
                    .setNextStepTimeUs(progress.getStartTimeUs() + periodUs);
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
