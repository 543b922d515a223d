package io.shardfence.coordinator.placement;

import io.shardfence.coordinator.context.ServerStates;
import io.shardfence.coordinator.space.DiskSpace;
import io.shardfence.protocol.Groups;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.protocol.wire.ShardShares;
import io.shardfence.protocol.wire.Topology;
import it.unimi.dsi.fastutil.ints.Int2IntLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The next changes of replicas and leaders, and the shards' shares of the placement in which all changes end. It is computed on a
 * background thread, and only read afterwards. See journal/decisions/final-placement.md.
 */
final class ReplicaPlan {
    /** Each new replica receives a whole shard, so this bounds the load on its server. */
    private static final int MAX_NEW_REPLICAS_PER_SERVER = 4;

    /**
     * Smaller replicas cost their servers flushes rather than bytes, and concurrent ones share those. So a server with hundreds of
     * replicas takes more of them at once. See journal/bugs/dense-repair.md.
     */
    private static final long MAX_SMALL_REPLICA_BYTES = 8 << 20;

    private static final int MAX_CHANGE_COUNT = 64;
    private static final int MAX_FORECAST_REPLICA_COUNT = 16;

    /** A shard that exceeds its share by this fraction of the mean shard gives chunks away before a replica of it is copied. */
    private static final double MAX_COPIED_SURPLUS = 0.05;

    /** If nothing has moved for this long, a rule, a window or the size of its chunks keeps a shard from shrinking. */
    private static final long SHRINK_TIMEOUT_MS = 1_000;

    private final PlacementSnapshot snapshot;
    private final Inputs inputs;
    private final ReplicaPlanner planner;
    private final Int2IntLinkedOpenHashMap newReplicaCounts = new Int2IntLinkedOpenHashMap();
    private final List<ShardInfo> changes = new ArrayList<>();
    /** Their optional moves wait for neither room nor chunk moves. */
    private final Set<Integer> dueShards = new TreeSet<>();

    private final Backlog backlog;
    private double @Nullable [] weights;
    private boolean hasQueuedChange;
    private boolean awaitsWindow;

    /** What a plan depends on, apart from the sizes of the shards and the room on the disks. */
    record Inputs(
            long topologyVersion,
            ServerStates servers,
            List<Integer> ledShards,
            Map<Integer, Integer> unreachableServersByShard,
            boolean allowsEvennessMoves) {}

    /**
     * What a plan leaves to the next one.
     *
     * @param targetsByShard the optional moves that have not begun
     * @param fullServers did not get the room that a forecast promised, so only their present room counts
     * @param examinedServers gain from no exchange of replicas
     */
    record Backlog(Map<Integer, List<Integer>> targetsByShard, Set<Integer> fullServers, Set<Integer> examinedServers) {
        static final Backlog EMPTY = new Backlog(Map.of(), Set.of(), Set.of());

        Backlog copy() {
            return new Backlog(
                    new TreeMap<>(targetsByShard), new TreeSet<>(fullServers), new TreeSet<>(examinedServers));
        }
    }

    /** {@code idleMs} is the time for which nothing has moved although it could. */
    ReplicaPlan(PlacementSnapshot snapshot, Inputs inputs, Backlog earlier, long idleMs) {
        this.snapshot = snapshot;
        this.inputs = inputs;
        backlog = earlier.copy();
        planner = new ReplicaPlanner(snapshot, MAX_FORECAST_REPLICA_COUNT);
        List<ShardInfo> shards =
                inputs.ledShards().stream().map(snapshot.topology()::getShards).toList();
        snapshot.receivingServers().forEach(server -> newReplicaCounts.addTo(server, 1));
        planEach(
                shards,
                shard -> planner.replaceReplica(
                                shard, inputs.unreachableServersByShard().getOrDefault(shard.getId(), 0))
                        .or(() -> planner.moveLeaderOutOfMaintenance(shard)));
        if (changes.isEmpty()) {
            planOptionalChanges(
                    shards.stream()
                            .filter(shard -> !Topologies.isChangingReplicas(shard) && planner.canRebalance(shard))
                            .toList(),
                    earlier,
                    idleMs);
            planEach(shards, planner::spreadRetiredShard);
        }
    }

    Inputs getInputs() {
        return inputs;
    }

    Topology getTopology() {
        return snapshot.topology();
    }

    List<ShardInfo> getChanges() {
        return changes;
    }

    Backlog getBacklog() {
        return backlog;
    }

    /** Returns the shards' shares in the final placement. A plan with required changes leaves that to the next one. */
    ShardShares createShares() {
        ShardShares.Builder shares = ShardShares.newBuilder()
                .setTopologyVersion(weights == null ? 0 : inputs.topologyVersion())
                .setHasReplicaBacklog(!backlog.targetsByShard().isEmpty())
                .addAllDueShards(dueShards);
        if (weights != null && Arrays.stream(weights).anyMatch(weight -> weight != 1)) {
            Arrays.stream(weights).forEach(shares::addWeights);
        }
        return shares.build();
    }

