package io.shardfence.coordinator.state;

import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.wire.Blocker;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.CoordinatorAction;
import io.shardfence.protocol.wire.CoordinatorCheckpoint;
import io.shardfence.protocol.wire.DrainRecord;
import io.shardfence.protocol.wire.Hold;
import io.shardfence.protocol.wire.HoldAge;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.ShardStatus;
import io.shardfence.protocol.wire.StartCommand;
import io.shardfence.protocol.wire.VolumeSnapshots;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stop and Start, and the drain that both a stop and an abort wait for. */
public final class HoldActions {
    private static final int MAX_HOLD_COUNT = 1024;
    private static final int MAX_BLOCKER_COUNT = 256;
    private static final Logger LOG = LoggerFactory.getLogger(HoldActions.class);

    private final ClusterState state;
    private final StateContext context;
    private final Map<String, Hold> holdsByStopId = new LinkedHashMap<>();
    private final Map<String, HoldAge> agesByStopId = new LinkedHashMap<>();
    private final Set<String> finishedStopIds = new LinkedHashSet<>();
    private final Map<String, Drain> drainsByCommandId = new LinkedHashMap<>();

    /** No move in its scope can commit once a drain has begun, so {@code awaitedMoveIds} only shrinks. */
    private record Drain(String commandId, LongSet awaitedMoveIds, Outcome outcome) {}

    HoldActions(ClusterState state, StateContext context, CoordinatorCheckpoint checkpoint) {
        this.state = state;
        this.context = context;
        checkpoint.getHoldsList().forEach(hold -> holdsByStopId.put(hold.getStopId(), hold));
        checkpoint.getHoldAgesList().forEach(age -> agesByStopId.put(age.getStopId(), age));
        finishedStopIds.addAll(checkpoint.getFinishedStopIdsList());
        for (DrainRecord record : checkpoint.getDrainsList()) {
            LongSet awaited = new LongLinkedOpenHashSet(record.getAwaitedMoveIdsList());
            drainsByCommandId.put(
                    record.getCommandId(), new Drain(record.getCommandId(), awaited, record.getOutcome()));
        }
    }

    void saveCheckpoint(CoordinatorCheckpoint.Builder checkpoint) {
        checkpoint
                .addAllHolds(holdsByStopId.values())
                .addAllHoldAges(agesByStopId.values())
                .addAllFinishedStopIds(finishedStopIds);
        for (Drain drain : drainsByCommandId.values()) {
            checkpoint.addDrains(DrainRecord.newBuilder()
                    .setCommandId(drain.commandId())
                    .addAllAwaitedMoveIds(drain.awaitedMoveIds())
                    .setOutcome(drain.outcome()));
        }
    }

    public boolean isHeld() {
        for (Hold hold : holdsByStopId.values()) {
            if (context.rules.isHoldInForce(hold.getSinceUs() < context.termStartTimeUs)) {
                return true;
            }
        }
        return false;
    }

    public boolean isDraining(String commandId) {
        return drainsByCommandId.containsKey(commandId);
    }

    /** Returns the first moves that the command waits for, each with both of its shards. */
    public List<Blocker> getBlockers(String commandId) {
        Drain drain = drainsByCommandId.get(commandId);
        if (drain == null) {
            return List.of();
        }
        return drain.awaitedMoveIds()
                .longStream()
                .limit(MAX_BLOCKER_COUNT)
                .mapToObj(moveId -> Objects.requireNonNull(state.copies.findCommittedMove(moveId)))
                .map(copy -> Blocker.newBuilder()
                        .setMove(copy.getMoveId())
                        .addShards(copy.getDonor())
                        .addShards(copy.getRecipient())
                        .build())
                .toList();
    }

    List<Hold> getHolds() {
        return List.copyOf(holdsByStopId.values());
    }

    public boolean hasHold(String stopId) {
        return holdsByStopId.containsKey(stopId);
    }

    public @Nullable Hold findHold(String stopId) {
        return holdsByStopId.get(stopId);
    }

    void updateHolds(UnaryOperator<Hold> update) {
        holdsByStopId.replaceAll((stopId, hold) -> update.apply(hold));
    }

    public long getLoggedAgeMs(String stopId) {
        return agesByStopId.getOrDefault(stopId, HoldAge.getDefaultInstance()).getAgeMs();
    }

    boolean recordAges(List<HoldAge> ages) {
        ages.stream().filter(age -> hasHold(age.getStopId())).forEach(age -> agesByStopId.put(age.getStopId(), age));
        return true;
    }

    /** Returns whether the hold is in place, and some leader has logged that its stop waits for nothing. */
    public boolean isFinished(String stopId) {
        return finishedStopIds.contains(stopId);
    }

    void markFinished(List<String> stopIds) {
        stopIds.stream().filter(this::hasHold).forEach(finishedStopIds::add);
    }

    int getDrainCount() {
        return drainsByCommandId.size();
    }

