package io.shardfence.coordinator.balance;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.coordinator.context.TimeSlice;
import io.shardfence.coordinator.job.DrainDriver;
import io.shardfence.coordinator.move.MoveOpener;
import io.shardfence.coordinator.move.ShardLoads;
import io.shardfence.coordinator.space.DiskSpace;
import io.shardfence.coordinator.state.ActiveJob;
import io.shardfence.coordinator.state.ChunkMap;
import io.shardfence.coordinator.state.Copy;
import io.shardfence.coordinator.state.PlacementRules;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.wire.DriverRecord;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.protocol.wire.ShardStatus;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntRBTreeSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** Opens the balancer's moves that no difference in load calls for: off a filling disk, and back under a placement rule. */
public final class ChunkRepair {
    private static final int MAX_DESCRIPTION_COUNT = 10;
    /** Each move costs a scan of the shards, and a stop must not wait for many of those. */
    private static final int MAX_MOVES_PER_TICK = 16;

    private static final long RETRY_DELAY_MS = 500;

    /** With the server. The record's number is what remains of one measurement of its excess, which its moves pay off. */
    private static final String SHEDDING_RECORD_PREFIX = "shedding-server-";

    private final LeaderContext context;
    private final MoveOpener opener;
    private final ShardLoads loads;
    private final TimeSlice slice;
    /** For each rule, the shards outside it that own some of its chunks. A rule without any is checked no further. */
    private final Map<PlacementRules.Rule, IntList> violatorsByRule = new LinkedHashMap<>();

    /** An attempt that found no recipient is not repeated before this time. */
    private final Map<Integer, Long> retryTimesMsByServer = new LinkedHashMap<>();

    /** By server, the cursors of a search that used up a tick's attempts without a move. A later tick resumes it. */
    private final Map<Integer, Map<Integer, Integer>> suspendedCursorsByServer = new LinkedHashMap<>();

    private List<PlacementRules.Rule> checkedRules = List.of();
    /** The balancer's copies to a shard outside their rule, which began while a drain left that rule no active shard. */
    private List<Copy> violatingCopies = List.of();

    private long checkedTopologyVersion;
    private int remainingMoveCount;

    public ChunkRepair(LeaderContext context, MoveOpener opener, ShardLoads loads) {
        this.context = context;
        this.opener = opener;
        this.loads = loads;
        slice = new TimeSlice(context.env().scheduler());
    }

    /** A filling disk does not wait for a daily window. */
    void openMoves(boolean isWindowOpen) {
        remainingMoveCount = MAX_MOVES_PER_TICK;
        slice.restart();
        retryTimesMsByServer.values().removeIf(retryMs -> context.getNowMs() >= retryMs);
        List<Integer> servers = listOverfullServers().stream()
                .map(NodeInfo::getId)
                .sorted(Comparator.comparing(suspendedCursorsByServer::containsKey))
                .toList();
        suspendedCursorsByServer.keySet().retainAll(servers);
        servers.forEach(this::shedChunks);
        if (isWindowOpen) {
            findViolations().forEach((rule, donors) -> donors.forEach(donor -> returnChunks(rule, donor)));
        }
    }

    public List<String> describePendingWork() {
        List<String> work = new ArrayList<>();
        for (NodeInfo server : listOverfullServers()) {
            long percent = Math.round(100
                    * DiskSpace.getFullness(context.liveness()
                            .getRecentHeartbeat(server.getId())
                            .getDisk()));
            work.add(
                    "server " + server.getName() + " is " + percent + "% full"
                            + (loads.getDiskSpace().hasPlannedReplica(server.getId())
                                    ? " without its planned replica"
                                    : "")
                            + (isShedding(server.getId())
                                    ? " and sheds chunks"
                                    : " and sheds no chunk; that needs a free slot, no hold, and a shard on other servers with room"));
        }
        findViolations().entrySet().stream()
                .limit(MAX_DESCRIPTION_COUNT)
                .forEach(entry -> work.add(
                        describeViolation(entry.getKey(), entry.getValue().getInt(0))));
        return work.subList(0, Math.min(work.size(), MAX_DESCRIPTION_COUNT));
    }

    private String describeViolation(PlacementRules.Rule rule, int donor) {
        return "rule " + rule.id() + " has chunks on shard " + donor + ", which it does not allow"
                + (findRecipient(donor, getActiveShards(rule), 0, DiskSpace.BALANCE_LIMIT) < 0
                        ? "; none of its shards has room and reports"
                        : "");
    }

