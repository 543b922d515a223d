package io.shardfence.coordinator.leader;

import io.shardfence.coordinator.state.ActiveJob;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.protocol.wire.Topology;
import it.unimi.dsi.fastutil.ints.Int2IntLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The next changes of replicas and leaders. It is made in bounded steps, so that a stop waits for at most one. */
final class ReplicaPlan {
    /** In the unit of {@link ReplicaPlanner#getWorkCount}. */
    static final int WORK_PER_STEP = 8_192;

    /** Each new replica receives a whole shard, so this bounds the load on its server. */
    private static final int MAX_NEW_REPLICAS_PER_SERVER = 4;

    private static final int MAX_CHANGE_COUNT = 64;

    private static final int MAX_FORECAST_REPLICA_COUNT = 8;

    /** A plan that has found changes ends after this many steps, before its inputs are likely to change. */
    private static final int MAX_STEP_COUNT_WITH_CHANGES = 10;

    private final LeaderContext context;
    private final Inputs inputs;
    private final ReplicaPlanner planner;
    private final Int2IntLinkedOpenHashMap newReplicaCounts = new Int2IntLinkedOpenHashMap();
    private final List<ShardInfo> changes = new ArrayList<>();
    private Phase phase = Phase.REQUIRED;
    private boolean finished;
    private int nextIndex;
    private int stepCount;

    /** What a plan depends on, apart from the room on the disks. */
    record Inputs(long topologyVersion, ServerStates servers, List<Integer> ledShards, boolean isHeld) {}

    /** A phase runs only if the earlier ones found no change. */
    private enum Phase {
        REQUIRED,
        REPLICA_BALANCE,
        LEADER_BALANCE
    }

    ReplicaPlan(LeaderContext context, Inputs inputs, DiskSpace space) {
        this.context = context;
        this.inputs = inputs;
        Topology topology = context.state().getTopology();
        planner = new ReplicaPlanner(context, topology, space, inputs.servers(), MAX_FORECAST_REPLICA_COUNT);
        inputs.ledShards().stream()
                .map(topology::getShards)
                .filter(Topologies::isChangingReplicas)
                .forEach(this::countNewReplica);
    }

    /** The inputs must still be current. */
    void runStep() {
        long maxWorkCount = planner.getWorkCount() + WORK_PER_STEP;
        while (!finished && planner.getWorkCount() < maxWorkCount) {
            if (nextIndex < inputs.ledShards().size() && changes.size() < MAX_CHANGE_COUNT) {
                ShardInfo shard = context.state()
                        .getTopology()
                        .getShards(inputs.ledShards().get(nextIndex++));
                planShard(shard).ifPresent(changed -> addChange(shard, changed));
            } else if (changes.isEmpty() && phase != Phase.LEADER_BALANCE) {
                phase = phase == Phase.REQUIRED ? Phase.REPLICA_BALANCE : Phase.LEADER_BALANCE;
                nextIndex = 0;
            } else {
                finished = true;
            }
        }
        finished |= !changes.isEmpty() && ++stepCount >= MAX_STEP_COUNT_WITH_CHANGES;
    }

    Inputs getInputs() {
        return inputs;
    }

    boolean isFinished() {
        return finished;
    }

    List<ShardInfo> getChanges() {
        return changes;
    }

    /** Returns whether the changes only improve the spread or the evenness. */
    boolean isOptional() {
        return phase != Phase.REQUIRED;
    }

    List<String> getBlockers() {
        return planner.getBlockers();
    }

    boolean hasLackedRoom() {
        return planner.hasLackedRoom();
    }

    private Optional<ShardInfo> planShard(ShardInfo shard) {
        if (phase == Phase.REQUIRED) {
            return planner.replaceReplica(shard, this::isRemovalForced)
                    .or(() -> planner.moveLeaderOutOfMaintenance(shard));
        }
        if (Topologies.isChangingReplicas(shard) || !planner.canRebalance(shard)) {
            return Optional.empty();
        }
        return phase == Phase.REPLICA_BALANCE ? planner.rebalanceReplicas(shard) : planner.rebalanceLeader(shard);
    }

    /** A removal that version 0.3.0 began has no job, and no check of the spread. */
    private boolean isRemovalForced(NodeInfo server) {
        List<ActiveJob> jobs = context.state().jobs.listRemovals(server.getName());
        return jobs.isEmpty()
                || jobs.stream().anyMatch(job -> job.getDescription().getForce());
    }

    /** Leaves out a change that would give a server too many new replicas at once. A later plan makes it. */
    private void addChange(ShardInfo shard, ShardInfo changed) {
        if (changed.getReplicasCount() == shard.getReplicasCount()
                || countNewReplica(changed) <= MAX_NEW_REPLICAS_PER_SERVER) {
            changes.add(changed);
        }
    }

    /** Counts the shard's newest replica, and returns the count of its server. */
    private int countNewReplica(ShardInfo shard) {
        return newReplicaCounts.addTo(shard.getReplicas(shard.getReplicasCount() - 1), 1) + 1;
    }
}