    /** Returns the outcome, or null while the stop drains. */
    @Nullable
    Outcome stop(Command command, CoordinatorAction action) {
        if (holdsByStopId.size() >= MAX_HOLD_COUNT) {
            return Outcomes.createRejected("there are already " + MAX_HOLD_COUNT + " holds, which is the limit");
        }
        Hold.Builder hold = Hold.newBuilder()
                .setName(command.getStop().getHold())
                .setStopId(command.getId())
                .setReason(command.getStop().getReason())
                .setSinceUs(context.timeUs)
                .setCaller(command.getCaller());
        if (command.getStop().hasReleaseAfterMs()) {
            hold.setReleaseAfterMs(command.getStop().getReleaseAfterMs());
        }
        if (!action.getHoldJob().isEmpty()) {
            hold.setJob(action.getHoldJob());
        }
        if (command.getStop().getVolumeSnapshots()) {
            hold.setVolumeSnapshots(VolumeSnapshots.getDefaultInstance());
        }
        if (action.hasCoordinatorsSettled()) {
            // A paused replica move counts too, because its shard may not have logged the pause yet.
            hold.setMembersUnchanged(action.getCoordinatorsSettled()
                    && state.membership.getTransitionalShards().stream()
                            .noneMatch(shard -> shard.getStatus() == ShardStatus.SHARD_STATUS_FORMING
                                    || Topologies.isChangingReplicas(shard)));
        }
        holdsByStopId.put(command.getId(), hold.build());
        int abortedCount = state.moves.abortMovesKeepingCopies(context::isCoveredByStop);
        Outcome outcome = beginDrain(
                command.getId(), context::isCoveredByStop, Outcomes.createOk().setMovesAborted(abortedCount));
        context.hitProbeIf(abortedCount > 0, CoordinatorProbe.STOP_ABORTS_MOVE);
        context.hitProbeIf(outcome == null, CoordinatorProbe.STOP_WAITS_FOR_DRAIN);
        return outcome;
    }

    void onMembersChanged() {
        updateHolds(hold -> hold.getMembersUnchanged()
                ? hold.toBuilder().setMembersUnchanged(false).build()
                : hold);
    }

    public static boolean mayRelease(StartCommand start, Hold hold) {
        return HoldSelection.matchesHold(start, hold);
    }

    Outcome start(Command command, CoordinatorAction action) {
        HoldSelection selection =
                HoldSelection.selectHolds(holdsByStopId.values(), command, action.getRejectsAmbiguousStart());
        if (selection.refusal() != null) {
            return selection.refusal();
        }
        List<String> released = selection.holds().stream().map(Hold::getStopId).toList();
        for (String stopId : released) {
            holdsByStopId.remove(stopId);
            agesByStopId.remove(stopId);
            finishedStopIds.remove(stopId);
            if (drainsByCommandId.remove(stopId) != null) {
                context.tracer.hitProbe(CoordinatorProbe.START_REJECTS_DRAINING_STOP);
                state.commands.endDrain(
                        stopId,
                        Outcomes.createRejected(
                                "start " + command.getId() + " released the stop before it had drained"));
            }
        }
        if (!released.isEmpty() && !isHeld()) {
            state.timeline.addEvent("start", command.getId());
        }
        Outcome.Builder outcome = Outcomes.createOk()
                .addAllReleased(released)
                .addAllRemainingHolds(HoldLists.limitDetails(holdsByStopId.values()));
        if (action.getRejectsAmbiguousStart() && !released.isEmpty()) {
            outcome.setMembersUnchanged(selection.holds().stream().allMatch(Hold::getMembersUnchanged));
        }
        state.volumes.onHoldsReleased(selection.holds(), outcome);
        return outcome.build();
    }

    /** Waits for the committed moves in {@code scope}. Returns the outcome if there is none, and null otherwise. */
    @Nullable
    Outcome beginDrain(String commandId, Predicate<Copy> scope, Outcome.Builder outcome) {
        LongSet awaited = new LongLinkedOpenHashSet();
        for (Copy copy : state.copies.selectCommittedMoves(scope)) {
            context.hitProbeIf(context.isInherited(copy), CoordinatorProbe.DRAIN_AWAITS_INHERITED_MOVE);
            if (context.rules.isAwaitedByDrain(context.isInherited(copy))) {
                awaited.add(copy.getMoveId());
            }
        }
        Drain drain = new Drain(
                commandId, awaited, outcome.setMovesDrained(awaited.size()).build());
        if (awaited.isEmpty()) {
            return acknowledgeDrain(drain);
        }
        drainsByCommandId.put(commandId, drain);
        return null;
    }

    void onMoveClosed(long moveId) {
        if (drainsByCommandId.isEmpty()) {
            return;
        }
        for (Drain drain : List.copyOf(drainsByCommandId.values())) {
            if (drain.awaitedMoveIds().remove(moveId) && drain.awaitedMoveIds().isEmpty()) {
                drainsByCommandId.remove(drain.commandId());
                state.commands.endDrain(drain.commandId(), acknowledgeDrain(drain));
            }
        }
    }

    private Outcome acknowledgeDrain(Drain drain) {
        Hold hold = holdsByStopId.computeIfPresent(
                drain.commandId(),
                (id, draining) -> draining.toBuilder().setAcknowledged(true).build());
        if (hold != null) {
            state.timeline.addEvent("stop", hold.getStopId());
        }
        LOG.debug("drained: term={} command={}", context.term, drain.commandId());
        return drain.outcome();
    }
}
