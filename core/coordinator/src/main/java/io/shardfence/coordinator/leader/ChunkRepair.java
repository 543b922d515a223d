package io.shardfence.coordinator.leader;

import io.shardfence.coordinator.state.ActiveJob;
import io.shardfence.coordinator.state.ChunkMap;
import io.shardfence.coordinator.state.PlacementRules;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.protocol.wire.ShardStatus;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Opens the balancer's moves that no difference in load calls for: off a filling disk, and back under a placement rule. */
final class ChunkRepair {
    private static final int MAX_DESCRIPTION_COUNT = 10;
    /** Each chunk costs a scan of the shards, and a stop must not wait for many of those. */
    private static final int MAX_CHUNKS_PER_TICK = 64;

    /** The store frees the space of moved rows within this time. Until then the disk would call for further moves. */
    private static final long RECLAIM_DELAY_MS = 10_000;

    private final LeaderContext context;
    private final MoveOpener opener;
    private final ShardLoads loads;
    /** For each rule, the shards outside it that own some of its chunks. A rule without any is checked no further. */
    private final Map<PlacementRules.Rule, IntList> violatorsByRule = new LinkedHashMap<>();

    private final Map<Integer, Shedding> sheddingByServer = new LinkedHashMap<>();
    private List<PlacementRules.Rule> checkedRules = List.of();
    private long checkedTopologyVersion;
    private int remainingChunkCount;

    /** One measurement of a server's excess, which its moves pay off. */
    private static final class Shedding {
        long remainingBytes;
        long expiryMs;
    }

    ChunkRepair(LeaderContext context, MoveOpener opener, ShardLoads loads) {
        this.context = context;
        this.opener = opener;
        this.loads = loads;
    }

    /** A filling disk does not wait for a daily window. */
    void openMoves(boolean isWindowOpen) {
        remainingChunkCount = MAX_CHUNKS_PER_TICK;
        sheddingByServer.values().removeIf(shedding -> context.getNowMs() >= shedding.expiryMs);
        listOverfullServers().forEach(server -> shedChunks(server.getId()));
        if (isWindowOpen) {
            findViolations().forEach((rule, donors) -> donors.forEach(donor -> returnChunks(rule, donor)));
        }
    }

    List<String> describePendingWork() {
        List<String> work = new ArrayList<>();
        for (NodeInfo server : listOverfullServers()) {
            long percent = Math.round(100
                    * DiskSpace.getFullness(context.liveness()
                            .getRecentHeartbeat(server.getId())
                            .getDisk()));
            work.add(
                    "server " + server.getName() + " is " + percent + "% full"
                            + (isShedding(server.getId())
                                    ? " and sheds chunks"
                                    : " and sheds no chunk; that needs a free slot, no hold, and a shard on other servers with room"));
        }
        findViolations()
                .forEach((rule, donors) -> work.add(
                        "rule " + rule.id() + " has chunks on shard " + donors.getInt(0) + ", which it does not allow"
                                + (findRecipient(getActiveShards(rule), 0) < 0
                                        ? "; none of its shards has room and reports"
                                        : "")));
        return work.subList(0, Math.min(work.size(), MAX_DESCRIPTION_COUNT));
    }

    private boolean isShedding(int server) {
        Shedding shedding = sheddingByServer.get(server);
        return getLeavingBytes(server) > 0 || (shedding != null && context.getNowMs() < shedding.expiryMs);
    }

    private List<NodeInfo> listOverfullServers() {
        return context.state().getTopology().getNodesList().stream()
                .filter(node -> context.liveness().isAlive(node.getId())
                        && loads.getDiskSpace().getExcessBytes(node.getId()) > 0)
                .toList();
    }

    private void shedChunks(int server) {
        Shedding shedding = sheddingByServer.get(server);
        if (shedding == null) {
            shedding = new Shedding();
            shedding.remainingBytes = loads.getDiskSpace().getExcessBytes(server) - getLeavingBytes(server);
            sheddingByServer.put(server, shedding);
        }
        List<ShardInfo> largestFirst = new ArrayList<>(listHostedShards(server));
        largestFirst.sort(Comparator.comparingLong(
                shard -> -context.reports().getReport(shard.getId()).getByteCount()));
        for (ShardInfo donor : largestFirst) {
            int chunk = context.state().map.findNextChunk(donor.getId(), 0);
            while (chunk >= 0 && shedding.remainingBytes > 0 && canDonate(donor.getId())) {
                int next = skipBusyChunks(chunk, donor.getId());
                if (next == chunk) {
                    long byteCount = shedChunk(chunk, donor.getId(), server);
                    shedding.remainingBytes -= Math.max(0, byteCount);
                    next = byteCount >= 0
                            ? chunk + 1
                            : context.state().placementRules.findNextBoundary(chunk);
                }
                chunk = context.state().map.findNextChunk(donor.getId(), next);
            }
        }
        if (getLeavingBytes(server) > 0) {
            shedding.expiryMs = context.getNowMs() + RECLAIM_DELAY_MS;
        }
    }

