package io.shardfence.cli.support;

import io.shardfence.httpapi.ProtoTrees;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.wire.Blocker;
import io.shardfence.protocol.wire.CommandReply;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.OutcomeStatus;

/** Describes outcomes for a terminal. */
public final class OutcomeText {
    public static final String REPLAY_NOTE = "This is the recorded outcome of an earlier command with this id.";

    private static final int MAX_LISTED_BLOCKERS = 10;

    private OutcomeText() {}

    /** Describes a reply whose exit code is not 0, and says what to do next. */
    public static String describeFailure(CommandReply reply) {
        String id = Text.quoteForShell(reply.getId());
        if (Outcomes.isReleasedStop(reply)) {
            return "NOT safe to snapshot: stop " + id + " succeeded at "
                    + Text.formatTime(reply.getOutcome().getTimeUs())
                    + ", but a later start released it. Stop again with a new id.";
        }
        boolean isUnknown = reply.getOutcome().getStatus() == OutcomeStatus.OUTCOME_STATUS_RETRYABLE;
        return describeOutcome(reply.getOutcome())
                + (isUnknown ? "\nThe command may have taken effect. Repeat it with --id " + id : "");
    }

    /** Returns the status, the reason and the blockers. */
    public static String describeOutcome(Outcome outcome) {
        StringBuilder text = new StringBuilder(ProtoTrees.formatEnum(outcome.getStatus()));
        if (outcome.hasReason()) {
            text.append(": ").append(Text.escapeUnprintable(outcome.getReason()));
        }
        for (Blocker blocker :
                outcome.getBlockersList().subList(0, Math.min(MAX_LISTED_BLOCKERS, outcome.getBlockersCount()))) {
            text.append("\n  waiting for shards ")
                    .append(ShardLists.formatShards(blocker.getShardsList()))
                    .append(describeAwaitedStep(blocker));
        }
        if (outcome.getBlockersCount() > MAX_LISTED_BLOCKERS) {
            text.append("\n  and ")
                    .append(outcome.getBlockersCount() - MAX_LISTED_BLOCKERS)
                    .append(" more; --json lists all");
        }
        return text.toString();
    }

    public static String describeMoveCounts(Outcome outcome) {
        return Text.formatCount(outcome.getMovesAborted(), "move") + " aborted, " + outcome.getMovesDrained()
                + " drained";
    }

    private static String describeAwaitedStep(Blocker blocker) {
        if (blocker.hasMove()) {
            return " to apply move " + blocker.getMove();
        }
        return blocker.getWitness() ? " to witness the command" : " to clean up";
    }
}
