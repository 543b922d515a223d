package io.shardfence.simulator.cluster;

import io.shardfence.protocol.Groups;
import io.shardfence.protocol.wire.CoordinatorAction;
import io.shardfence.protocol.wire.CopyDirective;
import io.shardfence.protocol.wire.Directive;
import io.shardfence.protocol.wire.MovePhase;
import io.shardfence.protocol.wire.ShardEntry;
import io.shardfence.shard.state.ShardState;
import java.util.ArrayList;
import java.util.List;

/** Reports each {@link Trigger} from within the step that causes it. */
public final class TriggerDetector implements ClusterObserver {
    private final SimulatedCluster cluster;
    private final List<Listener> listeners = new ArrayList<>();

    /** Must not act on the cluster within the call. */
    public interface Listener {
        /** {@code moveId} is 0 if the trigger concerns no single move. */
        void onTrigger(Trigger trigger, SimulatedNode node, long moveId);
    }

    public TriggerDetector(SimulatedCluster cluster) {
        this.cluster = cluster;
        cluster.addObserver(this);
        cluster.getNetwork().addFilter((sender, receiver, lane, message) -> {
            if (message.hasDirective()) {
                reportPhase(
                        Trigger.FREEZE_SENT,
                        cluster.getNode(sender),
                        message.getDirective(),
                        MovePhase.MOVE_PHASE_FREEZE);
            }
            return true;
        });
    }

    public void addListener(Listener listener) {
        listeners.add(listener);
    }

    @Override
    public void onCoordinatorAction(SimulatedNode node, long term, CoordinatorAction action, boolean accepted) {
        action.getEffects()
                .getOpenedMovesList()
                .forEach(move -> reportTrigger(Trigger.MOVE_OPENED, node, move.getMoveId()));
        action.getEffects()
                .getCommittedMovesList()
                .forEach(move -> reportTrigger(Trigger.MOVE_COMMITTED, node, move.getMoveId()));
        if (action.getEffects().getOutcomesCount() > 0) {
            reportTrigger(Trigger.OUTCOME_DECIDED, node, 0);
        }
        switch (action.getKindCase()) {
            case STOP -> reportTrigger(Trigger.STOP_APPLIED, node, 0);
            case START -> reportTrigger(Trigger.START_APPLIED, node, 0);
            case ABORT -> reportTrigger(Trigger.ABORT_APPLIED, node, 0);
            case UPDATE_TOPOLOGY -> reportTrigger(Trigger.TOPOLOGY_CHANGED, node, 0);
            case SPLIT -> reportTrigger(Trigger.SPLIT_APPLIED, node, 0);
            default -> {}
        }
    }

    @Override
    public void onShardEntry(SimulatedNode node, ShardState state, ShardEntry entry, boolean accepted) {
        if (entry.hasDirective()) {
            reportPhase(Trigger.FREEZE_APPLIED, node, entry.getDirective(), MovePhase.MOVE_PHASE_FREEZE);
            reportPhase(Trigger.COMMIT_APPLIED, node, entry.getDirective(), MovePhase.MOVE_PHASE_COMMITTED);
        } else if (entry.getCopy().hasPrepare()) {
            reportTrigger(
                    Trigger.PREPARE_APPLIED, node, entry.getCopy().getPrepare().getMoveId());
        } else if (entry.hasWrites()) {
            reportTrigger(Trigger.WRITE_APPLIED, node, 0);
        }
    }

    @Override
    public void onElection(SimulatedNode node, int group, long term) {
        reportTrigger(group == Groups.COORDINATOR ? Trigger.COORDINATOR_ELECTED : Trigger.SHARD_ELECTED, node, 0);
    }

    private void reportPhase(Trigger trigger, SimulatedNode node, Directive directive, MovePhase phase) {
        for (CopyDirective copy : directive.getCopiesList()) {
            if (copy.getPhase() == phase) {
                reportTrigger(trigger, node, copy.getMoveId());
                return;
            }
        }
    }

    private void reportTrigger(Trigger trigger, SimulatedNode node, long moveId) {
        cluster.hitProbe(trigger);
        listeners.forEach(listener -> listener.onTrigger(trigger, node, moveId));
    }
}
