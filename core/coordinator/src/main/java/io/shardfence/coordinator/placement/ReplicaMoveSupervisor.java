package io.shardfence.coordinator.placement;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.coordinator.context.ServerStates;
import io.shardfence.coordinator.state.ActiveJob;
import io.shardfence.coordinator.state.CoordinatorProbe;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.wire.MemberHealth;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.PlannedReplicaMove;
import io.shardfence.protocol.wire.ReplicaState;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.protocol.wire.ShardStatus;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Cancels the replica moves whose reason has passed, and pauses the optional ones under a hold. It never lowers redundancy. */
public record ReplicaMoveSupervisor(LeaderContext context, ServerStates servers) {
    private enum Verdict {
        CONTINUE,
        PAUSE,
        CANCEL
    }

    Optional<ShardInfo> reviseMove(ShardInfo shard) {
        if (shard.hasPlannedMove() && !isStillPlanned(shard)) {
            return Optional.of(shard.toBuilder().clearPlannedMove().build());
        }
        if (hasLoggedPause(shard) && hasOutdatedReplicas(shard)) {
            return Optional.of(recordVoters(shard));
        }
        Verdict verdict = Topologies.isChangingReplicas(shard) ? judgeChange(shard) : Verdict.CONTINUE;
        // Whether to pause or to cancel is decided once, because a pause itself discards the files in transfer.
        boolean beginsPause = verdict == Verdict.PAUSE && !shard.getChangePaused();
        if (beginsPause && context.liveness().findGroupHealth(shard.getId()) == null) {
            return Optional.empty();
        }
        boolean cancels = verdict == Verdict.CANCEL
                || (verdict == Verdict.PAUSE && (beginsPause ? prefersCancellation(shard) : shard.getCancelsChange()));
        // The reports of the members may be outdated. Only a logged pause proves that no replaced voter has left.
        if (cancels && hasLoggedPause(shard)) {
            return Optional.of(cancelChange(shard));
        }
        ShardInfo revised = shard.toBuilder()
                .setChangePaused(verdict != Verdict.CONTINUE)
                .setCancelsChange(cancels)
                .build();
        return revised.equals(shard) ? Optional.empty() : Optional.of(revised);
    }

    /** Returns whether, under a hold, the members of {@code shard} can change only by a repair. */
    public boolean isSettled(ShardInfo shard) {
        if (!Topologies.isChangingReplicas(shard)) {
            return true;
        }
        if (shard.getChangePaused()) {
            return hasLoggedPause(shard) && reviseMove(shard).isEmpty();
        }
        // A cancelled change that needs no promotion ends soon.
        return isRepair(shard) && !(Topologies.listReplacedReplicas(shard).isEmpty() && areAllTargetsVoters(shard));
    }

    /** A forming shard has no rows to lose, and serves nothing until its change has ended, so a pause would prolong an outage. */
    private boolean prefersCancellation(ShardInfo shard) {
        return shard.getStatus() == ShardStatus.SHARD_STATUS_FORMING || hasReceivedNothing(shard);
    }

    private boolean hasLoggedPause(ShardInfo shard) {
        return shard.getChangePaused()
                && context.reports().getPausedVersion(shard.getId())
                        >= context.state().membership.getPlacementVersion(shard.getId());
    }

    /** Returns whether the topology lacks a promotion, or still lists a node that has left the group. */
    private boolean hasOutdatedReplicas(ShardInfo shard) {
        return !Topologies.getPreviousReplicas(shard)
                        .containsAll(context.reports().getConvergedVoters(shard.getId()))
                || recordVoters(shard).getReplicasCount() < shard.getReplicasCount();
    }

    /** Completes the part of a paused change that has happened: a change that replaces several members promotes one at a time. */
    private ShardInfo recordVoters(ShardInfo shard) {
        return shard.toBuilder()
                .clearReplicas()
                .addAllReplicas(Stream.concat(
                                context.reports().getConvergedVoters(shard.getId()).stream(),
                                shard.getTargetReplicasList().stream())
                        .distinct()
                        .toList())
                .build();
    }

