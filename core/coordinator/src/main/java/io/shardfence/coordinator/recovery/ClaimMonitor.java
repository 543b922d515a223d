package io.shardfence.coordinator.recovery;

import io.shardfence.protocol.Recoveries;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.ClaimRequest;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.RecoveryMessage;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.protocol.wire.ShardInventory;
import io.shardfence.protocol.wire.ShardStatus;
import io.shardfence.protocol.wire.Topology;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Suspends each shard whose chunks have moved on, from the logging of a rollback until its recovery. A donor that has lost the same commit
 * as the coordinators matches their map, and they may even have confirmed that. Only the other shards' claims show that its rows are outdated.
 */
final class ClaimMonitor {
    /** No move commits meanwhile, so a claim changes only by a delayed directive, or with the shard's disks. */
    private static final long MAX_CLAIM_AGE_MS = 10_000;

    /** A comparison visits every chunk. */
    private static final long MIN_COMPARISON_INTERVAL_MS = 250;

    private final Environment env;
    private final RequestPacer pacer = new RequestPacer();
    private final Map<Integer, ShardInventory> claims = new TreeMap<>();
    private final Map<Integer, Long> refreshTimesMs = new TreeMap<>();
    private final DepartureFilter departureFilter = new DepartureFilter(refreshTimesMs::clear);
    private final LatestDepartures latestDepartures = new LatestDepartures();
    /** The map version of each claim that the last comparison has found outdated, by shard. */
    private Map<Integer, Long> outdatedVersions = Map.of();

    private boolean hasNewClaims;
    private long nextComparisonMs = Long.MIN_VALUE;

    ClaimMonitor(Environment env) {
        this.env = env;
    }

    void onClaim(ShardInventory inventory) {
        ShardInventory claim = departureFilter.filterInventory(inventory);
        if (claim == null) {
            // The filter now drops the departures to this shard, so its own chunks and departures must count even if it
            // never answers again.
            latestDepartures.addInventory(inventory);
            claim = inventory.toBuilder().clearDepartures().build();
        } else {
            hasNewClaims |= latestDepartures.removeInventory(claim.getShard());
            refreshTimesMs.put(claim.getShard(), env.scheduler().getNowMs() + MAX_CLAIM_AGE_MS);
        }
        hasNewClaims |= !claim.equals(claims.put(claim.getShard(), claim));
    }

    void onTick(Topology topology) {
        long nowMs = env.scheduler().getNowMs();
        if (hasNewClaims && nowMs >= nextComparisonMs) {
            compareClaims(addLostSplits(topology));
        }
        // A correction that was sent before the rollback can still end a doubt, so an outdated shard gets every
        // request.
        Stream<Integer> dueShards = topology.getShardsList().stream()
                .filter(shard -> shard.getStatus() != ShardStatus.SHARD_STATUS_FORMING)
                .map(ShardInfo::getId)
                .filter(shard ->
                        outdatedVersions.containsKey(shard) || nowMs >= refreshTimesMs.getOrDefault(shard, nowMs));
        pacer.takeDueTargets(dueShards, nowMs).forEach(shard -> sendRequest(topology, shard));
    }

    /** With a million hints that outlasts the coordinators' failure timeout, so it runs in the background. */
    private void compareClaims(Topology topology) {
        hasNewClaims = false;
        nextComparisonMs = Long.MAX_VALUE;
        Map<Integer, ShardInventory> comparedClaims = new TreeMap<>(claims);
        LatestDepartures departures = latestDepartures.createCopy();
        env.scheduler()
                .computeInBackground(
                        () -> RecoveredMap.findOutdatedClaims(topology, departures.completeClaims(comparedClaims)),
                        result -> {
                            outdatedVersions = result;
                            nextComparisonMs = env.scheduler().getNowMs() + MIN_COMPARISON_INTERVAL_MS;
                        });
    }

    private Topology addLostSplits(Topology topology) {
        Topology.Builder refined = topology.toBuilder();
        int chunkCount = claims.values().stream()
                .mapToInt(claim -> claim.getFence().getChunkCount())
                .reduce(latestDepartures.getChunkCount(), Math::max);
        while (refined.getChunkCount() < chunkCount) {
            Topologies.splitChunks(refined);
        }
        return refined.build();
    }

    private void sendRequest(Topology topology, int shard) {
        ClaimRequest.Builder request = ClaimRequest.newBuilder().setShard(shard);
        Long outdatedVersion = outdatedVersions.get(shard);
        if (outdatedVersion != null) {
            request.setOutdatedMapVersion(outdatedVersion);
        }
        Envelope message =
                Recoveries.createEnvelope(RecoveryMessage.newBuilder().setClaimRequest(request));
        Topologies.listReplicas(topology, shard).forEach(node -> env.network().send(node, Lane.CONTROL, message));
    }
}
