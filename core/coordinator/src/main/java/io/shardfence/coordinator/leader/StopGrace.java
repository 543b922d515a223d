package io.shardfence.coordinator.leader;

import io.shardfence.coordinator.context.AdminCall;
import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.coordinator.move.MoveStage;
import io.shardfence.coordinator.move.MoveTracker;
import io.shardfence.protocol.wire.Command;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Delays the proposal of stops by at most the setting {@code stop_grace_ms}, so that nearly finished moves commit instead
 * of being aborted. A delayed stop is equivalent to one that arrived later, so no safety rule depends on this class.
 */
final class StopGrace {
    private static final long MAX_REMAINING_BYTES = 4 << 20;

    private final LeaderContext context;
    private final MoveTracker moves;
    private final Predicate<AdminCall> submitCommand;
    /** Bounded by the router's limit on unanswered calls. */
    private final List<AdminCall> delayedCalls = new ArrayList<>();

    private long deadlineMs;

    StopGrace(LeaderContext context, MoveTracker moves, Predicate<AdminCall> submitCommand) {
        this.context = context;
        this.moves = moves;
        this.submitCommand = submitCommand;
    }

    /** While this is true the leader opens no moves, because the stop would abort them. */
    boolean isDelaying() {
        return !delayedCalls.isEmpty();
    }

    /** Submits {@code call} now or after the grace period. Returns false if it must be offered again later. */
    boolean submitCall(AdminCall call) {
        Command command = call.getRequest().getCommand();
        long graceMs = context.state().getSettings().getStopGraceMs();
        if (graceMs == 0
                || !command.hasStop()
                || context.state().commands.isRecorded(command)
                || !hasNearlyFinishedMove()) {
            return submitCommand.test(call);
        }
        if (!isDelaying()) {
            deadlineMs = context.getNowMs() + graceMs;
        }
        delayedCalls.add(call);
        return true;
    }

    void submitDueCalls() {
        if (isDelaying() && (context.getNowMs() >= deadlineMs || !hasNearlyFinishedMove())) {
            delayedCalls.removeIf(call -> call.isAnswered() || submitCommand.test(call));
        }
    }

    /** A reshard's moves commit only together, so waiting for one of them would gain nothing. */
    private boolean hasNearlyFinishedMove() {
        return moves.getAll().stream()
                .anyMatch(tracked -> !tracked.copy.isReshard()
                        && tracked.moveId != 0
                        && tracked.stage.isBefore(MoveStage.COMMITTED)
                        && tracked.totalByteCount - tracked.copiedByteCount <= MAX_REMAINING_BYTES);
    }
}
