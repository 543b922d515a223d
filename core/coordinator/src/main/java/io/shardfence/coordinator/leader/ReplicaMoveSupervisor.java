package io.shardfence.coordinator.leader;

import io.shardfence.coordinator.state.ActiveJob;
import io.shardfence.coordinator.state.CoordinatorProbe;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.wire.MemberHealth;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.PlannedReplicaMove;
import io.shardfence.protocol.wire.ReplicaState;
import io.shardfence.protocol.wire.ShardInfo;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Cancels the replica moves whose reason has passed, and pauses the optional ones under a hold. It never lowers redundancy. */
record ReplicaMoveSupervisor(LeaderContext context, ServerStates servers) {
    private enum Verdict {
        CONTINUE,
        PAUSE,
        CANCEL
    }

    Optional<ShardInfo> reviseMove(ShardInfo shard) {
        if (shard.hasPlannedMove() && !isStillPlanned(shard)) {
            return Optional.of(shard.toBuilder().clearPlannedMove().build());
        }
        Verdict verdict = Topologies.isChangingReplicas(shard) ? judgeChange(shard) : Verdict.CONTINUE;
        if (verdict == Verdict.CANCEL || (verdict == Verdict.PAUSE && !hasProgress(shard))) {
            return Optional.of(cancelChange(shard));
        }
        return shard.getChangePaused() == (verdict == Verdict.PAUSE)
                ? Optional.empty()
                : Optional.of(shard.toBuilder()
                        .setChangePaused(verdict == Verdict.PAUSE)
                        .build());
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
        if (replaced.isEmpty()
                || replaced.stream()
                        .anyMatch(server -> !context.liveness().isAlive(server) || servers.needsReplacement(server))
                || !hasOnlyPreviousVoters(shard)) {
            return Verdict.CONTINUE;
        }
        if (shard.getTargetReplicasList().stream().anyMatch(servers::needsReplacement)) {
            return Verdict.CANCEL;
        }
        // A leaving server that needs no replacement now belongs to a paused removal.
        if (replaced.stream()
                .anyMatch(server -> context.state().membership.getNode(server).getLeaving())) {
            return Verdict.PAUSE;
        }
        if (!shard.getRebalancing()) {
            return Verdict.CANCEL;
        }
        return context.state().holds.isHeld() ? Verdict.PAUSE : Verdict.CONTINUE;
    }

    /** Returns whether every previous member is still a usable voter, and no new member has become a voter. */
    private boolean hasOnlyPreviousVoters(ShardInfo shard) {
        return context.listNewMembers(shard).noneMatch(MemberHealth::getVoter)
                && Topologies.getPreviousReplicas(shard).stream()
                        .map(node -> context.liveness().getMemberHealth(shard.getId(), node))
                        .allMatch(
                                member -> member.getVoter() && member.getState() == ReplicaState.REPLICA_STATE_USABLE);
    }

    private boolean hasProgress(ShardInfo shard) {
        return context.listNewMembers(shard)
                .anyMatch(member -> member.getRebuild().getReceivedByteCount() > 0
                        || member.getState() == ReplicaState.REPLICA_STATE_USABLE
                        || member.getState() == ReplicaState.REPLICA_STATE_LAGGING);
    }
}
