package io.shardfence.coordinator.leader;

import io.shardfence.coordinator.state.ActiveJob;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.protocol.wire.Topology;
import it.unimi.dsi.fastutil.ints.Int2IntLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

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
    /** The balancing passes repeat on drafts until none improves, so that no replica is copied to a server that passes it on. */
    private final Map<Integer, ShardInfo> drafts = new LinkedHashMap<>();

    private boolean hasImprovedDraft;
    private Phase phase = Phase.REQUIRED;
    private boolean hasDeferredChange;
    private boolean finished;
    private int nextIndex;
    private int stepCount;

    /** What a plan depends on, apart from the room on the disks. */
    record Inputs(long topologyVersion, ServerStates servers, List<Integer> ledShards, boolean isHeld) {}

    /** A phase runs only if the earlier ones found no change. */
    private enum Phase {
        REQUIRED,
        /** Takes replicas only from servers above their share, which then need none back. */
        REPLICA_SURPLUS,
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
                .flatMap(shard -> shard.getReplicasList().stream().skip(shard.getTargetReplicasCount()))
                .forEach(server -> newReplicaCounts.addTo(server, 1));
    }

    /** The inputs must still be current. */
    void runStep() {
        long maxWorkCount = planner.getWorkCount() + WORK_PER_STEP;
        while (!finished && planner.getWorkCount() < maxWorkCount) {
            if (nextIndex < inputs.ledShards().size() && changes.size() + drafts.size() < MAX_CHANGE_COUNT) {
                planShard(getShard(inputs.ledShards().get(nextIndex++)));
            } else {
                endPass();
            }
        }
        finished |= changes.size() + drafts.size() > 0 && ++stepCount >= MAX_STEP_COUNT_WITH_CHANGES;
        if (finished) {
            // A draft can have returned to the present servers.
            drafts.values().stream()
                    .filter(draft -> Topologies.isChangingReplicas(draft)
                            || draft.hasPlannedMove() != getShard(draft.getId()).hasPlannedMove())
                    .forEach(this::addChange);
        }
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

    boolean hasDeferredChange() {
        return hasDeferredChange;
    }

    List<String> getBlockers() {
        return planner.getBlockers();
    }

    boolean hasLackedRoom() {
        return planner.hasLackedRoom();
    }

    private void planShard(ShardInfo shard) {
        if (phase == Phase.REQUIRED) {
            planner.replaceReplica(shard, this::isRemovalForced)
                    .or(() -> planner.moveLeaderOutOfMaintenance(shard))
                    .ifPresent(this::addChange);
        } else if (!Topologies.isChangingReplicas(shard) && planner.canRebalance(shard)) {
            if (phase != Phase.LEADER_BALANCE) {
                improveDraft(shard);
            } else {
                planner.rebalanceLeader(shard).ifPresent(this::addChange);
            }
        }
    }

    private void improveDraft(ShardInfo shard) {
        planner.rebalanceReplicas(shard, drafts.getOrDefault(shard.getId(), shard), phase == Phase.REPLICA_SURPLUS)
                .ifPresent(draft -> {
                    drafts.put(shard.getId(), draft);
                    hasImprovedDraft = true;
                });
    }

    private void endPass() {
        nextIndex = 0;
        if (hasImprovedDraft) {
            hasImprovedDraft = false;
        } else if (changes.isEmpty() && drafts.isEmpty() && phase != Phase.LEADER_BALANCE) {
            phase = switch (phase) {
                case REQUIRED -> Phase.REPLICA_SURPLUS;
                case REPLICA_SURPLUS -> Phase.REPLICA_BALANCE;
                case REPLICA_BALANCE, LEADER_BALANCE -> Phase.LEADER_BALANCE;
            };
        } else {
            finished = true;
        }
    }

    /** A removal that version 0.3.0 began has no job, and no check of the spread. */
    private boolean isRemovalForced(NodeInfo server) {
        List<ActiveJob> jobs = context.state().jobs.listRemovals(server.getName());
        return jobs.isEmpty()
                || jobs.stream().anyMatch(job -> job.getDescription().getForce());
    }

    /** Leaves out a change that would give a server too many new replicas at once. A later plan makes it. */
    private void addChange(ShardInfo changed) {
        List<Integer> addedServers = changed.getReplicasList()
                .subList(getShard(changed.getId()).getReplicasCount(), changed.getReplicasCount());
        if (addedServers.stream()
                .allMatch(server -> newReplicaCounts.get((int) server) < MAX_NEW_REPLICAS_PER_SERVER)) {
            addedServers.forEach(server -> newReplicaCounts.addTo(server, 1));
            changes.add(changed);
        } else {
            hasDeferredChange = true;
        }
    }

    private ShardInfo getShard(int id) {
        return context.state().getTopology().getShards(id);
    }
}
