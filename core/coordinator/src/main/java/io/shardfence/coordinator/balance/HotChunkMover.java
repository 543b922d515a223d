package io.shardfence.coordinator.balance;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.coordinator.context.OperationRates;
import io.shardfence.coordinator.job.DrainDriver;
import io.shardfence.coordinator.move.MoveOpener;
import io.shardfence.coordinator.move.ShardLoads;
import io.shardfence.coordinator.space.DiskSpace;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.wire.Topology;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Separates hot chunks that share a shard, once moving leaders has done what it can. See journal/decisions/load-balancing.md. */
public final class HotChunkMover {
    /** A move must lower the rate of the busier of its two leading servers to this share. So it is never reversed. */
    private static final double MAX_REMAINING_SHARE = 0.9;

    /** Each candidate costs a scan of the shards, and a stop must not wait for many of those. */
    private static final int MAX_CANDIDATE_COUNT = 32;

    static final long INTERVAL_MS = 1_000;

    private final LeaderContext context;
    private final MoveOpener opener;
    private final ShardLoads loads;
    private final OperationRates rates;
    private long nextRunMs = Long.MIN_VALUE;

    private record HotChunk(int chunk, int shard, long rate) {}

    public HotChunkMover(LeaderContext context, MoveOpener opener, ShardLoads loads, OperationRates rates) {
        this.context = context;
        this.opener = opener;
        this.loads = loads;
        this.rates = rates;
    }

    public void openMoves() {
        if (context.getNowMs() < nextRunMs
                || !context.canOpenMoves("")
                || context.state().copies.hasBalancerCopy()) {
            return;
        }
        nextRunMs = context.getNowMs() + INTERVAL_MS;
        if (context.state().getTopology().getShardsList().stream()
                .anyMatch(shard -> rates.updateLeaderWeight(shard).isPresent())) {
            return;
        }
        Int2LongLinkedOpenHashMap ratesByServer = new Int2LongLinkedOpenHashMap();
        context.state()
                .membership
                .getActiveShards()
                .forEach((int shard) -> ratesByServer.addTo(
                        getLeader(shard), rates.getRate(shard).minRate()));
        boolean hasMoved = false;
        for (HotChunk candidate : listCandidates(ratesByServer)) {
            hasMoved |= opener.getFreeSlotCount() > 0 && openMove(candidate, ratesByServer);
        }
        if (hasMoved) {
            rates.restart();
        }
    }

    private List<HotChunk> listCandidates(Int2LongMap ratesByServer) {
        return context.state().membership.getActiveShards().stream()
                .filter(shard -> rates.isHot(shard) && opener.canAddCopy(shard))
                .flatMap(this::listMovableChunks)
                .filter(candidate -> isGain(ratesByServer.get(getLeader(candidate.shard())), 0, candidate.rate()))
                .sorted(Comparator.comparingLong(HotChunk::rate).reversed())
                .limit(MAX_CANDIDATE_COUNT)
                .toList();
    }

    /** A shard's hottest chunk stays. Its move would cost the most, and sampling noise could pass it on without end. */
    private Stream<HotChunk> listMovableChunks(int shard) {
        return rates.getRate(shard).minRatesByChunk().entrySet().stream()
                .map(entry -> new HotChunk(entry.getKey(), shard, entry.getValue()))
                .filter(hot -> context.state().getOwner(hot.chunk()) == shard)
                .sorted(Comparator.comparingLong(HotChunk::rate).reversed())
                .skip(1)
                .filter(hot -> !opener.isChunkHeld(hot.chunk(), shard)
                        && context.state().jobs.findReservation(hot.chunk(), hot.chunk() + 1) == null);
    }

    private boolean openMove(HotChunk hot, Int2LongLinkedOpenHashMap ratesByServer) {
        long byteCount = context.reports().getSizeBound(hot.shard(), hot.chunk());
        int recipient = DrainDriver.getAllowedRecipients(context.state(), hot.chunk(), -1).stream()
                .filter(shard -> opener.canAddCopy(shard)
                        && !opener.getRecipientHealth().isUnfitRecipient(shard)
                        && loads.getDiskSpace().getShardFreeBytes(shard, DiskSpace.BALANCE_LIMIT) > byteCount)
                .min(Comparator.<Integer>comparingLong(shard -> ratesByServer.get(getLeader(shard)))
                        .thenComparingLong(shard -> countSharedServers(hot.shard(), shard))
                        .thenComparingLong(loads::getMaxLoad))
                .orElse(hot.shard());
        if (!isGain(ratesByServer.get(getLeader(hot.shard())), ratesByServer.get(getLeader(recipient)), hot.rate())) {
            return false;
        }
        opener.openMove(hot.chunk(), hot.chunk() + 1, recipient, "");
        rates.getRate(hot.shard()).minRatesByChunk().forEach((chunk, rate) -> {
            if (rate >= hot.rate()) {
                opener.getPinnedChunks().pinChunk(chunk);
            }
        });
        ratesByServer.addTo(getLeader(hot.shard()), -hot.rate());
        ratesByServer.addTo(getLeader(recipient), hot.rate());
        return true;
    }

    private static boolean isGain(long donorRate, long recipientRate, long chunkRate) {
        return (double) Math.max(donorRate - chunkRate, recipientRate + chunkRate)
                < MAX_REMAINING_SHARE * (double) donorRate;
    }

    /** A server that has both shards goes on applying the chunk's writes. */
    private long countSharedServers(int donor, int recipient) {
        Topology topology = context.state().getTopology();
        return Topologies.listReplicas(topology, recipient).stream()
                .filter(Topologies.listReplicas(topology, donor)::contains)
                .count();
    }

    private int getLeader(int shard) {
        return Topologies.getPreferredLeader(context.state().getTopology().getShards(shard));
    }
}
