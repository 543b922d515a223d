package io.shardfence.coordinator.recovery;

import io.shardfence.coordinator.state.ChunkArrivals;
import io.shardfence.coordinator.state.ChunkMap;
import io.shardfence.protocol.Recoveries;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.ChunkTransfer;
import io.shardfence.protocol.wire.Directive;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.HistoryFence;
import io.shardfence.protocol.wire.RecoveryMessage;
import io.shardfence.protocol.wire.RecoveryStep;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.protocol.wire.ShardInventory;
import io.shardfence.protocol.wire.ShardStatus;
import io.shardfence.protocol.wire.Topology;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The second phase of a recovery, for one leadership: it fences every shard, and logs the map of their inventories. A fenced shard
 * changes no owner, so the next leader finds the same map, and simply logs it again.
 */
final class MapRebuilder {
    /** 128 KiB for each log entry, so that the map does not delay the coordinators' heartbeats. */
    private static final int PART_CHUNK_COUNT = 64 * ChunkMap.PAGE_CHUNK_COUNT;

    /** The operator may have put a shard's current disk back since, so a later request reads the shards again. */
    private static final long MAX_REFUSAL_AGE_MS = 5_000;

    private final Environment env;
    private final Topology topology;
    private final ChunkArrivals arrivals;
    private final Predicate<RecoveryStep.Builder> proposeStep;
    private final RequestPacer pacer = new RequestPacer();
    private final Map<Integer, ShardInventory> inventories = new TreeMap<>();
    private final DepartureFilter departureFilter = new DepartureFilter(inventories::clear);
    private @Nullable Progress<RecoveredMap> map;
    private boolean isAssembling;
    private long assemblyTimeMs;
    private boolean acceptsDataLoss;
    private int nextChunk;
    private boolean hasProposedFinish;
    private boolean outdated;

    /** {@code proposeStep} returns false if the log refuses the step for now. */
    MapRebuilder(
            Environment env, Topology topology, ChunkArrivals arrivals, Predicate<RecoveryStep.Builder> proposeStep) {
        this.env = env;
        this.topology = topology;
        this.arrivals = arrivals;
        this.proposeStep = proposeStep;
    }

    long getHistoryId() {
        return topology.getHistoryId();
    }

    /** Returns whether a shard has gone on since the survey, as after a second rollback, so that the recovery must begin again. */
    boolean isOutdated() {
        return outdated;
    }

    void onInventory(ShardInventory inventory) {
        Directive fence = inventory.getFence();
        if (fence.getHistoryNumber() > topology.getHistoryNumber()
                || fence.getTerm() != 0
                || fence.getChunkCount() > topology.getChunkCount()) {
            outdated = true;
        } else if (fence.getHistoryNumber() == topology.getHistoryNumber() && map == null && !isAssembling) {
            ShardInventory filtered = departureFilter.filterInventory(inventory);
            if (filtered != null) {
                inventories.put(inventory.getShard(), filtered);
            }
        }
    }

    /** As {@link #advance}, for an operator's request. */
    Progress<RecoveredMap> pollRequest(boolean requestAcceptsDataLoss) {
        if (map instanceof Progress.Refused
                && (requestAcceptsDataLoss != acceptsDataLoss
                        || env.scheduler().getNowMs() - assemblyTimeMs > MAX_REFUSAL_AGE_MS)) {
            map = null;
        }
        acceptsDataLoss = requestAcceptsDataLoss;
        return advance();
    }

    /** The result is never {@link Progress.Done}, because only the applied state shows the end. */
    Progress<RecoveredMap> advance() {
        if (outdated) {
            return new Progress.Waiting<>("the shards have changed since the recovery began");
        }
        if (map == null && !isAssembling) {
            // The filter needs the map version of every shard before an inventory is requested again.
            List<Integer> silentShards = listShardsWithout(departureFilter::hasMapVersion);
            List<Integer> missingShards =
                    silentShards.isEmpty() ? listShardsWithout(inventories::containsKey) : silentShards;
            if (!missingShards.isEmpty()) {
                pacer.takeDueTargets(missingShards.stream(), env.scheduler().getNowMs())
                        .forEach(this::sendFence);
                return new Progress.Waiting<>(
                        "waiting for the shards " + Progress.formatList(missingShards)
                                + " to log the new history. If that lasts, start their servers; `status` shows what they wait for");
            }
            assembleMap();
        }
        if (map == null) {
            return new Progress.Waiting<>("comparing the shards' chunks");
        }
        if (map instanceof Progress.Done<RecoveredMap> done) {
            logNextStep(done.result());
            return new Progress.Waiting<>("logging the chunk map");
        }
        return map;
    }

    private List<Integer> listShardsWithout(Predicate<Integer> hasAnswer) {
        return topology.getShardsList().stream()
                .filter(shard -> shard.getStatus() != ShardStatus.SHARD_STATUS_FORMING)
                .map(ShardInfo::getId)
                .filter(hasAnswer.negate())
                .toList();
    }

    /** With millions of hints that outlasts the coordinators' failure timeout, so it runs in the background. */
    private void assembleMap() {
        List<ChunkTransfer> loggedArrivals = inventories.values().stream()
                .flatMap(inventory -> arrivals.listArrivals(inventory.getShard(), inventory.getMapVersion()).stream())
                .toList();
        Map<Integer, ShardInventory> assembledInventories = new TreeMap<>(inventories);
        inventories.clear();
        boolean isConfirmed = acceptsDataLoss;
        isAssembling = true;
        env.scheduler()
                .computeInBackground(
                        () -> RecoveredMap.assemble(topology, assembledInventories, loggedArrivals, isConfirmed),
                        result -> {
                            isAssembling = false;
                            // A request may have confirmed the loss meanwhile. The shards are then read again.
                            map = result instanceof Progress.Refused && isConfirmed != acceptsDataLoss ? null : result;
                            assemblyTimeMs = env.scheduler().getNowMs();
                        });
    }

    private void sendFence(int shard) {
        Envelope message = Recoveries.createEnvelope(RecoveryMessage.newBuilder()
                .setFence(HistoryFence.newBuilder()
                        .setShard(shard)
                        .setHistoryId(topology.getHistoryId())
                        .setHistoryNumber(topology.getHistoryNumber())));
        Topologies.listReplicas(topology, shard).forEach(node -> env.network().send(node, Lane.CONTROL, message));
    }

    private void logNextStep(RecoveredMap recovered) {
        RecoveryStep.Builder step = RecoveryStep.newBuilder().setHistoryId(getHistoryId());
        int chunkCount = Math.min(PART_CHUNK_COUNT, topology.getChunkCount() - nextChunk);
        if (chunkCount > 0) {
            step.getMapPartBuilder()
                    .setFirstChunk(nextChunk)
                    .setOwners(recovered
                            .owners()
                            .substring(nextChunk * Short.BYTES, (nextChunk + chunkCount) * Short.BYTES));
            nextChunk += proposeStep.test(step) ? chunkCount : 0;
        } else if (!hasProposedFinish) {
            hasProposedFinish = proposeStep.test(step.setFinish(recovered.finish()));
        }
    }
}