    /** Names a server above {@link DiskSpace#SHED_LIMIT} that gives no chunk away although moves may begin. */
    public Optional<String> explainBlockedShedding() {
        if (!context.canOpenMoves("") || opener.getFreeSlotCount() <= 0) {
            return Optional.empty();
        }
        // Other limits apply to a server with a planned replica.
        return listOverfullServers().stream()
                .filter(server ->
                        !isShedding(server.getId()) && !loads.getDiskSpace().hasPlannedReplica(server.getId()))
                .findFirst()
                .map(server -> "server " + server.getName() + " is over " + Math.round(100 * DiskSpace.SHED_LIMIT)
                        + "% full, and no shard on other servers can take its chunks and stay at most "
                        + Math.round(100 * DiskSpace.BALANCE_LIMIT) + "% full");
    }

    private boolean isShedding(int server) {
        return getLeavingBytes(server) > 0
                || context.timers().findRecord(SHEDDING_RECORD_PREFIX, server).isPresent();
    }

    private List<NodeInfo> listOverfullServers() {
        return context.state().getTopology().getNodesList().stream()
                .filter(node -> context.liveness().isAlive(node.getId())
                        && loads.getDiskSpace().getExcessBytes(node.getId()) > 0)
                .toList();
    }

    private void shedChunks(int server) {
        long remainingBytes = context.timers()
                .findRecord(SHEDDING_RECORD_PREFIX, server)
                .map(DriverRecord::getNumber)
                .orElseGet(() -> loads.getDiskSpace().getExcessBytes(server) - getLeavingBytes(server));
        if (remainingBytes > 0 && remainingMoveCount > 0 && !retryTimesMsByServer.containsKey(server)) {
            remainingBytes = shedFromDonors(server, remainingBytes);
        }
        if (getLeavingBytes(server) > 0) {
            // Until the space is free, the disk would call for further moves.
            context.timers()
                    .putExpiringRecord(SHEDDING_RECORD_PREFIX + server, remainingBytes, DiskSpace.RECLAIM_DELAY_MS);
        }
    }

    /**
     * Returns what remains of {@code excessBytes}. Each chunk comes from the shard that is furthest above its share, so the balancer has
     * no reason to move it back.
     */
    private long shedFromDonors(int server, long excessBytes) {
        long remainingBytes = excessBytes;
        Map<Integer, Integer> cursorsByDonor = new LinkedHashMap<>();
        loads.getDiskSpace().getShards(server).forEach(shard -> cursorsByDonor.put(shard.getId(), 0));
        Map<Integer, Integer> suspendedCursors = suspendedCursorsByServer.remove(server);
        if (suspendedCursors != null) {
            cursorsByDonor.keySet().retainAll(suspendedCursors.keySet());
            cursorsByDonor.replaceAll(suspendedCursors::getOrDefault);
        }
        while (remainingBytes > 0 && remainingMoveCount > 0 && opener.getFreeSlotCount() > 0) {
            if (cursorsByDonor.isEmpty()) {
                retryTimesMsByServer.put(server, context.getNowMs() + RETRY_DELAY_MS);
                break;
            }
            int donor = Collections.max(cursorsByDonor.keySet(), Comparator.comparingLong(loads::getMinLoad));
            int chunk = context.state().map.findNextChunk(donor, cursorsByDonor.getOrDefault(donor, 0));
            if (chunk < 0 || !canDonate(donor)) {
                cursorsByDonor.remove(donor);
                continue;
            }
            int next = skipBusyChunks(chunk, donor);
            if (next == chunk) {
                long byteCount = shedChunk(chunk, donor, server);
                remainingBytes -= loads.getDiskSpace().getRatios().toStoredBytes(donor, Math.max(0, byteCount));
                next = byteCount >= 0
                        ? chunk + 1
                        : context.state().placementRules.findNextBoundary(chunk);
            }
            cursorsByDonor.put(donor, next);
        }
        if (remainingMoveCount <= 0 && remainingBytes == excessBytes) {
            suspendedCursorsByServer.put(server, cursorsByDonor);
        }
        return remainingBytes;
    }

    /** Returns the size bound of the move, or -1 if no shard that avoids {@code server} can take the chunk. */
    private long shedChunk(int chunk, int donor, int server) {
        IntSet hostedShards = new IntLinkedOpenHashSet();
        loads.getDiskSpace().getShards(server).forEach(shard -> hostedShards.add(shard.getId()));
        List<Integer> allowed = DrainDriver.getAllowedRecipients(context.state(), chunk, -1).stream()
                .filter(shard -> !hostedShards.contains((int) shard))
                .toList();
        if (!loads.getDiskSpace().hasPlannedReplica(server)) {
            return openMove(chunk, donor, allowed, DiskSpace.BALANCE_LIMIT);
        }
        // A planned replica is worth filling other servers further than balancing would, and a required one further
        // still.
        long byteCount = openMove(chunk, donor, allowed, DiskSpace.SHED_LIMIT);
        boolean isRequired = loads.getDiskSpace().getShards(server).stream()
                .map(ShardInfo::getPlannedMove)
                .anyMatch(move -> move.getToNode() == server && !move.getImprovesSpread());
        return byteCount < 0 && isRequired ? openMove(chunk, donor, allowed, DiskSpace.REPAIR_LIMIT) : byteCount;
    }

