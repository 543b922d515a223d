package io.shardfence.coordinator.context;

import com.google.protobuf.ByteString;
import io.shardfence.coordinator.state.ActionResult;
import io.shardfence.protocol.UnknownFields;
import io.shardfence.protocol.env.DeferredTask;
import io.shardfence.protocol.wire.CoordinatorAction;
import io.shardfence.protocol.wire.CoordinatorEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Batches the actions of one turn into one log entry, and tells each action's submitter its result. */
public final class Proposer {
    private final LeaderContext context;
    private final DeferredTask flushTask;
    /** Bounded by the copies, because each has at most one action of each kind outstanding. */
    private final List<CoordinatorAction> actions = new ArrayList<>();

    private final List<Consumer<ActionResult>> callbacks = new ArrayList<>();
    private boolean loggingTime;
    private boolean closed;

    /** The context of a proposed entry: one callback for each of its actions. */
    public record Proposal(List<Consumer<ActionResult>> callbacks) {}

    public Proposer(LeaderContext context) {
        this.context = context;
        flushTask = new DeferredTask(context.env().scheduler(), this::flushActions);
    }

    public static ByteString encodeEntry(ClusterClock clock, List<CoordinatorAction> actions) {
        long timeUs = clock.getNowUs();
        CoordinatorEntry entry = CoordinatorEntry.newBuilder()
                .setWallTimeUs(timeUs)
                .setClockOffsetUs(clock.getMajorityOffsetUs(timeUs))
                .addAllActions(actions)
                .build();
        return UnknownFields.discardFields(entry).toByteString();
    }

    /** Must run at each tick. It logs the cluster time and the leader's timers. */
    public void logTimeIfNeeded() {
        context.timers().advanceClock(true);
        context.timers().removeExpiredRecords();
        if (DriverRecords.areLogged(context.state().getTopology())) {
            context.timers()
                    .logIfDue(
                            context.state().getLeaderTimers(),
                            (update, onApplied) -> submitAction(
                                    CoordinatorAction.newBuilder()
                                            .setRecordTime(true)
                                            .setTimerUpdate(update),
                                    result -> onApplied.run()));
        }
        if (context.clock().needsLogging() && !loggingTime) {
            loggingTime = true;
            submitAction(CoordinatorAction.newBuilder().setRecordTime(true), result -> loggingTime = false);
        }
    }

    public void submitAction(CoordinatorAction.Builder action) {
        submitAction(action, result -> {});
    }

    /** {@code callback} runs right after the action is applied, unless the leadership ends first. */
    public void submitAction(CoordinatorAction.Builder action, Consumer<ActionResult> callback) {
        actions.add(action.build());
        callbacks.add(callback);
        flushTask.request();
    }

    /** Proposes {@code action} ahead of this turn's batch, so that a stop overtakes the commits that it would await. */
    public boolean proposeNow(CoordinatorAction action, Consumer<ActionResult> callback) {
        return proposeBatch(List.of(action), List.of(callback));
    }

    /** A batch that is refused during a leadership transfer is kept, in case the transfer fails. */
    public void flushActions() {
        if (!actions.isEmpty()
                && !context.replica().isTransferring()
                && proposeBatch(actions, List.copyOf(callbacks))) {
            actions.clear();
            callbacks.clear();
        }
    }

    public void close() {
        closed = true;
    }

    private boolean proposeBatch(List<CoordinatorAction> batch, List<Consumer<ActionResult>> batchCallbacks) {
        return !closed
                && context.replica().getTerm() == context.term()
                && context.replica().propose(encodeEntry(context.clock(), batch), new Proposal(batchCallbacks));
    }
}