    /** Returns whether the changes only improve the spread or the evenness. */
    boolean isOptional() {
        return weights != null;
    }

    boolean hasDeferredChange() {
        return hasQueuedChange || !backlog.targetsByShard().isEmpty();
    }

    /** Returns whether a move for evenness waits for a daily window. */
    boolean awaitsWindow() {
        return awaitsWindow;
    }

    List<String> getBlockers() {
        return planner.getBlockers();
    }

    boolean hasLackedSpace() {
        return planner.hasLackedSpace();
    }

    private void planEach(List<ShardInfo> shards, Function<ShardInfo, Optional<ShardInfo>> planShard) {
        for (int index = 0; index < shards.size() && changes.size() < MAX_CHANGE_COUNT; index++) {
            planShard.apply(shards.get(index)).ifPresent(this::addChange);
        }
    }

    private void planOptionalChanges(List<ShardInfo> shards, Backlog earlier, long idleMs) {
        List<ShardInfo> drafts = planner.draftMoves(shards, backlog);
        weights = planner.getForecast().fitShares();
        backlog.targetsByShard().clear();
        // A server that an optional move keeps busy may be the source of a repair.
        boolean hasQueuedRepair = hasQueuedChange;
        // The balancer has not yet seen the shares that a new draft brings.
        boolean hasNewDraft =
                drafts.stream().anyMatch(draft -> !earlier.targetsByShard().containsKey(draft.getId()));
        for (ShardInfo draft : drafts) {
            ShardInfo shard = snapshot.topology().getShards(draft.getId());
            if (shard.hasPlannedMove() || draft.hasPlannedMove()) {
                beginDraft(shard, draft);
            }
        }
        for (ShardInfo draft : drafts) {
            ShardInfo shard = snapshot.topology().getShards(draft.getId());
            if (!shard.hasPlannedMove() && !draft.hasPlannedMove()) {
                backlog.targetsByShard().put(draft.getId(), draft.getTargetReplicasList());
                if (!inputs.allowsEvennessMoves() && !planner.improvesSpread(shard, draft)) {
                    awaitsWindow = true;
                } else if (!hasQueuedRepair && isDue(shard, draft, hasNewDraft || idleMs < SHRINK_TIMEOUT_MS)) {
                    dueShards.add(shard.getId());
                    beginDraft(shard, draft);
                }
            }
        }
        if (changes.isEmpty()
                && !hasQueuedChange
                && !awaitsWindow
                && !hasNewDraft
                && idleMs >= DiskSpace.RECLAIM_DELAY_MS) {
            drafts.forEach(draft -> backlog.fullServers().addAll(listFullServers(draft)));
            hasQueuedChange = !drafts.isEmpty();
            backlog.targetsByShard().clear();
        }
        if (drafts.isEmpty()) {
            planEach(shards, planner::rebalanceLeader);
        }
    }

    /** A better spread is worth copying rows that are about to leave. */
    private boolean isDue(ShardInfo shard, ShardInfo draft, boolean expectsChunkMoves) {
        FullnessForecast forecast = planner.getForecast();
        boolean willShrink = expectsChunkMoves
                && (double) snapshot.space().getReplicaBytes(shard.getId()) - forecast.getShareBytes(shard.getId())
                        > MAX_COPIED_SURPLUS * forecast.getMeanShareBytes();
        return listFullServers(draft).isEmpty() && (!willShrink || planner.improvesSpread(shard, draft));
    }

    private List<Integer> listFullServers(ShardInfo draft) {
        ShardInfo shard = snapshot.topology().getShards(draft.getId());
        return draft.getTargetReplicasList().stream()
                .filter(server -> !planner.hasFreeSpace(shard, server, DiskSpace.BALANCE_LIMIT))
                .toList();
    }

    private void beginDraft(ShardInfo shard, ShardInfo draft) {
        planner.reserveSpace(shard, draft);
        addChange(draft);
    }

    private int getMaxNewReplicaCount(int server, int shard) {
        return snapshot.space().getReplicaBytes(shard) > MAX_SMALL_REPLICA_BYTES
                ? MAX_NEW_REPLICAS_PER_SERVER
                : Groups.scaleRebuildLimit(
                        MAX_NEW_REPLICAS_PER_SERVER,
                        snapshot.space().getShards(server).size());
    }

    /** Leaves out a change that would give a server too many new replicas at once. A later plan makes it. */
    private void addChange(ShardInfo changed) {
        List<Integer> addedServers = changed.getReplicasList()
                .subList(snapshot.topology().getShards(changed.getId()).getReplicasCount(), changed.getReplicasCount());
        if (changes.size() < MAX_CHANGE_COUNT
                && addedServers.stream()
                        .allMatch(server ->
                                newReplicaCounts.get((int) server) < getMaxNewReplicaCount(server, changed.getId()))) {
            addedServers.forEach(server -> newReplicaCounts.addTo(server, 1));
            changes.add(changed);
        } else {
            hasQueuedChange = true;
        }
    }
}