    private void returnChunks(PlacementRules.Rule rule, int donor) {
        ChunkMap map = context.state().map;
        int chunk = map.findNextChunk(donor, rule.start());
        while (chunk >= 0 && chunk < rule.end() && canDonate(donor)) {
            int next = skipBusyChunks(chunk, donor);
            if (next == chunk && openMove(chunk, donor, getActiveShards(rule), DiskSpace.BALANCE_LIMIT) < 0) {
                return;
            }
            chunk = map.findNextChunk(donor, Math.max(next, chunk + 1));
        }
    }

    private long openMove(int chunk, int donor, List<Integer> allowed, double limit) {
        remainingMoveCount--;
        int recipient = findRecipient(donor, allowed, context.reports().getSizeBound(donor, chunk), limit);
        if (recipient < 0) {
            return -1;
        }

        remainingMoveCount = slice.hasTimeLeft() ? remainingMoveCount : 0;
        int boundary = context.state().placementRules.findNextBoundary(chunk);
        int end = opener.findMoveEnd(
                chunk,
                loads.getDiskSpace().getMoveFreeBytes(donor, recipient, limit),
                next -> next < boundary && skipBusyChunks(next, donor) == next);
        return opener.openMove(chunk, end, recipient, "");
    }

    private int findRecipient(int donor, List<Integer> allowed, long byteCount, double limit) {
        Comparator<Integer> order = Comparator.<Integer, Boolean>comparing(
                        opener.getRecipientHealth()::isUnfitRecipient)
                .thenComparingLong(loads::getMaxLoad);
        int best = -1;
        for (int shard : allowed) {
            if ((best < 0 || order.compare(shard, best) < 0)
                    && opener.canAddCopy(shard)
                    && loads.getDiskSpace().getMoveFreeBytes(donor, shard, limit) > byteCount) {
                best = shard;
            }
        }
        return best;
    }

    /** Only a move that began during a drain puts a chunk outside its rule, and a drain's end changes the topology's version. */
    private Map<PlacementRules.Rule, IntList> findViolations() {
        List<PlacementRules.Rule> rules =
                List.copyOf(context.state().placementRules.getRules());
        long topologyVersion = context.state().getTopology().getVersion();
        if (topologyVersion != checkedTopologyVersion
                || !rules.equals(checkedRules)
                || violatingCopies.stream().anyMatch(this::hasArrived)) {
            checkedTopologyVersion = topologyVersion;
            checkedRules = rules;
            violatingCopies = context.state().copies.getAll().stream()
                    .filter(this::willViolateRule)
                    .toList();
            violatorsByRule.clear();
            rules.stream()
                    .filter(rule -> rule.shards().stream().anyMatch(this::isActive))
                    .forEach(rule -> violatorsByRule.put(rule, listOwnersOutside(rule)));
        }
        violatorsByRule.forEach((rule, donors) -> donors.removeIf(
                donor -> !context.state().map.ownsAnyChunk(donor, ChunkSpace.createRange(rule.start(), rule.end()))));
        violatorsByRule.values().removeIf(IntList::isEmpty);
        return violatorsByRule;
    }

    private boolean willViolateRule(Copy copy) {
        return copy.getJob().isEmpty()
                && IntStream.range(copy.getStartChunk(), copy.getEndChunk())
                        .mapToObj(context.state().placementRules::findRule)
                        .anyMatch(rule -> rule != null && !rule.shards().contains(copy.getRecipient()))
                && !hasArrived(copy);
    }

    private boolean hasArrived(Copy copy) {
        return context.state().getOwner(copy.getStartChunk()) == copy.getRecipient();
    }

    /** Rules are disjoint, so all of them together take one pass over the map, however many shards they name. */
    private IntList listOwnersOutside(PlacementRules.Rule rule) {
        IntSet owners = new IntRBTreeSet();
        context.state().map.forEachRun(rule.start(), rule.end(), (start, end, owner) -> {
            if (!rule.shards().contains(owner) && isActive(owner)) {
                owners.add(owner);
            }
        });
        return new IntArrayList(owners);
    }

    private List<Integer> getActiveShards(PlacementRules.Rule rule) {
        return rule.shards().stream().filter(this::isActive).toList();
    }

    private boolean canDonate(int shard) {
        return remainingMoveCount > 0 && opener.getFreeSlotCount() > 0 && isActive(shard) && opener.canAddCopy(shard);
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
        DiskSpace space = loads.getDiskSpace();
        return space.getShards(server).stream()
                .mapToLong(shard -> Topologies.getPlannedReplicas(shard).contains(server)
                        ? space.getRatios().toStoredBytes(shard.getId(), loads.getOutgoingBytes(shard.getId()))
                        : space.getReplicaBytes(shard.getId()))
                .sum();
    }
}