    /** Returns the size bound of the move, or -1 if no shard that avoids {@code server} can take the chunk. */
    private long shedChunk(int chunk, int donor, int server) {
        List<Integer> allowed = DrainDriver.getAllowedRecipients(context.state(), chunk, donor).stream()
                .filter(shard -> !context.state()
                        .getTopology()
                        .getShards(shard)
                        .getReplicasList()
                        .contains(server))
                .toList();
        return openMove(chunk, donor, allowed);
    }

    private void returnChunks(PlacementRules.Rule rule, int donor) {
        ChunkMap map = context.state().map;
        int chunk = map.findNextChunk(donor, rule.start());
        while (chunk >= 0 && chunk < rule.end() && canDonate(donor)) {
            int next = skipBusyChunks(chunk, donor);
            if (next == chunk && openMove(chunk, donor, getActiveShards(rule)) < 0) {
                return;
            }
            chunk = map.findNextChunk(donor, Math.max(next, chunk + 1));
        }
    }

    private long openMove(int chunk, int donor, List<Integer> allowed) {
        int recipient = findRecipient(allowed, context.reports().getSizeBound(donor, chunk));
        if (recipient < 0) {
            return -1;
        }
        remainingChunkCount--;
        return opener.openSingleMove(chunk, recipient, "");
    }

    private int findRecipient(List<Integer> allowed, long byteCount) {
        return allowed.stream()
                .filter(shard -> opener.canAddCopy(shard)
                        && loads.getDiskSpace().getShardRoom(shard, DiskSpace.BALANCE_LIMIT) > byteCount)
                .min(Comparator.comparingLong(loads::getMaxLoad))
                .orElse(-1);
    }

    /** Only a drain puts a chunk outside its rule, and its beginning and its end change the topology's version. */
    private Map<PlacementRules.Rule, IntList> findViolations() {
        List<PlacementRules.Rule> rules =
                List.copyOf(context.state().placementRules.getRules());
        long topologyVersion = context.state().getTopology().getVersion();
        if (topologyVersion != checkedTopologyVersion || !rules.equals(checkedRules)) {
            checkedTopologyVersion = topologyVersion;
            checkedRules = rules;
            violatorsByRule.clear();
            rules.stream()
                    .filter(rule -> !getActiveShards(rule).isEmpty())
                    .forEach(rule -> violatorsByRule.put(rule, listOwnersOutside(rule)));
        }
        violatorsByRule.forEach((rule, donors) -> donors.removeIf(
                donor -> !context.state().map.ownsAnyChunk(donor, ChunkSpace.createRange(rule.start(), rule.end()))));
        violatorsByRule.values().removeIf(IntList::isEmpty);
        return violatorsByRule;
    }

    private IntList listOwnersOutside(PlacementRules.Rule rule) {
        IntList shards = new IntArrayList(context.state().membership.getActiveShards());
        shards.removeAll(new IntLinkedOpenHashSet(rule.shards()));
        return shards;
    }

    private List<Integer> getActiveShards(PlacementRules.Rule rule) {
        return rule.shards().stream().filter(this::isActive).toList();
    }

    private boolean canDonate(int shard) {
        return remainingChunkCount > 0 && opener.getFreeSlotCount() > 0 && isActive(shard) && opener.canAddCopy(shard);
    }

    private boolean isActive(int shard) {
        return context.state().membership.getStatus(shard) == ShardStatus.SHARD_STATUS_ACTIVE;
    }

    /** Returns {@code chunk}, or a later one if a move or a reshard has it. */
    private int skipBusyChunks(int chunk, int owner) {
        ActiveJob job = context.state().jobs.findReservation(chunk, chunk + 1);
        if (job != null) {
            return job.getChunks().getEnd();
        }
        return opener.isChunkHeld(chunk, owner) ? chunk + 1 : chunk;
    }

    /** Counts moves, and the replicas that are being moved off the server. */
    private long getLeavingBytes(int server) {
        return listHostedShards(server).stream()
                .mapToLong(shard -> shard.getTargetReplicasList().contains(server)
                        ? loads.getOutgoingBytes(shard.getId())
                        : context.reports().getReport(shard.getId()).getByteCount())
                .sum();
    }

    private List<ShardInfo> listHostedShards(int server) {
        return context.state().getTopology().getShardsList().stream()
                .filter(shard -> shard.getReplicasList().contains(server))
                .toList();
    }
}