    private ShardInfo cancelChange(ShardInfo shard) {
        context.hitProbe(CoordinatorProbe.REPLICA_MOVE_CANCELLED);
        List<Integer> previous = Topologies.getPreviousReplicas(shard);
        // The order of the present targets keeps the preferred leader.
        List<Integer> targets = Stream.concat(
                        shard.getTargetReplicasList().stream().filter(previous::contains), previous.stream())
                .distinct()
                .toList();
        return shard.toBuilder()
                .clearPlannedMove()
                .clearChangePaused()
                .clearCancelsChange()
                .clearTargetReplicas()
                .addAllTargetReplicas(targets)
                .build();
    }

    private boolean isStillPlanned(ShardInfo shard) {
        PlannedReplicaMove move = shard.getPlannedMove();
        if (move.getImprovesSpread()) {
            return servers.available().contains(move.getToNode())
                    && servers.available().containsAll(shard.getTargetReplicasList());
        }
        NodeInfo source = context.state().membership.getNode(move.getFromNode());
        boolean isLeaving = source.getLeaving()
                && context.state().jobs.listRemovals(source.getName()).stream().noneMatch(ActiveJob::isPaused);
        return servers.available().contains(move.getToNode()) && (servers.lost().contains(source.getId()) || isLeaving);
    }

    private Verdict judgeChange(ShardInfo shard) {
        List<Integer> replaced = Topologies.listReplacedReplicas(shard);
        if (replaced.stream().anyMatch(servers::needsReplacement) || areAllTargetsVoters(shard)) {
            return Verdict.CONTINUE;
        }
        if (replaced.stream().allMatch(context.liveness()::isAlive)
                && hasUsablePreviousVoters(shard)
                && canCancel(shard)
                && (isRepair(shard) || shard.getTargetReplicasList().stream().anyMatch(servers::needsReplacement))) {
            return Verdict.CANCEL;
        }
        // A leaving server that needs no replacement now belongs to a paused removal.
        boolean isBarred = context.state().holds.isHeld() || replaced.stream().anyMatch(this::isLeaving);
        return isBarred && !isRepair(shard) ? Verdict.PAUSE : Verdict.CONTINUE;
    }

    /** The replacement of a lost member can begin only after the change in progress, which is then part of the repair. */
    private boolean isRepair(ShardInfo shard) {
        return Topologies.getPreviousReplicas(shard).stream().anyMatch(servers.lost()::contains)
                || !(shard.getRebalancing()
                        || Topologies.listReplacedReplicas(shard).stream().allMatch(this::isLeaving));
    }

    /** A previous member may be a learner too, if it was removed before it became a target again. */
    private boolean areAllTargetsVoters(ShardInfo shard) {
        return shard.getTargetReplicasList().stream()
                .allMatch(node ->
                        context.liveness().getMemberHealth(shard.getId(), node).getVoter());
    }

    private boolean canCancel(ShardInfo shard) {
        return !Topologies.listReplacedReplicas(shard).isEmpty()
                && context.listNewMembers(shard).noneMatch(MemberHealth::getVoter);
    }

    private boolean isLeaving(int server) {
        return context.state().membership.getNode(server).getLeaving();
    }

    /** A voter that does not hear another leaves the shard without a spare. */
    private boolean hasUsablePreviousVoters(ShardInfo shard) {
        List<Integer> previous = Topologies.getPreviousReplicas(shard);
        return previous.stream()
                .map(node -> context.liveness().getMemberHealth(shard.getId(), node))
                .allMatch(member -> member.getVoter()
                        && member.getState() == ReplicaState.REPLICA_STATE_USABLE
                        && (!isRepair(shard)
                                || member.getSuspectedMembersList().stream().noneMatch(previous::contains)));
    }

    /** A new member that is unreachable or recovering may hold any part of its rows. */
    private boolean hasReceivedNothing(ShardInfo shard) {
        return canCancel(shard)
                && context.listNewMembers(shard)
                        .allMatch(member -> member.getState() == ReplicaState.REPLICA_STATE_UNSPECIFIED
                                || (member.getState() == ReplicaState.REPLICA_STATE_RECEIVING_SNAPSHOT
                                        && member.getRebuild().getReceivedByteCount() == 0));
    }
}
