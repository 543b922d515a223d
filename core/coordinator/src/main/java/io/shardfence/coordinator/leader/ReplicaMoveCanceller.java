package io.shardfence.coordinator.leader;

import io.shardfence.coordinator.state.ActiveJob;
import io.shardfence.coordinator.state.CoordinatorProbe;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.wire.MemberHealth;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.PlannedReplicaMove;
import io.shardfence.protocol.wire.ReplicaState;
import io.shardfence.protocol.wire.ShardInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Takes back the replica moves whose reason has passed, and the optional ones under a hold. It never lowers redundancy. */
record ReplicaMoveCanceller(LeaderContext context, ServerStates servers) {
    /** A cancelled rebuild starts over, so a hold as short as that of a backup lets it go on. */
    static final long HOLD_GRACE_MS = 3_000;

    Optional<ShardInfo> cancelMove(ShardInfo shard) {
        if (shard.hasPlannedMove() && !isStillPlanned(shard.getPlannedMove())) {
            return Optional.of(shard.toBuilder().clearPlannedMove().build());
        }
        if (!Topologies.isChangingReplicas(shard) || !isNeedless(shard) || !hasOnlyPreviousVoters(shard)) {
            return Optional.empty();
        }
        context.hitProbe(CoordinatorProbe.REPLICA_MOVE_CANCELLED);
        List<Integer> previous = Topologies.getPreviousReplicas(shard);
        // The order of the present targets keeps the preferred leader.
        List<Integer> targets = Stream.concat(
                        shard.getTargetReplicasList().stream().filter(previous::contains), previous.stream())
                .distinct()
                .toList();
        return Optional.of(shard.toBuilder()
                .clearPlannedMove()
                .clearTargetReplicas()
                .addAllTargetReplicas(targets)
                .build());
    }

    private boolean isStillPlanned(PlannedReplicaMove move) {
        NodeInfo source = getNode(move.getFromNode());
        return servers.available().contains(move.getToNode())
                && (servers.lost().contains(source.getId()) || (source.getLeaving() && !isPausedByOperator(source)));
    }

    private boolean isNeedless(ShardInfo shard) {
        List<Integer> replaced = new ArrayList<>(Topologies.getPreviousReplicas(shard));
        replaced.removeAll(shard.getTargetReplicasList());
        if (replaced.isEmpty() || !replaced.stream().map(this::getNode).allMatch(this::canKeepReplica)) {
            return false;
        }
        return !shard.getRebalancing()
                || hasLastingHold()
                || shard.getTargetReplicasList().stream().anyMatch(servers::needsReplacement);
    }

    private boolean canKeepReplica(NodeInfo server) {
        return context.liveness().isAlive(server.getId())
                && !servers.needsReplacement(server.getId())
                && (!server.getLeaving() || isPausedByOperator(server) || hasLastingHold());
    }

    /** Returns whether every previous member is still a usable voter, and no new member has become a voter. */
    private boolean hasOnlyPreviousVoters(ShardInfo shard) {
        return shard.getReplicasList().stream().allMatch(node -> {
            MemberHealth member = context.liveness().getMemberHealth(shard.getId(), node);
            return Topologies.getPreviousReplicas(shard).contains(node)
                    ? member.getVoter() && member.getState() == ReplicaState.REPLICA_STATE_USABLE
                    : !member.getVoter();
        });
    }

    private boolean hasLastingHold() {
        return context.state().getHolds().stream()
                .anyMatch(hold -> context.getNowUs() - hold.getSinceUs() >= 1000 * HOLD_GRACE_MS);
    }

    private boolean isPausedByOperator(NodeInfo server) {
        return context.state().jobs.listRemovals(server.getName()).stream().anyMatch(ActiveJob::isPaused);
    }

    private NodeInfo getNode(int id) {
        return context.state().membership.getNode(id);
    }
}
